package org.nunatak.query.distributed;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.nunatak.query.exchange.BlockBuffer;

/**
 * Limits the bytes of exchanges that a short query's message can wait behind. An idle node has no
 * limit on its rate. Thread-safe.
 */
public final class ExchangePacer {
  /** 128 KiB, which takes about a millisecond of a core at each end. */
  private static final int PACED_PAGE_WORD_COUNT = 1 << 14;

  private static final int WINDOW_PAGE_COUNT = 8;

  /** 40 MB/s, which takes about 0.3 cores. See journal/stage-placement.md. */
  private static final long PACED_NANOS_PER_WORD = 200;

  /** The words that cost as much as the call that carries a page. */
  private static final int WORDS_PER_CALL = 2000;

  private final BooleanSupplier isServingShortQueries;
  private final LongSupplier nanoClock;
  private long nextSendNanos;

  public ExchangePacer(BooleanSupplier isServingShortQueries, LongSupplier nanoClock) {
    this.isServingShortQueries = isServingShortQueries;
    this.nanoClock = nanoClock;
    this.nextSendNanos = nanoClock.getAsLong();
  }

  /** Returns the size at which a page that this node sends or requests ends. */
  int getPageWordCount() {
    return isServingShortQueries.getAsBoolean()
        ? PACED_PAGE_WORD_COUNT
        : BlockBuffer.PAGE_WORD_COUNT;
  }

  /** Returns the words that one receiver may have requested and not yet taken. */
  static long getWindowWordCount(int pageWordCount) {
    return (long) WINDOW_PAGE_COUNT * pageWordCount;
  }

  /** Accounts for a page of {@code wordCount} words, and returns the time until it may be sent. */
  synchronized long reserveSendDelayNanos(int wordCount) {
    long now = nanoClock.getAsLong();
    long delayNanos = isServingShortQueries.getAsBoolean() ? Math.max(0, nextSendNanos - now) : 0;
    nextSendNanos = now + delayNanos + (wordCount + WORDS_PER_CALL) * PACED_NANOS_PER_WORD;
    return delayNanos;
  }
}
