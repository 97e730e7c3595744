package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.table.Buffers;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;

/** Pulls one task's rows from the nodes of the previous stage, a bounded amount ahead. */
final class PageFetcher implements Supplier<long[]> {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

  /** 128 KiB, which takes about a millisecond of a core at each end. */
  private static final int BUSY_PAGE_WORD_COUNT = 1 << 14;

  /** The pages that one receiver may have requested and not yet taken. */
  private static final long WINDOW_PAGE_COUNT = 8;

  /** The page that overfills the window, and the one that is being read. */
  private static final long EXTRA_PAGE_COUNT = 2;

  /** Without memory for a window, pages of 64 KiB are requested one at a time. */
  private static final int MIN_PAGE_WORD_COUNT = 8192;

  private record Cursor(Source source, long offset) {}

  private record Reply(Cursor cursor, CompletableFuture<long[]> page) {}

  private final Transport transport;
  private final long sessionId;
  private final int destination;
  private final int destinationLimit;
  private final Runnable activityCheck;
  private final int pageWordCount;
  private final long windowWordCount;
  private final Deque<Cursor> idleCursors = new ArrayDeque<>();
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
  private long[] inlineBlocks;
  private long requestedWordCount;
  private @Nullable StoreException failure;
  private volatile @Nullable Peer lostSource;
  private volatile boolean isCancelled;
  private final LongAdder waitNanos;

  /**
   * Reserves its pages in {@code memory}, but not the inline blocks. {@code activityCheck} runs
   * during each wait, and ends it by throwing. The waits are added to {@code waitNanos}.
   */
  PageFetcher(
      Transport transport,
      MemoryAccount memory,
      TaskInput input,
      int pageWordCount,
      Runnable activityCheck,
      LongAdder waitNanos) {
    this.waitNanos = waitNanos;
    this.transport = transport;
    this.sessionId = input.sessionId();
    this.destination = input.destination();
    this.destinationLimit = input.destinationLimit();
    this.inlineBlocks = input.inlineBlocks();
    this.activityCheck = activityCheck;
    long totalBytes = Long.BYTES * input.sources().stream().mapToLong(Source::wordCount).sum();
    long wordCount = WINDOW_PAGE_COUNT * pageWordCount;
    if (memory.tryReserveBytes(
        Math.min(totalBytes, Long.BYTES * (wordCount + EXTRA_PAGE_COUNT * pageWordCount)))) {
      this.pageWordCount = pageWordCount;
      this.windowWordCount = wordCount;
    } else {
      memory.reserveBytes(
          Math.min(totalBytes, Long.BYTES * EXTRA_PAGE_COUNT * MIN_PAGE_WORD_COUNT));
      this.pageWordCount = MIN_PAGE_WORD_COUNT;
      this.windowWordCount = 1;
    }
    input.sources().forEach(source -> idleCursors.add(new Cursor(source, 0)));
  }

  /** Returns the size of this node's pages, which a short query's message may wait behind. */
  static int choosePageWordCount(Gateway gateway) {
    return gateway.getOverloadController().isBusy()
        ? BUSY_PAGE_WORD_COUNT
        : BlockBuffer.PAGE_WORD_COUNT;
  }

  /** After a failure, returns the node that did not deliver its rows. Thread-safe. */
  @Nullable Peer findLostSource() {
    return lostSource;
  }

  /** Lets {@link #get} end the input early instead of waiting for a page. Thread-safe. */
  void cancelWaits() {
    isCancelled = true;
  }

  /** Returns the next page of any source, or an empty one after the last. Not thread-safe. */
  @Override
  public long[] get() {
    long[] page = pollPage();
    for (; page == null; page = pollPage()) {
      activityCheck.run();
      if (isCancelled) {
        return Buffers.NO_LONGS;
      }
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
    long startNanos = System.nanoTime();
    Reply reply = Waits.pollElement(replies);
    waitNanos.add(System.nanoTime() - startNanos);
    if (reply == null) {
      return null;
    }
    try {
      return takePage(reply);
    } catch (StoreException e) {
      lostSource = reply.cursor().source().peer();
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
                  sessionId,
                  cursor.source().stageId(),
                  cursor.source().taskIndexes(),
                  destination,
                  destinationLimit,
                  cursor.offset(),
                  pageWordCount),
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
