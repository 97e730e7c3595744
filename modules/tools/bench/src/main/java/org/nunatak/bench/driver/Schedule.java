package org.nunatak.bench.driver;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The times of one run, as values of {@link System#nanoTime}. Measurement follows the warm-up. */
record Schedule(long startNanos, long measurementStartNanos, AtomicLong end) {
  static Schedule startNow(Duration warmup, Duration duration) {
    long now = System.nanoTime();
    return new Schedule(
        now, now + warmup.toNanos(), new AtomicLong(now + warmup.plus(duration).toNanos()));
  }

  long endNanos() {
    return end.get();
  }

  void finishEarly() {
    end.accumulateAndGet(System.nanoTime(), Math::min);
  }

  static void sleepUntil(long deadlineNanos) {
    for (long delay = deadlineNanos - System.nanoTime();
        delay > 0;
        delay = deadlineNanos - System.nanoTime()) {
      LockSupport.parkNanos(delay);
    }
  }

  boolean isRunning() {
    return System.nanoTime() < endNanos();
  }

  double getMeasuredSeconds() {
    return (endNanos() - measurementStartNanos) / 1e9;
  }

  static double toEpochSeconds(long nanos) {
    return System.currentTimeMillis() / 1e3 - (System.nanoTime() - nanos) / 1e9;
  }
}
