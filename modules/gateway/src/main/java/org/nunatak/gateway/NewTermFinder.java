package org.nunatak.gateway;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Placeholders;
import org.nunatak.cluster.SpanSet;
import org.nunatak.cluster.Submission.NewTerms;
import org.nunatak.cluster.TermShards;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Looks terms up, and describes the absent ones so that the leader can predict their IDs. */
final class NewTermFinder {
  /**
   * The outcome of a lookup.
   *
   * @param ids for each term, its ID or its placeholder in {@code newTerms}
   * @param newTerms null if all terms exist
   */
  record Result(long[] ids, @Nullable NewTerms newTerms) {}

  /**
   * A replica's answer as of {@code position} or later.
   *
   * @param values for each term, its ID or else the complement of the term count of its shard
   */
  record Lookup(long position, long[] values) {}

  private final GatewayContext context;
  private final MintedTermReader reader;
  private final ShardedRead<TermBatch, Lookup> lookupRead;

  NewTermFinder(GatewayContext context, RangeReader rangeReader, MintedTermReader reader) {
    this.context = context;
    this.reader = reader;
    lookupRead =
        new ShardedRead<>(
            context,
            rangeReader,
            RpcMethod.of("lexicon.findNewTerms", TermBatch.class, Lookup.class),
            (read, _, terms) -> lookUpTerms(read.getLexicon(), read.getTimestamp(), terms));
  }

  /** Looks up the distinct minted {@code terms} at {@code position} or later. */
  CompletableFuture<Result> findNewTerms(TermBatch terms, long position) {
    if (terms.getCount() == 0) {
      return CompletableFuture.completedFuture(new Result(new long[0], null));
    }
    int[] shards = TermShards.listShards(terms).toArray();
    Lookup local = lookUpLocally(terms, shards, position);
    return local != null
        ? CompletableFuture.completedFuture(createResult(terms, local))
        : lookUpOnReplicas(terms, shards, position)
            .thenApply(lookup -> createResult(terms, lookup));
  }

  /** Returns null unless this node has applied {@code position} and serves all {@code shards}. */
  private @Nullable Lookup lookUpLocally(TermBatch terms, int[] shards, long position) {
    Replica replica = context.replica();
    long appliedPosition = replica.getAppliedPosition();
    SpanSet served = replica.getServedSpans();
    if (appliedPosition < position || !Arrays.stream(shards).allMatch(served::containsShard)) {
      return null;
    }
    Lookup lookup = lookUpTerms(replica.getLexicon(), appliedPosition, terms);
    return served == replica.getServedSpans() ? lookup : null;
  }

  private CompletableFuture<Lookup> lookUpOnReplicas(TermBatch terms, int[] shards, long position) {
    long[] values = new long[shards.length];
    LongArrayList positions = new LongArrayList();
    return lookupRead
        .read(
            IntStream.range(0, shards.length).toArray(),
            shards,
            position,
            selected -> TermShards.select(terms, selected),
            (selected, part) -> {
              positions.add(part.position());
              for (int element = 0; element < selected.length; element++) {
                values[selected[element]] = part.values()[element];
                if (part.values()[element] > 0) {
                  reader.cacheId(terms, selected[element], part.values()[element]);
                }
              }
            })
        .thenApply(_ -> new Lookup(positions.longStream().min().orElseThrow(), values));
  }

  private static Lookup lookUpTerms(Lexicon lexicon, long position, TermBatch terms) {
    long[] values = lexicon.findIds(terms);
    for (int index = 0; index < values.length; index++) {
      if (values[index] == TermIds.UNBOUND) {
        values[index] = ~lexicon.getTermCount(TermShards.getShard(terms, index));
      }
    }
    return new Lookup(position, values);
  }

  private static Result createResult(TermBatch terms, Lookup lookup) {
    long[] ids = lookup.values().clone();
    IntArrayList absentIndexes = new IntArrayList(ids.length);
    LongArrayList termCounts = new LongArrayList(ids.length);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] < 0) {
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
                lookup.position()));
  }
}
