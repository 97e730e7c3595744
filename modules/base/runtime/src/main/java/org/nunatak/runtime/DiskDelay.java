package org.nunatak.runtime;

import java.time.Duration;

/**
 * Accumulates the time for which a disk was busy beyond the allowance for the work that it
 * completed. Unlike the latency of requests, it does not grow when a healthy disk is saturated.
 */
final class DiskDelay {
  private static final long SYNC_ALLOWANCE_NANOS = Duration.ofMillis(100).toNanos();

  /** 10 MB/s. A byte counts at its write and at its fsync, since either may wait for the device. */
  private static final long BYTE_ALLOWANCE_NANOS = 100;

  /** The disk is slow from this delay until the delay is 0 again. */
  private static final long SLOW_DELAY_NANOS = SyncMonitor.STALL_TIMEOUT.toNanos();

  /** A node reads its speed at each heartbeat, so a longer step is a pause of the process. */
  private static final long MAX_STEP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Idle time reduces the delay by this fraction, so that an unused disk is tried again. */
  private static final int IDLE_DIVISOR = 4;

  private long lastNanos;
  private long delayNanos;
  private boolean isSlow;

  /** Accounts for the time since the previous call, during which {@code wasBusy} held. */
  void advanceTo(long nowNanos, boolean wasBusy) {
    long stepNanos = Math.clamp(nowNanos - lastNanos, 0, MAX_STEP_NANOS);
    lastNanos = nowNanos;
    addDelay(wasBusy ? stepNanos : -stepNanos / IDLE_DIVISOR);
  }

  /** Concurrent calls share their busy time, so they also share the allowance. */
  void recordSync(int concurrentCallCount) {
    addDelay(-SYNC_ALLOWANCE_NANOS / concurrentCallCount);
  }

  void recordBytes(long byteCount) {
    addDelay(-byteCount * BYTE_ALLOWANCE_NANOS);
  }

  DiskSpeed getSpeed() {
    if (isSlow) {
      return DiskSpeed.SLOW;
    }
    return delayNanos > SLOW_DELAY_NANOS / 4 ? DiskSpeed.DELAYED : DiskSpeed.NORMAL;
  }

  private void addDelay(long nanos) {
    delayNanos = Math.clamp(delayNanos + nanos, 0, SLOW_DELAY_NANOS);
    isSlow = isSlow ? delayNanos > 0 : delayNanos == SLOW_DELAY_NANOS;
  }
}
