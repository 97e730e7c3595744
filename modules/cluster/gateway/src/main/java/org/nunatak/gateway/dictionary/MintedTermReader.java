package org.nunatak.gateway.dictionary;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.nunatak.gateway.cache.CompressedTermCache;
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
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Maps minted terms to IDs and back: from the local lexicon or its read copies, else from a cache,
 * else from the shard's replicas. A mapping never changes, so caches need no invalidation; absence
 * is not cached.
 */
final class MintedTermReader {
  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 150;
  private static final int EXPECTED_TERM_BYTES = 64;

  /** Larger lookups come from loads, which would only displace what queries use. */
  private static final int CACHED_LOOKUP_SIZE = 1_000;

  private final GatewayContext context;
  private final Lexicon lexicon;
  private final Cache<ByteBuffer, Long> idsByTerm;
  private final CompressedTermCache storedRowTerms;
  private final TermCache receivedTerms;
  private final ShardedRead<TermBatch, long[]> idRead;
  private final ShardedRead<long[], TermBatch> termRead;
  private final ShardedRead<long[], TermBatch> cacheableTermRead;
  private final LongAdder missCount = new LongAdder();

  MintedTermReader(GatewayContext context, RangeReader reader, long cacheBytes) {
    this.context = context;
    lexicon = context.replica().getLexicon();
    idsByTerm =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(cacheBytes / 16)
            .<ByteBuffer, Long>weigher((term, _) -> term.remaining() + CACHE_ENTRY_OVERHEAD_BYTES)
            .build();
    receivedTerms = new TermCache(cacheBytes / 16);
    storedRowTerms = new CompressedTermCache(cacheBytes - cacheBytes / 8);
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
            RpcMethod.of("lexicon.getTerms", long[].class, TermBatch.class),
            (_, _, ids) -> checkKnown(ids, getLocalTerms(ids, ids.length)),
            true);
    cacheableTermRead =
        new ShardedRead<>(
            context,
            reader,
            RpcMethod.of("lexicon.getCacheableTerms", long[].class, TermBatch.class),
            (read, _, ids) -> readCacheableTerms(read.getLexicon(), ids));
  }

  /** Returns whether this node has every shard, as a replica or as a copy. */
  boolean isLexiconLocal() {
    return context.replica().getServedSpans().containsAll(Keyspace.LEXICON)
        || context.getCopies().getLocalShards().containsAll(Keyspace.LEXICON);
  }

  RowTerms createRowTerms() {
    return new RowTerms(this, storedRowTerms, receivedTerms);
  }

  /** Returns how many terms have been read from other nodes in small batches. */
  long getMissCount() {
    return missCount.sum();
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
    Long id = isCacheable(terms, index) ? idsByTerm.getIfPresent(wrapTerm(terms, index)) : null;
    return id == null ? TermIds.UNBOUND : id;
  }

  void cacheId(TermBatch terms, int index, long id) {
    if (isCacheable(terms, index)) {
      idsByTerm.put(ByteBuffer.wrap(terms.copyTerm(index)), id);
    }
  }

  private static boolean isCacheable(TermBatch terms, int index) {
    return terms.getCount() <= CACHED_LOOKUP_SIZE
        || terms.data()[terms.getStart(index)] == TermBytes.TEMPLATE;
  }

  /** Returns the terms of the first {@code count} minted IDs. */
  CompletableFuture<TermBatch> getTerms(long[] ids, int count) {
    TermBatch known = getLocalTerms(ids, count);
    LongOpenHashSet missingIds = new LongOpenHashSet(0);
    for (int index = 0; index < count; index++) {
      if (known.isUnbound(index)) {
        missingIds.add(ids[index]);
      }
    }
    return missingIds.isEmpty()
        ? CompletableFuture.completedFuture(known)
        : fetchMissingTerms(ids, known, missingIds.toLongArray());
  }

  /** Returns the terms that this node has in any form. The others are empty. */
  private TermBatch getLocalTerms(long[] ids, int count) {
    TermBatch storedTerms = lexicon.getTerms(ids, count);
    int firstMissing = 0;
    while (firstMissing < count && !storedTerms.isUnbound(firstMissing)) {
      firstMissing++;
    }
    if (firstMissing == count) {
      return storedTerms;
    }
    ReadCopies copies = context.getCopies();
    TermBatch copiedTerms = copies.getTerms(ids, count);
    TermBatchBuilder known = new TermBatchBuilder(count, EXPECTED_TERM_BYTES * count);
    for (int index = 0; index < count; index++) {
      TermBatch source = storedTerms.isUnbound(index) ? copiedTerms : storedTerms;
      if (!source.isUnbound(index)) {
        known.addTerm(source, index);
        continue;
      }
      if (!copies.copyRecentTerm(ids[index], known)
          && receivedTerms.copyTerm(ids[index], known) <= 0) {
        storedRowTerms.copyTerm(ids[index], known);
      }
      known.finishTerm();
    }
    return known.buildView();
  }

  /** Like {@link #fetchTerms}, but a term that is too long to be cached is empty. */
  CompletableFuture<Void> fetchCacheableTerms(long[] ids, BiConsumer<long[], TermBatch> consumer) {
    return fetchTerms(cacheableTermRead, ids, consumer);
  }

  /** Passes each replica's part of the terms of the distinct {@code ids} to {@code consumer}. */
  private static CompletableFuture<Void> fetchTerms(
      ShardedRead<long[], TermBatch> read, long[] ids, BiConsumer<long[], TermBatch> consumer) {
    if (ids.length == 0) {
      return CompletableFuture.completedFuture(null);
    }
    int[] indexes = new int[ids.length];
    int[] shards = new int[ids.length];
    for (int index = 0; index < ids.length; index++) {
      indexes[index] = index;
      shards[index] = TermIds.getShard(ids[index]);
    }
    return read.read(
        indexes,
        shards,
        RangeReader.ANY_SNAPSHOT,
        selected -> selectIds(ids, selected),
        (selected, terms) -> consumer.accept(selectIds(ids, selected), terms));
  }

  private CompletableFuture<TermBatch> fetchMissingTerms(
      long[] ids, TermBatch known, long[] missingIds) {
    Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap(missingIds.length);
    TermBatchBuilder fetched =
        new TermBatchBuilder(missingIds.length, EXPECTED_TERM_BYTES * missingIds.length);
    return fetchTerms(
            termRead,
            missingIds,
            (fetchedIds, terms) -> {
              for (int index = 0; index < fetchedIds.length; index++) {
                indexesById.put(fetchedIds[index], fetched.addTerm(terms, index));
              }
              if (missingIds.length <= CACHED_LOOKUP_SIZE) {
                receivedTerms.addTerms(fetchedIds, terms);
                storedRowTerms.addTerms(fetchedIds, terms);
                missCount.add(fetchedIds.length);
              }
            })
        .thenApply(_ -> {
          int count = known.getCount();
          TermBatch fetchedTerms = fetched.buildView();
          TermBatchBuilder merged =
              new TermBatchBuilder(count, known.getStart(count) + fetched.getSizeInBytes());
          for (int index = 0; index < count; index++) {
            if (known.isUnbound(index)) {
              merged.addTerm(fetchedTerms, indexesById.get(ids[index]));
            } else {
              merged.addTerm(known, index);
            }
          }
          return merged.buildView();
        });
  }

  private static long[] selectIds(long[] ids, int[] indexes) {
    long[] selected = new long[indexes.length];
    for (int element = 0; element < indexes.length; element++) {
      selected[element] = ids[indexes[element]];
    }
    return selected;
  }

  private static TermBatch readCacheableTerms(Lexicon lexicon, long[] ids) {
    TermBatchBuilder cacheable = new TermBatchBuilder(ids.length, EXPECTED_TERM_BYTES * ids.length);
    addCacheableTerms(lexicon, ids, cacheable);
    return cacheable.build();
  }

  private static void addCacheableTerms(Lexicon lexicon, long[] ids, TermBatchBuilder target) {
    TermBatch terms;
    try {
      terms = checkKnown(ids, lexicon.getTerms(ids, ids.length));
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED || ids.length == 1) {
        throw failure;
      }
      addCacheableTerms(lexicon, Arrays.copyOf(ids, ids.length / 2), target);
      addCacheableTerms(lexicon, Arrays.copyOfRange(ids, ids.length / 2, ids.length), target);
      return;
    }
    for (int index = 0; index < ids.length; index++) {
      if (terms.getEnd(index) - terms.getStart(index) <= CompressedTermCache.MAX_TERM_BYTES) {
        target.addTerm(terms, index);
      } else {
        target.finishTerm();
      }
    }
  }

  /** A replica that lacks an ID is behind the one that revealed it. */
  private static TermBatch checkKnown(long[] ids, TermBatch terms) {
    for (int index = 0; index < ids.length; index++) {
      if (terms.isUnbound(index)) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE, "the node has no term with ID " + ids[index]);
      }
    }
    return terms;
  }

  private static ByteBuffer wrapTerm(TermBatch terms, int index) {
    return ByteBuffer.wrap(
        terms.data(), terms.getStart(index), terms.getEnd(index) - terms.getStart(index));
  }
}
