package org.nunatak.gateway.dictionary;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.BlockedBloomFilter;
import org.nunatak.protocol.ClusterState;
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
 * Builds the {@link TermFilter} of a node that leads or is likely to, by polling the hashes of each
 * shard's further terms. The filter is only in memory. Thread-safe.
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
   * A shard with more terms is not read from its start during a load, which may outgrow it again.
   */
  private static final long LARGE_SHARD_TERM_COUNT = 1 << 16;

  /** A dedicated voter has no memtables and no lexicon of its own. */
  private static final int DEDICATED_HEAP_DIVISOR = 2;

  private static final int HEAP_DIVISOR = 16;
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
    final long capacity;
    final long byteCount;
    long termCount;

    /** A position at which the shard had no further term. */
    long position = NO_POSITION;

    ShardFilter(long capacity, long bitsPerTerm) {
      this.capacity = capacity;
      byteCount = capacity * bitsPerTerm / Byte.SIZE;
      hashes = new BlockedBloomFilter(byteCount);
    }
  }

  private final GatewayContext context;
  private final RangeReader.Operation<Request, Response> hashRead;
  private final MemoryAccount memory;

  /** Used by one poll at a time. */
  private final @Nullable ShardFilter[] shards = new ShardFilter[TermIds.SHARD_COUNT];

  private long polledTermCount;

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
    polledTermCount = 0;
    CompletableFuture.completedFuture(heartbeat)
        .thenComposeAsync(this::pollShards, context.environment().getBulkReadExecutor())
        .whenComplete((_, _) -> {
          nextPollNanos = context.loop().getNanoTime() + choosePollInterval().toNanos();
          polledLogTerm = heartbeat.term();
          isPolling = false;
        });
  }

  private Duration choosePollInterval() {
    if (polledTermCount == 0 && filter != null) {
      return IDLE_POLL_INTERVAL;
    }
    return polledTermCount > SMALL_POLL_TERM_COUNT ? SHORT_POLL_INTERVAL : POLL_INTERVAL;
  }

  private CompletableFuture<Void> pollShards(Heartbeat heartbeat) {
    TermFilter current = filter;
    if (!isFilterUseful()) {
      Arrays.fill(shards, null);
      publishFilter();
    } else if (current == null || current.position() < heartbeat.committedPosition()) {
      return readPages(heartbeat.committedPosition());
    }
    return CompletableFuture.completedFuture(null);
  }

  /** In a cluster with no more nodes than replicas, each gateway has the whole lexicon. */
  private boolean isFilterUseful() {
    ClusterState state = context.getState();
    Heartbeat heartbeat = context.leaderTracker().getLastHeartbeat();
    long nodeId = context.self().nodeId();
    return state.getMetadata().getClusterVersion() >= 6
        && state.getNodes().size() > state.getReplicationFactor()
        && (state.isDedicatedVoter(nodeId)
            || (heartbeat != null && heartbeat.leader().nodeId() == nodeId));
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
        .thenComposeAsync(
            parts -> {
              boolean hasFurtherTerms = false;
              for (RangeReader.Part<Response> part : parts) {
                for (Chunk chunk : part.response().chunks()) {
                  hasFurtherTerms |= addChunk(chunk, part.response().position());
                }
              }
              publishFilter();
              return hasFurtherTerms && isFilterUseful()
                  ? readPages(context.leaderTracker().getCommittedPosition())
                  : CompletableFuture.completedFuture(null);
            },
            context.environment().getBulkReadExecutor());
  }

  /** Returns whether the shard's filter needs further hashes at once. */
  private boolean addChunk(Chunk chunk, long position) {
    ShardFilter shard = shards[chunk.shard()];
    boolean mayStartOver =
        chunk.termCount() <= LARGE_SHARD_TERM_COUNT || context.getState().getLoads().isEmpty();
    // Beyond its capacity, a filter only has more false positives.
    if (shard == null
        || chunk.termCount() > (mayStartOver ? shard.capacity : shard.capacity * 3 / 2)) {
      shards[chunk.shard()] = mayStartOver ? createShardFilter(chunk.termCount()) : null;
      return shards[chunk.shard()] != null;
    }
    for (int hash : chunk.hashes()) {
      shard.hashes.addHash(hash);
    }
    shard.termCount += chunk.hashes().length;
    polledTermCount += chunk.hashes().length;
    if (shard.termCount >= chunk.termCount()) {
      shard.position = Math.max(shard.position, position);
    }
    return shard.termCount < chunk.termCount();
  }

  /** Returns null if the filter would exceed its share of the heap. */
  private @Nullable ShardFilter createShardFilter(long termCount) {
    long capacity = termCount + Math.max(MIN_SPARE_CAPACITY, termCount / 4);
    int divisor =
        context.getState().isDedicatedVoter(context.self().nodeId())
            ? DEDICATED_HEAP_DIVISOR
            : HEAP_DIVISOR;
    long bitLimit =
        context.environment().getMemory().getHeapBytes()
            / divisor
            / TermIds.SHARD_COUNT
            * Byte.SIZE;
    long bitsPerTerm = Math.min(MAX_BITS_PER_TERM, bitLimit / capacity);
    if (bitsPerTerm < MIN_BITS_PER_TERM) {
      return null;
    }
    // The published filter would keep each replaced one on the heap.
    filter = null;
    return new ShardFilter(capacity, bitsPerTerm);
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
