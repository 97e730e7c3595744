package org.nunatak.server.http;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which one user's handlers start, so that the process leaves half of its cores
 * idle. On saturated cores, every hand-off of another user's request waits in a run queue, whatever
 * the order of the handlers. Not thread-safe. See journal/fair-shares.md.
 */
final class StartRateLimiter {
  private static final double TARGET_UTILIZATION = 0.5;
  private static final double INITIAL_STARTS_PER_CORE_SECOND = 1000;

  /** The rate that the user keeps when other work fills the cores. */
  private static final double MIN_STARTS_PER_CORE_SECOND = 400;

  private static final double MAX_INCREASE_FACTOR = 1.25;

  /** The CPU clock of a process advances in steps of 10 ms. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private static final long MAX_CREDIT_NANOS = 2 * HandlerWindow.TIMER_INTERVAL.toNanos();

  private final int coreCount;
  private final LongSupplier cpuClock;
  private double startsPerSecond;
  private long nextStartNanos;
  private long intervalStartNanos;
  private long intervalStartCpuNanos;
  private int intervalStartCount;

  /** {@code cpuClock} gives the CPU time of the process in nanoseconds. */
  StartRateLimiter(int coreCount, LongSupplier cpuClock) {
    this.coreCount = coreCount;
    this.cpuClock = cpuClock;
  }

  /** Returns whether a handler may start, and counts it if so. */
  boolean tryStartHandler(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (startsPerSecond == 0 || elapsedNanos >= 2 * INTERVAL_NANOS) {
      startInterval(INITIAL_STARTS_PER_CORE_SECOND * coreCount, nowNanos);
    } else if (elapsedNanos >= INTERVAL_NANOS) {
      long cpuNanos = Math.max(1, cpuClock.getAsLong() - intervalStartCpuNanos);
      double targetRate = intervalStartCount * 1e9 / cpuNanos * coreCount * TARGET_UTILIZATION;
      startInterval(Math.min(targetRate, MAX_INCREASE_FACTOR * startsPerSecond), nowNanos);
    }
    if (nowNanos - nextStartNanos < 0) {
      return false;
    }
    long creditNanos = Math.min(nowNanos - nextStartNanos, MAX_CREDIT_NANOS);
    nextStartNanos = nowNanos - creditNanos + (long) (1e9 / startsPerSecond);
    intervalStartCount++;
    return true;
  }

  private void startInterval(double newStartsPerSecond, long nowNanos) {
    startsPerSecond = Math.max(newStartsPerSecond, MIN_STARTS_PER_CORE_SECOND * coreCount);
    nextStartNanos = nowNanos;
    intervalStartNanos = nowNanos;
    intervalStartCpuNanos = cpuClock.getAsLong();
    intervalStartCount = 0;
  }
}
