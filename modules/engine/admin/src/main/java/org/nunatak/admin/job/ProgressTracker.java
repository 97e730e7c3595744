package org.nunatak.admin.job;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures a job's outage. Work is progress once an attempt has done more of it since the last
 * checkpoint than any earlier one. Repeated work postpones the timeout only by a bounded time.
 * Thread-safe.
 */
final class ProgressTracker {
  /** How many times the work since the last checkpoint may be repeated outside the outage. */
  private static final int REPETITION_LIMIT = 3;

  private final LongSupplier nanoClock;
  private long workCount;
  private long highestWorkCount;
  private long workStartNanos;
  private long lastWorkNanos;
  private long lastProgressNanos;

  /** The time that an attempt needed for {@link #highestWorkCount}. */
  private long repetitionNanos;

  ProgressTracker(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    recordCheckpoint();
  }

  synchronized void beginAttempt() {
    workCount = 0;
    workStartNanos = nanoClock.getAsLong();
  }

  synchronized void recordCheckpoint() {
    beginAttempt();
    highestWorkCount = 0;
    repetitionNanos = 0;
    lastWorkNanos = workStartNanos;
    lastProgressNanos = workStartNanos;
  }

  /** Counts a task whose result an earlier attempt has left. */
  synchronized void recordReusedTask() {
    workCount++;
  }

  /** Counts tasks or rows, and returns whether they are progress. */
  synchronized boolean recordWork(long count) {
    if (count <= 0) {
      return false;
    }
    lastWorkNanos = nanoClock.getAsLong();
    workCount += count;
    if (workCount <= highestWorkCount) {
      return false;
    }
    highestWorkCount = workCount;
    lastProgressNanos = lastWorkNanos;
    repetitionNanos = lastWorkNanos - workStartNanos;
    return true;
  }

  synchronized Duration getOutage() {
    long repetitionEndNanos =
        lastProgressNanos
            + Math.min(lastWorkNanos - lastProgressNanos, REPETITION_LIMIT * repetitionNanos);
    return Duration.ofNanos(nanoClock.getAsLong() - repetitionEndNanos);
  }
}
