package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSource;

/**
 * Maps minted terms to IDs and back: from the local lexicon or its read copies, else from a cache,
 * else from the shard's replicas. A mapping never changes, so caches need no invalidation; absence
 * is not cached.
 */
final class MintedTermReader {
  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 64;
  private static final int EXPECTED_TERM_BYTES = 64;

  /** Larger lookups come from loads, which would only displace what queries use. */
  private static final int CACHED_LOOKUP_SIZE = 1_000;

  /** A longer term is not stored with its rows. */
  private static final int MAX_STORED_TERM_BYTES = 4096;

  private static final int ROW_TERM_READ_BYTES = 64 << 10;

  /** Asks for the terms of a prefix of {@code ids} that has at most {@code byteLimit} bytes. */
  record TermRequest(long[] ids, int byteLimit) {}

  private record FetchedTerm(TermBatch terms, int index) {}

  private final GatewayContext context;
  private final Lexicon lexicon;
  private final AccountedCache<ByteBuffer, Long> idsByTerm;
  private final TermAttachments attachments;
  private final TermCache receivedTerms;
  private final ShardedRead<TermBatch, long[]> idRead;
  private final ShardedRead<TermRequest, TermBatch> termRead;
  private final ShardedRead<TermRequest, TermBatch> rowTermRead;

  MintedTermReader(GatewayContext context, RangeReader reader, long cacheBytes) {
    this.context = context;
    lexicon = context.replica().getLexicon();
    NodeMemory memory = context.environment().getMemory();
    idsByTerm =
        new AccountedCache<>(
            memory,
            "term IDs",
            cacheBytes / 4,
            (term, _) -> term.remaining() + CACHE_ENTRY_OVERHEAD_BYTES);
    receivedTerms = new TermCache(memory, cacheBytes / 2);
    idRead =
        new ShardedRead<>(
            context,
            reader,
            RpcMethod.of("lexicon.findIds", TermBatch.class, long[].class),
            (read, _, terms) -> read.getLexicon().findIds(terms));
    termRead =
        new ShardedRead<>(
            context,
            reader,
            RpcMethod.of("lexicon.getTerms", TermRequest.class, TermBatch.class),
            (_, _, request) -> answerRequest(request),
            ThreadClass::isCurrentThreadBackground);
    rowTermRead =
        new ShardedRead<>(
            context,
            reader,
            RpcMethod.of("lexicon.getRowTerms", TermRequest.class, TermBatch.class),
            (read, _, request) -> readRowTerms(read.getLexicon(), request),
            () -> true);
    attachments =
        new TermAttachments(context, this, new TermCache(memory, cacheBytes / 4), receivedTerms);
  }

  /** Returns whether this node has every shard, as a replica or as a copy. */
  boolean isLexiconLocal() {
    return context.replica().getServedSpans().containsAll(Keyspace.LEXICON)
        || context.getCopies().getLocalShards().containsAll(Keyspace.LEXICON);
  }

  TermAttachments getAttachments() {
    return attachments;
  }

  /** Returns the ID of each term, or 0 if it is absent at a position from {@code position} on. */
  CompletableFuture<long[]> findIds(TermBatch terms, long position) {

    Replica replica = context.replica();
    boolean isCurrent = replica.getAppliedPosition() >= position;
    SpanSet served = replica.getServedSpans();
    // Even a shard that is not served holds only true mappings, so a hit needs no check.
    long[] ids = lexicon.findIds(terms);
    SpanSet authoritative =
        isCurrent && served == replica.getServedSpans() ? served : SpanSet.EMPTY;
    if (authoritative.containsAll(Keyspace.LEXICON)) {
      return CompletableFuture.completedFuture(ids);
    }
    addCopiedIds(terms, ids);
    IntArrayList indexes = new IntArrayList();
    IntArrayList shards = new IntArrayList();
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        int shard = TermShards.getShard(terms, index);
        if (authoritative.containsShard(shard)) {
          continue;
        }
        ids[index] = findCachedId(terms, index);
        if (ids[index] == TermIds.UNBOUND) {
          indexes.add(index);
          shards.add(shard);
        }
      }
    }
    if (indexes.isEmpty()) {
      return CompletableFuture.completedFuture(ids);
    }
    return idRead
        .read(
            indexes.toIntArray(),
            shards.toIntArray(),
            position,
            ShardedRead.getLookupBytes(terms),
            selected -> TermShards.select(terms, selected),
            (selected, foundIds) -> {
              for (int element = 0; element < selected.length; element++) {
                long id = foundIds[element];
                ids[selected[element]] = id;
                if (id != TermIds.UNBOUND) {
                  cacheId(terms, selected[element], id);
                }
              }
            })
        .thenApply(_ -> ids);
  }

  /** Returns the ID of each term, or 0 if neither the local lexicon nor the cache has it. */
  long[] findKnownIds(TermBatch terms) {
    long[] ids = lexicon.findIds(terms);
    if (!context.replica().getServedSpans().containsAll(Keyspace.LEXICON)) {
      addCopiedIds(terms, ids);
      for (int index = 0; index < ids.length; index++) {
        if (ids[index] == TermIds.UNBOUND) {
          ids[index] = findCachedId(terms, index);
        }
      }
    }
    return ids;
  }

  private void addCopiedIds(TermBatch terms, long[] ids) {
    long[] copiedIds = context.getCopies().findIds(terms);
    for (int index = 0; index < ids.length; index++) {
      ids[index] = ids[index] == TermIds.UNBOUND ? copiedIds[index] : ids[index];
    }
  }

  /** Returns the cached ID of the term at {@code index}, or 0. */
  long findCachedId(TermBatch terms, int index) {
    Long id = isCacheable(terms, index) ? idsByTerm.findValue(wrapTerm(terms, index)) : null;
    return id == null ? TermIds.UNBOUND : id;
  }

  void cacheId(TermBatch terms, int index, long id) {
    if (isCacheable(terms, index)) {
      idsByTerm.putValue(ByteBuffer.wrap(terms.copyTerm(index)), id);
    }
  }

  /** Caches both directions for constants of a query, which its result may contain. */
  void cacheConstants(TermBatch terms, long[] ids) {
    int[] indexes = IntStream.range(0, ids.length).filter(i -> ids[i] != TermIds.UNBOUND).toArray();
    for (int index : indexes) {
      cacheId(terms, index, ids[index]);
    }
    receivedTerms.addTerms(selectIds(ids, indexes), TermShards.select(terms, indexes));
  }

  private static boolean isCacheable(TermBatch terms, int index) {
    return !terms.isLongTerm(index)
        && (terms.getCount() <= CACHED_LOOKUP_SIZE
            || terms.data()[terms.getStart(index)] == TermBytes.TEMPLATE);
  }

  /** Implements {@link TermSource#getTerms} for minted IDs. */
  CompletableFuture<TermBatch> getTerms(long[] ids, int count, int byteLimit) {
    TermBatch known = getLocalTerms(ids, count, byteLimit);
    LongArrayList missingIds = new LongArrayList(0);
    LongOpenHashSet seenIds = new LongOpenHashSet(0);
    for (int index = 0; index < known.getCount(); index++) {
      if (known.isUnbound(index) && seenIds.add(ids[index])) {
        missingIds.add(ids[index]);
      }
    }
    return missingIds.isEmpty()
        ? CompletableFuture.completedFuture(known)
        : fetchMissingTerms(ids, known, missingIds.toLongArray(), byteLimit);
  }

  /** Returns a prefix of the terms that this node has in any form. The others are empty. */
  private TermBatch getLocalTerms(long[] ids, int count, int byteLimit) {
    TermBatch storedTerms = lexicon.getTerms(ids, count, byteLimit);
    int firstMissing = 0;
    while (firstMissing < storedTerms.getCount() && !storedTerms.isUnbound(firstMissing)) {
      firstMissing++;
    }
    if (firstMissing == storedTerms.getCount()) {
      return storedTerms;
    }
    ReadCopies copies = context.getCopies();
    TermBatch copiedTerms = copies.getTerms(ids, storedTerms.getCount(), byteLimit);
    int knownCount = Math.max(firstMissing, copiedTerms.getCount());
    TermBatchBuilder known = new TermBatchBuilder(knownCount, EXPECTED_TERM_BYTES * knownCount);
    for (int index = 0; index < knownCount; index++) {
      TermBatch source = storedTerms.isUnbound(index) ? copiedTerms : storedTerms;
      if (source.getLength(index) > byteLimit - known.getSizeInBytes()) {
        break;
      }
      if (!source.isUnbound(index)) {
        known.addTerm(source, index);
        continue;
      }
      if (!copies.copyRecentTerm(ids[index], known)) {
        receivedTerms.copyTerm(ids[index], known);
      }
      known.finishTerm();
      if (known.getSizeInBytes() > byteLimit) {
        known.truncate(index);
        break;
      }
    }
    return known.buildView();
  }

  private TermBatch answerRequest(TermRequest request) {
    TermBatch terms = getLocalTerms(request.ids, request.ids.length, request.byteLimit);
    for (int index = 0; index < terms.getCount(); index++) {
      checkKnown(request.ids[index], terms, index);
    }
    // The whole array is sent, also its unused end.
    return new TermBatch(Arrays.copyOf(terms.data(), terms.getByteCount()), terms.offsets());
  }

  /** Implements {@link TermAttachments#fetchTerms}. */
  CompletableFuture<TermBatch> fetchStorableTerms(long[] ids, int byteLimit) {
    TermBatch[] partsByIndex = new TermBatch[ids.length];
    int[] partIndexes = new int[ids.length];
    return rowTermRead
        .read(
            IntStream.range(0, ids.length).toArray(),
            getShards(ids),
            RangeReader.ANY_SNAPSHOT,
            selected ->
                new TermRequest(
                    selectIds(ids, selected),
                    (int) ((long) byteLimit * selected.length / ids.length)),
            (selected, part) -> {
              for (int element = 0; element < part.getCount(); element++) {
                partsByIndex[selected[element]] = part;
                partIndexes[selected[element]] = element;
              }
            })
        .thenApplyAsync(
            _ -> {
              TermBatchBuilder terms =
                  new TermBatchBuilder(ids.length, EXPECTED_TERM_BYTES * ids.length);
              for (int index = 0; index < ids.length; index++) {
                TermBatch part = partsByIndex[index];
                var _ = part == null ? terms.finishTerm() : terms.addTerm(part, partIndexes[index]);
              }
              return terms.buildView();
            },
            context.environment().getBulkReadExecutor());
  }

  /** {@code missingIds} are the IDs of the empty terms of {@code known}, in their order. */
  private CompletableFuture<TermBatch> fetchMissingTerms(
      long[] ids, TermBatch known, long[] missingIds, int byteLimit) {
    Long2ObjectMap<FetchedTerm> fetchedTerms = new Long2ObjectOpenHashMap<>(missingIds.length);
    return termRead
        .read(
            IntStream.range(0, missingIds.length).toArray(),
            getShards(missingIds),
            RangeReader.ANY_SNAPSHOT,
            byteLimit,
            // The replicas share the limit, but the one with the first term must be able to send
            // it.
            selected ->
                new TermRequest(
                    selectIds(missingIds, selected),
                    selected.length > 0 && selected[0] == 0
                        ? byteLimit
                        : (int)
                            Math.min(
                                byteLimit, 2L * byteLimit * selected.length / missingIds.length)),
            (selected, terms) -> {
              long[] fetchedIds = selectIds(missingIds, Arrays.copyOf(selected, terms.getCount()));
              for (int index = 0; index < fetchedIds.length; index++) {
                fetchedTerms.put(fetchedIds[index], new FetchedTerm(terms, index));
              }
              if (missingIds.length <= CACHED_LOOKUP_SIZE) {
                receivedTerms.addTerms(fetchedIds, terms);
              }
            })
        .thenApply(_ -> mergeTerms(ids, known, fetchedTerms, byteLimit));
  }

  /** Returns the terms up to the first one that was not fetched or exceeds {@code byteLimit}. */
  private static TermBatch mergeTerms(
      long[] ids, TermBatch known, Long2ObjectMap<FetchedTerm> fetchedTerms, int byteLimit) {
    List<FetchedTerm> prefix = new ArrayList<>(known.getCount());
    int byteCount = 0;
    for (int index = 0; index < known.getCount(); index++) {
      FetchedTerm term =
          known.isUnbound(index) ? fetchedTerms.get(ids[index]) : new FetchedTerm(known, index);
      if (term == null || term.terms.getLength(term.index) > byteLimit - byteCount) {
        break;
      }
      byteCount += term.terms.getLength(term.index);
      prefix.add(term);
    }
    if (prefix.size() == 1 && prefix.getFirst().terms.getCount() == 1) {
      return prefix.getFirst().terms;
    }
    TermBatchBuilder merged = new TermBatchBuilder(prefix.size(), byteCount);
    prefix.forEach(term -> merged.addTerm(term.terms, term.index));
    return merged.buildView();
  }

  private static int[] getShards(long[] ids) {
    int[] shards = new int[ids.length];
    Arrays.setAll(shards, index -> TermIds.getShard(ids[index]));
    return shards;
  }

  private static long[] selectIds(long[] ids, int[] indexes) {
    long[] selected = new long[indexes.length];
    for (int element = 0; element < indexes.length; element++) {
      selected[element] = ids[indexes[element]];
    }
    return selected;
  }

  /** Returns a prefix of the terms. It has at least two, as many as one row needs. */
  private static TermBatch readRowTerms(Lexicon lexicon, TermRequest request) {
    long[] ids = request.ids();
    TermBatchBuilder prefix = new TermBatchBuilder(ids.length, EXPECTED_TERM_BYTES * ids.length);
    lexicon.visitTerms(
        ids,
        ids.length,
        ROW_TERM_READ_BYTES,
        (id, terms, index) -> {
          if (prefix.getCount() >= 2 && prefix.getSizeInBytes() >= request.byteLimit()) {
            return;
          }
          if (terms == null || terms.getLength(index) > MAX_STORED_TERM_BYTES) {
            prefix.finishTerm();
          } else {
            checkKnown(id, terms, index);
            prefix.addTerm(terms, index);
          }
        });
    return prefix.build();
  }

  /** A replica that lacks an ID is behind the one that revealed it. */
  private static void checkKnown(long id, TermBatch terms, int index) {
    if (terms.isUnbound(index)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "the node has no term with ID " + id);
    }
  }

  private static ByteBuffer wrapTerm(TermBatch terms, int index) {
    return ByteBuffer.wrap(
        terms.data(), terms.getStart(index), terms.getEnd(index) - terms.getStart(index));
  }
}
