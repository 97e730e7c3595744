package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;

/** Pulls one node's rows from the nodes of the previous stage, a bounded amount ahead. */
final class PageFetcher implements Supplier<long[]> {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

  private record Cursor(Source source, long offset) {}

  private record Reply(Cursor cursor, CompletableFuture<long[]> page) {}

  private final Transport transport;
  private final long sessionId;
  private final int destination;
  private final Runnable activityCheck;
  private final int pageWordCount;
  private final long windowWordCount;
  private final Deque<Cursor> idleCursors = new ArrayDeque<>();
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private long[] inlineBlocks;
  private long requestedWordCount;
  private @Nullable StoreException failure;

  /** {@code activityCheck} runs during each wait, and ends it by throwing. */
  PageFetcher(
      Transport transport,
      QueryMemory memory,
      TaskInput input,
      int pageWordCount,
      Runnable activityCheck) {
    this.transport = transport;
    this.sessionId = input.sessionId();
    this.destination = input.destination();
    this.inlineBlocks = input.inlineBlocks();
    this.pageWordCount = pageWordCount;
    this.activityCheck = activityCheck;
    long wordCount =
        Math.min(
            ExchangePacer.getWindowWordCount(pageWordCount),
            input.sources().stream().mapToLong(Source::wordCount).sum());
    // Without memory for a window, pages are requested one at a time.
    boolean hasWindow = memory.tryReserveBytes(wordCount * Long.BYTES);
    this.windowWordCount = hasWindow ? wordCount : 1;
    // The page that is being consumed, and the message of the next one.
    memory.getResidentAccount().reserveBytes(2 * Math.min(wordCount, pageWordCount) * Long.BYTES);
    input.sources().forEach(source -> idleCursors.add(new Cursor(source, 0)));
  }

  /** Returns the next page of any source, or an empty one after the last. Not thread-safe. */
  @Override
  public long[] get() {
    long[] page = pollPage();
    for (; page == null; page = pollPage()) {
      activityCheck.run();
    }
    return page;
  }

  /** Like {@link #get}, but returns null if no page arrives within a few milliseconds. */
  long @Nullable [] pollPage() {
    if (failure != null) {
      throw failure;
    }
    requestPages();
    if (inlineBlocks.length > 0 || requestedWordCount == 0) {
      long[] page = inlineBlocks;
      inlineBlocks = Buffers.NO_LONGS;
      return page;
    }
    Reply reply = Waits.pollElement(replies);
    try {
      return reply == null ? null : takePage(reply);
    } catch (StoreException e) {
      failure = e;
      throw e;
    }
  }

  /** Fills the window, as the first {@link #get} otherwise does. */
  void requestPages() {
    while (requestedWordCount < windowWordCount && !idleCursors.isEmpty()) {
      Cursor cursor = idleCursors.removeFirst();
      requestedWordCount += getExpectedWordCount(cursor);
      CompletableFuture<long[]> page =
          transport.call(
              cursor.source().peer(),
              StageMessages.READ_PAGE,
              new PageRequest(
                  sessionId, cursor.source().taskId(), destination, cursor.offset(), pageWordCount),
              PAGE_TIMEOUT);
      page.whenComplete((_, _) -> replies.add(new Reply(cursor, page)));
    }
  }

  private long[] takePage(Reply reply) {
    long[] page = Futures.await(reply.page());
    Cursor cursor = reply.cursor();
    if (page.length == 0) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "node %d has discarded rows of the query".formatted(cursor.source().peer().nodeId()));
    }
    requestedWordCount -= getExpectedWordCount(cursor);
    if (cursor.offset() + page.length < cursor.source().wordCount()) {
      idleCursors.add(new Cursor(cursor.source(), cursor.offset() + page.length));
    }
    requestPages();
    return page;
  }

  private long getExpectedWordCount(Cursor cursor) {
    return Math.min(pageWordCount, cursor.source().wordCount() - cursor.offset());
  }
}
