package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;

/** Pulls one node's rows from the nodes of the previous stage, a bounded amount ahead. */
final class PageFetcher implements Supplier<long[]> {
  /** The words that may be requested and not yet taken, 8 MiB. */
  private static final long MAX_WINDOW_WORD_COUNT = 8L * BlockBuffer.PAGE_WORD_COUNT;

  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

  private record Cursor(Source source, long offset) {
    long getExpectedWordCount() {
      return Math.min(BlockBuffer.PAGE_WORD_COUNT, source.wordCount() - offset);
    }
  }

  private record Reply(Cursor cursor, CompletableFuture<long[]> page) {}

  private final Transport transport;
  private final PageRequest firstRequest;
  private final Runnable activityCheck;
  private final long windowWordCount;
  private final Deque<Cursor> idleCursors = new ArrayDeque<>();
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private long requestedWordCount;
  private @Nullable StoreException failure;

  /** {@code activityCheck} runs during each wait, and ends it by throwing. */
  PageFetcher(Transport transport, QueryMemory memory, TaskInput input, Runnable activityCheck) {
    this.transport = transport;
    this.firstRequest = input.firstRequest();
    this.activityCheck = activityCheck;
    long wordCount =
        Math.min(
            MAX_WINDOW_WORD_COUNT, input.sources().stream().mapToLong(Source::wordCount).sum());
    // Without memory for a window, pages are requested one at a time.
    this.windowWordCount = memory.tryReserveBytes(wordCount * Long.BYTES) ? wordCount : 1;
    input.sources().forEach(source -> idleCursors.add(new Cursor(source, 0)));
    requestPages();
  }

  /** Returns the next page of any source, or an empty one after the last. Not thread-safe. */
  @Override
  public long[] get() {
    if (failure != null) {
      throw failure;
    }
    if (requestedWordCount == 0) {
      return Buffers.NO_LONGS;
    }
    try {
      return takePage();
    } catch (StoreException e) {
      failure = e;
      throw e;
    }
  }

  private long[] takePage() {
    Reply reply = Waits.takeElement(replies, activityCheck);
    long[] page = Futures.await(reply.page());
    Cursor cursor = reply.cursor();
    if (page.length < cursor.getExpectedWordCount()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "node %d has discarded rows of the query".formatted(cursor.source().peer().nodeId()));
    }
    requestedWordCount -= cursor.getExpectedWordCount();
    if (cursor.offset() + page.length < cursor.source().wordCount()) {
      idleCursors.add(new Cursor(cursor.source(), cursor.offset() + page.length));
    }
    requestPages();
    return page;
  }

  private void requestPages() {
    while (requestedWordCount < windowWordCount && !idleCursors.isEmpty()) {
      Cursor cursor = idleCursors.removeFirst();
      requestedWordCount += cursor.getExpectedWordCount();
      PageRequest request =
          new PageRequest(
              firstRequest.sessionId(),
              firstRequest.stageIndex(),
              firstRequest.nodeIndex(),
              cursor.offset());
      CompletableFuture<long[]> page =
          transport.call(cursor.source().peer(), StageMessages.READ_PAGE, request, PAGE_TIMEOUT);
      page.whenComplete((_, _) -> replies.add(new Reply(cursor, page)));
    }
  }
}
