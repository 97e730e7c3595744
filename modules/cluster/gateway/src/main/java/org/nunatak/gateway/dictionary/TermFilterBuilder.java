package org.nunatak.gateway.dictionary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.BlockedBloomFilter;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TermFilter;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the {@link TermFilter} of the leader, by polling the hashes of each shard's further terms.
 * The filter is only in memory. A dedicated voter keeps it for its next leadership. Thread-safe.
 */
public final class TermFilterBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(TermFilterBuilder.class);

  /** Well within the leader's window of recent terms. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * After a poll with more hashes, the next follows sooner, so that none delays commits for long.
   */
  private static final int SMALL_POLL_TERM_COUNT = 1 << 12;

  private static final Duration SHORT_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** The most terms in a response, which takes its replica about 5 ms. */
  private static final int RESPONSE_TERM_LIMIT = 1 << 15;

  private static final int READ_BYTE_LIMIT = 64 << 10;

  /** A full filter has 0.6% of false positives with the most bits, and 3% with the fewest. */
  private static final int MAX_BITS_PER_TERM = 12;

  private static final int MIN_BITS_PER_TERM = 8;
  private static final int MIN_SPARE_CAPACITY = 1 << 11;

  /**
   * A shard that outgrows its filter is read again. This is the capacity of the next filter in
   * multiples of its terms, during a load, so that all readings total 4/3 of the last one.
   */
  private static final double LOAD_GROWTH_FACTOR = 4;

  private static final double GROWTH_FACTOR = 1.25;

  /**
   * A dedicated voter has no memtables and no lexicon of its own. The filter displaces the memory
   * for requests, which is half of the heap, so it must stay well below that.
   */
  private static final double DEDICATED_HEAP_SHARE = 0.375;

  private static final double HEAP_SHARE = 1.0 / 16;
  private static final long NO_POSITION = -1;

  /** Asks for the hashes of each shard from an index on. */
  record Request(long[] firstIndexByShard) {}

  /** The shards of the requested spans, as of {@code position} or later. */
  record Response(long position, List<Chunk> chunks) {}

  /** The first hashes from the requested index on, of a shard that has {@code termCount} terms. */
  record Chunk(int shard, long termCount, int[] hashes) {}

  /** The filter of the first {@code termCount} terms of a shard. */
  private static final class ShardFilter {
    final BlockedBloomFilter hashes;
    final long byteCount;
    long termCount;

    /** A position at which the shard had no further term. */
    long position = NO_POSITION;

    ShardFilter(long byteCount) {
      this.byteCount = byteCount;
      hashes = new BlockedBloomFilter(byteCount);
    }
  }

  private final GatewayContext context;
  private final RangeReader.Operation<Request, Response> hashRead;
  private final MemoryAccount memory;

  /** Used by one poll at a time. */
  private final @Nullable ShardFilter[] shards = new ShardFilter[TermIds.SHARD_COUNT];

  private final AtomicLong polledTermCount = new AtomicLong();

  /** Set on the event loop, and cleared when the poll has ended. */
  private volatile boolean isPolling;

  private long nextPollNanos;
  private long polledLogTerm;

  private volatile @Nullable TermFilter filter;

  /**
   * Polls avoid the background executor, because behind a compaction they would outlast the
   * leader's window.
   */
  public TermFilterBuilder(GatewayContext context, RangeReader reader) {
    this.context = context;
    memory = context.environment().getMemory().getSystemAccount().openChild("the filter of terms");
    hashRead =
        reader.register(
            RpcMethod.ofBulk("lexicon.readHashes", Request.class, Response.class),
            context.environment().getBulkReadExecutor(),
            TermFilterBuilder::readHashes);
    context.leaderTracker().addListener(this::handleHeartbeat);
  }

  /** Returns null unless the filter covers all shards. */
  public @Nullable TermFilter getFilter() {
    return filter;
  }

  /** A new leader polls at once, because it cannot use a filter from before its election. */
  private void handleHeartbeat(Heartbeat heartbeat) {
    if (isPolling
        || (heartbeat.term() == polledLogTerm
            && context.loop().getNanoTime() - nextPollNanos < 0)) {
      return;
    }
    isPolling = true;
    polledTermCount.set(0);
    CompletableFuture.completedFuture(heartbeat)
        .thenComposeAsync(this::pollShards, context.environment().getBulkReadExecutor())
        .whenComplete((_, _) -> {
          nextPollNanos = context.loop().getNanoTime() + choosePollInterval().toNanos();
          polledLogTerm = heartbeat.term();
          isPolling = false;
        });
  }

  private Duration choosePollInterval() {
    if (polledTermCount.get() == 0 && filter != null) {
      return IDLE_POLL_INTERVAL;
    }
    return polledTermCount.get() > SMALL_POLL_TERM_COUNT ? SHORT_POLL_INTERVAL : POLL_INTERVAL;
  }

  private CompletableFuture<Void> pollShards(Heartbeat heartbeat) {
    TermFilter current = filter;
    if (!isFilterUseful()) {
      if (!context.getState().isDedicatedVoter(context.self().nodeId())) {
        Arrays.fill(shards, null);
        publishFilter();
      }
    } else if (current == null || current.position() < heartbeat.committedPosition()) {
      return readPages(heartbeat.committedPosition());
    }
    return CompletableFuture.completedFuture(null);
  }

  /** In a cluster with no more nodes than replicas, each gateway has the whole lexicon. */
  private boolean isFilterUseful() {
    ClusterState state = context.getState();
    Heartbeat heartbeat = context.leaderTracker().getLastHeartbeat();
    return state.getMetadata().getClusterVersion() >= 6
        && state.getNodes().size() > state.getReplicationFactor()
        && heartbeat != null
        && heartbeat.leader().nodeId() == context.self().nodeId();
  }

  /**
   * Reads all shards again and again, so that the first ones are recent when the last is complete.
   * The replicas have applied {@code position}.
   */
  private CompletableFuture<Void> readPages(long position) {
    long[] firstIndexByShard = new long[TermIds.SHARD_COUNT];
    for (int index = 0; index < shards.length; index++) {
      ShardFilter shard = shards[index];
      firstIndexByShard[index] = shard == null ? Long.MAX_VALUE : shard.termCount;
    }
    Request request = new Request(firstIndexByShard);
    return hashRead
        .read(position, List.of(Span.ofAll(Keyspace.LEXICON)), _ -> request, READ_TIMEOUT)
        .thenCompose(parts -> Futures.collect(parts.stream().map(this::addResponse).toList()))
        .thenComposeAsync(
            results -> {
              publishFilter();
              return results.contains(true) && isFilterUseful()
                  ? readPages(context.leaderTracker().getCommittedPosition())
                  : CompletableFuture.completedFuture(null);
            },
            context.environment().getBulkReadExecutor());
  }

  /**
   * Completes with whether a filter needs further hashes at once. The parts of a read have distinct
   * shards, so they are added in parallel.
   */
  private CompletableFuture<Boolean> addResponse(RangeReader.Part<Response> part) {
    return CompletableFuture.supplyAsync(
        () -> {
          boolean hasFurtherTerms = false;
          for (Chunk chunk : part.response().chunks()) {
            hasFurtherTerms |= addChunk(chunk, part.response().position());
          }
          return hasFurtherTerms;
        },
        context.environment().getBulkReadExecutor());
  }

  private boolean addChunk(Chunk chunk, long position) {
    ShardFilter shard = shards[chunk.shard()];
    long byteLimit = getShardByteLimit();
    if (countBytes(chunk.termCount(), MIN_BITS_PER_TERM) > byteLimit) {
      shards[chunk.shard()] = null;
      return false;
    }
    // Beyond its capacity, a filter only has more false positives.
    if (shard == null
        || (countBytes(chunk.termCount(), MAX_BITS_PER_TERM) > shard.byteCount
            && shard.byteCount * GROWTH_FACTOR <= byteLimit)
        || countBytes(chunk.termCount(), MIN_BITS_PER_TERM) > shard.byteCount) {
      // The published filter would keep each replaced one on the heap.
      filter = null;
      shards[chunk.shard()] = null;
      shards[chunk.shard()] =
          new ShardFilter(
              Math.min(
                  byteLimit, countBytes(chooseCapacity(chunk.termCount()), MAX_BITS_PER_TERM)));
      return true;
    }
    for (int hash : chunk.hashes()) {
      shard.hashes.addHash(hash);
    }
    shard.termCount += chunk.hashes().length;
    polledTermCount.addAndGet(chunk.hashes().length);
    if (shard.termCount >= chunk.termCount()) {
      shard.position = Math.max(shard.position, position);
    }
    return shard.termCount < chunk.termCount();
  }

  private long chooseCapacity(long termCount) {
    double factor = context.getState().getLoads().isEmpty() ? GROWTH_FACTOR : LOAD_GROWTH_FACTOR;
    return Math.max(termCount + MIN_SPARE_CAPACITY, (long) (termCount * factor));
  }

  private long getShardByteLimit() {
    double share =
        context.getState().isDedicatedVoter(context.self().nodeId())
            ? DEDICATED_HEAP_SHARE
            : HEAP_SHARE;
    return (long)
        ((double) context.environment().getMemory().getHeapBytes() * share / TermIds.SHARD_COUNT);
  }

  private static long countBytes(long termCount, int bitsPerTerm) {
    return termCount * bitsPerTerm / Byte.SIZE;
  }

  private void publishFilter() {
    boolean wasComplete = filter != null;
    List<ShardFilter> present = Arrays.stream(shards).filter(Objects::nonNull).toList();
    memory.forceSetBytes(present.stream().mapToLong(shard -> shard.byteCount).sum());
    long position = present.stream().mapToLong(shard -> shard.position).min().orElse(NO_POSITION);
    filter =
        present.size() < shards.length || position == NO_POSITION
            ? null
            : new TermFilter(
                position,
                present.stream().mapToLong(shard -> shard.termCount).toArray(),
                present.stream().map(shard -> shard.hashes).toList());
    if (!wasComplete && filter != null) {
      LOGGER.info(
          "the filter of terms is complete at position {}, in {} bytes",
          position,
          memory.getUsedBytes());
    }
  }

  private static Response readHashes(LocalRead read, List<Span> spans, Request request) {
    List<Chunk> chunks = new ArrayList<>();
    int remainingTermCount = RESPONSE_TERM_LIMIT;
    for (int shard : spans.stream().flatMapToInt(Span::getShards).toArray()) {
      chunks.add(
          readChunk(
              read.getLexicon(), shard, request.firstIndexByShard()[shard], remainingTermCount));
      remainingTermCount -= chunks.getLast().hashes().length;
    }
    return new Response(read.getTimestamp(), chunks);
  }

  private static Chunk readChunk(Lexicon lexicon, int shard, long firstIndex, int hashLimit) {
    long termCount = lexicon.getTermCount(shard);
    int[] hashes = new int[Math.clamp(termCount - firstIndex, 0, hashLimit)];
    for (int count = 0; count < hashes.length; ) {
      TermBatch terms = lexicon.readTerms(shard, firstIndex + count, READ_BYTE_LIMIT);
      if (terms.getCount() == 0) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE, "shard %d moved during the read".formatted(shard));
      }
      for (int index = 0; index < terms.getCount() && count < hashes.length; index++) {
        hashes[count++] = TermFilter.computeHash(terms, index);
      }
    }
    return new Chunk(shard, termCount, hashes);
  }
}
