package org.nunatak.gateway.dictionary;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Submission.NewTerms;
import org.nunatak.protocol.TermShards;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.FrontCodedTerms;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Looks terms up, and describes the absent ones so that the leader can predict their IDs. */
public final class NewTermFinder {
  /**
   * The outcome of a lookup.
   *
   * @param ids for each term, its ID or its placeholder in {@code newTerms}
   * @param newTerms null if all terms exist; those of a commit may include unchecked ones
   * @param replicaStarts those that the replicas have established for {@code newTerms}
   */
  public record Result(long[] ids, @Nullable NewTerms newTerms, SearchStarts replicaStarts) {}

  /**
   * A replica's answer as of {@code position} or later.
   *
   * @param values for each term, its ID or else the complement of the term count of its shard
   */
  record Lookup(long position, long[] values) {}

  /**
   * A lookup of a large batch, which shortens the later searches of the same terms. Needs cluster
   * version 6.
   */
  record Search(FrontCodedTerms terms, SearchStarts starts) {}

  /** {@code absentStarts} hold for the terms that {@code lookup} has not found. */
  record SearchResult(Lookup lookup, SearchStarts absentStarts) {}

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final LookupPredictor predictor = new LookupPredictor();
  private final ShardedRead<TermBatch, Lookup> lookupRead;
  private final ShardedRead<Search, SearchResult> searchRead;

  NewTermFinder(GatewayContext context, RangeReader rangeReader, MintedTermReader reader) {
    this.context = context;

    this.reader = reader;
    lookupRead =
        new ShardedRead<>(
                context,
                rangeReader,
                RpcMethod.of("lexicon.findNewTerms", TermBatch.class, Lookup.class),
                (read, _, terms) ->
                    new Lookup(
                        read.getTimestamp(),
                        lookUpTerms(read.getLexicon(), terms, SearchStarts.NONE)))
            .withImmediateHedges();
    searchRead =
        new ShardedRead<>(
            context,
            rangeReader,
            RpcMethod.of("lexicon.searchNewTerms", Search.class, SearchResult.class),
            (read, _, search) -> {
              Supplier<SearchStarts> shardEnds = read.getLexicon().recordShardEnds();
              Lookup lookup =
                  new Lookup(
                      read.getTimestamp(),
                      lookUpTerms(
                          read.getLexicon(), search.terms().decodeTerms(), search.starts()));
              return new SearchResult(lookup, shardEnds.get());
            },
            /* isBackground= */ () -> true);
  }

  /**
   * Looks up the distinct minted {@code terms} of a commit, at a position that may be seconds old.
   * The leader knows the terms that commits have minted since. Terms that are probably new stay
   * unchecked if the leader filters terms.
   *
   * @param adds with {@code retractions}, the quads in which placeholders stand for {@code terms}
   */
  public CompletableFuture<Result> findCommitTerms(
      TermBatch terms, long[] adds, long[] retractions) {
    Heartbeat heartbeat = context.leaderTracker().getLastHeartbeat();
    boolean mayDefer = heartbeat != null && heartbeat.filtersTerms();
    long[] noQuads = {};
    return findNewTerms(
        terms,
        RangeReader.ANY_SNAPSHOT,
        SearchStarts.NONE,
        mayDefer
            ? LookupPredictor.findRoles(terms.getCount(), adds, retractions)
            : LookupPredictor.findRoles(terms.getCount(), noQuads, noQuads));
  }

  /** Learns from the leader's {@code refusal} of a result of {@link #findCommitTerms}. */
  public void recordRefusal(
      Result result, Submission.TermsMayExist refusal, long[] adds, long[] retractions) {
    int[] roles = LookupPredictor.findRoles(result.ids().length, adds, retractions);
    for (int termIndex : refusal.termIndexes()) {
      predictor.recordFailure(roles[Longs.indexOf(result.ids(), Placeholders.create(termIndex))]);
    }
  }

  /**
   * Looks up the distinct minted {@code terms} at {@code position} or later: in the local lexicon,
   * then in the cache, and then on the replicas. {@code starts} shorten the searches.
   */
  public CompletableFuture<Result> findNewTerms(
      TermBatch terms, long position, SearchStarts starts) {
    return findNewTerms(terms, position, starts, null);
  }

  /** {@code roles} is present for the terms of a commit. */
  private CompletableFuture<Result> findNewTerms(
      TermBatch terms, long position, SearchStarts starts, int @Nullable [] roles) {
    if (terms.getCount() == 0) {
      return CompletableFuture.completedFuture(new Result(new long[0], null, SearchStarts.NONE));
    }
    Replica replica = context.replica();
    long appliedPosition = replica.getAppliedPosition();
    SpanSet served = replica.getServedSpans();
    long[] values = lookUpTerms(replica.getLexicon(), terms, starts);
    // Even a shard that is not served holds only true mappings, so a hit needs no check.
    SpanSet authoritative =
        appliedPosition >= position && served == replica.getServedSpans() ? served : SpanSet.EMPTY;
    if (authoritative.containsAll(Keyspace.LEXICON)) {
      return CompletableFuture.completedFuture(
          createResult(terms, new Lookup(appliedPosition, values), SearchStarts.NONE));
    }
    long[] copiedIds = roles == null ? null : context.getCopies().findIds(terms);
    LongAccumulator lookupPosition = new LongAccumulator(Math::min, Long.MAX_VALUE);
    IntArrayList indexes = new IntArrayList();
    IntArrayList shards = new IntArrayList();
    for (int index = 0; index < values.length; index++) {
      if (values[index] > 0) {
        continue;
      }
      int shard = TermShards.getShard(terms, index);
      if (authoritative.containsShard(shard)) {
        lookupPosition.accumulate(appliedPosition);
        continue;
      }
      values[index] = reader.findCachedId(terms, index);
      if (values[index] != TermIds.UNBOUND) {
        continue;
      }
      if (copiedIds != null && copiedIds[index] != TermIds.UNBOUND) {
        values[index] = copiedIds[index];
      } else if (roles == null || !predictor.tryDeferLookup(roles[index])) {
        indexes.add(index);
        shards.add(shard);
      }
    }
    ShardedRead.ResponseConsumer<Lookup> consumer =
        (selected, part) -> {
          lookupPosition.accumulate(part.position());
          for (int element = 0; element < selected.length; element++) {
            values[selected[element]] = part.values()[element];
            if (roles != null) {
              predictor.recordLookup(roles[selected[element]], part.values()[element] > 0);
            }
            if (part.values()[element] > 0) {
              reader.cacheId(terms, selected[element], part.values()[element]);
            }
          }
        };
    CompletableFuture<SearchStarts> replicaStarts;
    if (indexes.isEmpty()) {
      replicaStarts = CompletableFuture.completedFuture(SearchStarts.NONE);
    } else if (roles == null
        && !TermMinter.isSmall(terms)
        && context.transport().getClusterVersion().getActiveVersion() >= 6) {
      replicaStarts =
          searchReplicas(
              terms, starts, indexes.toIntArray(), shards.toIntArray(), position, consumer);
    } else {
      replicaStarts =
          lookupRead
              .read(
                  indexes.toIntArray(),
                  shards.toIntArray(),
                  position,
                  ShardedRead.getLookupBytes(terms),
                  selected -> TermShards.select(terms, selected),
                  consumer)
              .thenApply(_ -> SearchStarts.NONE);
    }
    return replicaStarts.thenApply(
        established -> createResult(terms, new Lookup(lookupPosition.get(), values), established));
  }

  /**
   * Returns the starts of the absent terms. {@code indexes} must have all those of their {@code
   * shards}.
   */
  private CompletableFuture<SearchStarts> searchReplicas(
      TermBatch terms,
      SearchStarts starts,
      int[] indexes,
      int[] shards,
      long position,
      ShardedRead.ResponseConsumer<Lookup> consumer) {
    long[] indexByShard = new long[TermIds.SHARD_COUNT];
    int[] shardByTerm = new int[terms.getCount()];
    for (int element = 0; element < indexes.length; element++) {
      shardByTerm[indexes[element]] = shards[element];
    }
    return searchRead
        .read(
            indexes,
            shards,
            position,
            ShardedRead.getLookupBytes(terms),
            selected -> new Search(TermShards.selectFrontCoded(terms, selected), starts),
            (selected, part) -> {
              consumer.acceptResponse(selected, part.lookup());
              // One response has all terms of a shard, and says nothing about other shards.
              for (int index : selected) {
                indexByShard[shardByTerm[index]] =
                    part.absentStarts().indexByShard()[shardByTerm[index]];
              }
            })
        .thenApply(_ -> new SearchStarts(indexByShard));
  }

  private static long[] lookUpTerms(Lexicon lexicon, TermBatch terms, SearchStarts starts) {
    long[] values = lexicon.findIds(terms, starts);
    for (int index = 0; index < values.length; index++) {
      if (values[index] == TermIds.UNBOUND) {
        values[index] = ~lexicon.getTermCount(TermShards.getShard(terms, index));
      }
    }
    return values;
  }

  /** A value of 0 stands for an unchecked term, whose complement is {@link NewTerms#UNCHECKED}. */
  private static Result createResult(TermBatch terms, Lookup lookup, SearchStarts replicaStarts) {
    long[] ids = lookup.values().clone();
    IntArrayList absentIndexes = new IntArrayList(ids.length);
    LongArrayList termCounts = new LongArrayList(ids.length);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] <= 0) {
        termCounts.add(~ids[index]);
        ids[index] = Placeholders.create(absentIndexes.size());
        absentIndexes.add(index);
      }
    }
    return new Result(
        ids,
        absentIndexes.isEmpty()
            ? null
            : new NewTerms(
                TermShards.select(terms, absentIndexes.toIntArray()),
                termCounts.toLongArray(),
                lookup.position()),
        replicaStarts);
  }
}
