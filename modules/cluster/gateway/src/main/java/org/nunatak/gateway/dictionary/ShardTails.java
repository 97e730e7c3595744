package org.nunatak.gateway.dictionary;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Follows the terms of remote lexicon shards that the read copies lack, so that a commit needs no
 * request to learn that a term is new (journal/one-trip-commits.md). A tail states absence as of a
 * log position, like a lagging replica, and the leader checks everything after it. Thread-safe.
 */
final class ShardTails {
  /** Well within the leader's window of recent terms. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** The most terms in a response, so that it delays commits on a slow link only briefly. */
  private static final int RESPONSE_TERM_LIMIT = 1 << 13;

  private static final int READ_BYTE_LIMIT = 64 << 10;

  /** Asks for the terms of each shard from an index, unless more than {@code termLimit} follow. */
  record Request(long[] firstIndexByShard, long termLimit) {}

  /** The shards of the requested spans, as of {@code position} or later. */
  record Response(long position, List<Chunk> chunks) {
    boolean isFull() {
      return chunks.stream().mapToInt(chunk -> chunk.hashes().length).sum() == RESPONSE_TERM_LIMIT;
    }
  }

  /** The hashes from the requested index on, of a shard that has {@code termCount} terms. */
  record Chunk(int shard, long termCount, int[] hashes) {}

  private final GatewayContext context;

  private final long shardTermLimit;
  private final RangeReader.Operation<Request, Response> tailRead;
  private final AtomicReferenceArray<ShardTail> tails =
      new AtomicReferenceArray<>(TermIds.SHARD_COUNT);
  private final AtomicLong demandTermCount = new AtomicLong();
  private final AtomicLong oldestUsablePosition = new AtomicLong();

  /** What the last poll reported. Used by one poll at a time. */
  private final long[] termCountByShard = new long[TermIds.SHARD_COUNT];

  /**
   * Polls use the I/O executor, because behind a compaction they would outlast the leader's window.
   */
  ShardTails(GatewayContext context, RangeReader reader, long byteLimit) {
    this.context = context;

    shardTermLimit = byteLimit / ShardTail.BYTES_PER_TERM / TermIds.SHARD_COUNT;
    tailRead =
        reader.register(
            RpcMethod.ofBulk("lexicon.readTails", Request.class, Response.class),
            context.environment().getIoExecutor(),
            ShardTails::readTails);
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      tails.set(shard, ShardTail.createEmpty(0));
    }
    schedulePoll();
  }

  /**
   * Returns the tail of {@code shard}, unless the leader is likely to find it too old. Polls
   * continue while there are more of these requests than ranges to poll.
   */
  @Nullable ShardTail requestTail(int shard) {
    demandTermCount.incrementAndGet();
    ShardTail tail = tails.get(shard);
    return tail.position() >= oldestUsablePosition.get() ? tail : null;
  }

  /** Stops using the tails that are older than {@code position}, until the next poll. */
  void expireBefore(long position) {
    oldestUsablePosition.accumulateAndGet(position, Math::max);
  }

  private void schedulePoll() {
    // Nodes that start together would otherwise poll together, and delay commits in bursts.
    long intervalNanos = POLL_INTERVAL.toNanos();
    long delayNanos = context.environment().getRandom().nextLong(intervalNanos / 2, intervalNanos);
    Futures.delay(context.loop(), Duration.ofNanos(delayNanos))
        .thenComposeAsync(_ -> pollTails(), context.environment().getIoExecutor())
        .whenComplete((_, _) -> schedulePoll());
  }

  private CompletableFuture<Void> pollTails() {
    long termCount = demandTermCount.getAndSet(0);
    List<Span> spans = termCount == 0 ? List.of() : listPolledSpans();
    if (spans.isEmpty() || termCount <= spans.size()) {
      expireBefore(context.replica().getAppliedPosition());
      return CompletableFuture.completedFuture(null);
    }
    return readPages(spans, 1);
  }

  /** Continues each full response. A poll reads at most one such page for each of its shards. */
  private CompletableFuture<Void> readPages(List<Span> spans, int pageNumber) {
    long[] firstIndexByShard = new long[TermIds.SHARD_COUNT];
    Arrays.setAll(firstIndexByShard, shard -> tails.get(shard).endIndex());
    Request request = new Request(firstIndexByShard, shardTermLimit);
    return tailRead
        .read(RangeReader.ANY_SNAPSHOT, spans, _ -> request, POLL_INTERVAL)
        .thenComposeAsync(
            parts -> {
              parts.forEach(part -> addResponse(part.response()));
              List<Span> remainingSpans =
                  parts.stream()
                      .filter(part ->
                          part.response().isFull() && pageNumber < part.response().chunks().size())
                      .flatMap(part -> part.spans().stream())
                      .toList();
              return remainingSpans.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : readPages(remainingSpans, pageNumber + 1);
            },
            context.environment().getIoExecutor());
  }

  /** Trims the tails, and returns the remote ranges that have a shard whose tail fits the limit. */
  private List<Span> listPolledSpans() {
    SpanSet served = context.replica().getServedSpans();
    IntArrayList shards = new IntArrayList();
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      long prefixTermCount = context.getCopies().getTermCount(shard);
      boolean isPolled =
          !served.containsShard(shard)
              && termCountByShard[shard] - prefixTermCount <= shardTermLimit;
      tails.set(
          shard,
          isPolled
              ? tails.get(shard).continuePrefix(prefixTermCount)
              : ShardTail.createEmpty(prefixTermCount));
      if (isPolled) {
        shards.add(shard);
      }
    }
    return Lists.transform(
        context.getState().getRangeMap().findLexiconRanges(shards.intStream()), Range::span);
  }

  private void addResponse(Response response) {
    for (Chunk chunk : response.chunks()) {
      ShardTail tail = tails.get(chunk.shard());
      boolean isComplete = tail.endIndex() + chunk.hashes().length >= chunk.termCount();
      tails.set(
          chunk.shard(),
          tail.append(chunk.hashes(), isComplete ? response.position() : tail.position()));
      termCountByShard[chunk.shard()] = chunk.termCount();
    }
  }

  private static Response readTails(LocalRead read, List<Span> spans, Request request) {
    List<Chunk> chunks = new ArrayList<>();
    int remainingTermCount = RESPONSE_TERM_LIMIT;
    for (int shard : spans.stream().flatMapToInt(Span::getShards).toArray()) {
      chunks.add(readChunk(read.getLexicon(), shard, request, remainingTermCount));
      remainingTermCount -= chunks.getLast().hashes().length;
    }
    return new Response(read.getTimestamp(), chunks);
  }

  private static Chunk readChunk(Lexicon lexicon, int shard, Request request, int hashLimit) {
    long firstIndex = request.firstIndexByShard()[shard];
    long termCount = lexicon.getTermCount(shard);
    long missingCount = termCount - firstIndex;
    int[] hashes =
        new int[missingCount > request.termLimit() ? 0 : Math.clamp(missingCount, 0, hashLimit)];
    for (int count = 0; count < hashes.length; ) {
      TermBatch terms = lexicon.readTerms(shard, firstIndex + count, READ_BYTE_LIMIT);
      if (terms.getCount() == 0) {
        throw new StoreException(
            StoreException.Code.WRONG_NODE, "shard %d moved during the read".formatted(shard));
      }
      for (int index = 0; index < terms.getCount() && count < hashes.length; index++) {
        hashes[count++] = ShardTail.computeHash(terms, index);
      }
    }

    return new Chunk(shard, termCount, hashes);
  }
}
