package org.nunatak.query.schedule;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Measures the rate of events over the time between two readings, at least 500 ms. Thread-safe. */
final class RateWindow {
  private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LongAdder eventCount = new LongAdder();
  private long windowStartNanos = System.nanoTime();
  private double ratePerSecond;

  void recordEvent() {
    eventCount.increment();
  }

  synchronized double getRatePerSecond(long now) {
    if (now - windowStartNanos >= MIN_WINDOW_NANOS) {
      ratePerSecond = eventCount.sumThenReset() * 1e9 / (now - windowStartNanos);
      windowStartNanos = now;
    }
    return ratePerSecond;
  }
}
