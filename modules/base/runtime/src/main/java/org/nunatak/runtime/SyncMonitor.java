package org.nunatak.runtime;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that writes or fsyncs do not return, as on a detached volume, or are slow. Thread-safe.
 */
public final class SyncMonitor {
  /** Far above the longest fsync of a busy disk. */
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(SyncMonitor.class);

  private final LongSupplier nanoClock;

  // Guarded by this, and ordered by age.
  private final SequencedMap<Long, Long> startNanosBySync = new LinkedHashMap<>();
  private final DiskDelay delay = new DiskDelay();
  private long syncCount;
  private boolean isStalled;

  public SyncMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the argument of {@link #endSync}. */
  public synchronized long beginSync() {
    long nowNanos = advanceDelay();
    startNanosBySync.put(++syncCount, nowNanos);
    return syncCount;
  }

  public synchronized void endSync(long syncNumber) {
    endCall(syncNumber);
    delay.recordSync(startNanosBySync.size() + 1);
  }

  /** Runs {@code sync} on the calling thread. */
  void runSync(Runnable sync) {
    long syncNumber = beginSync();
    try {
      sync.run();
    } finally {
      endSync(syncNumber);
    }
  }

  /** Times {@code write} like an fsync, which a thread that it blocks would never reach. */
  <T> T runWrite(Supplier<T> write) {
    long syncNumber = beginSync();
    try {
      return write.get();
    } finally {
      endCall(syncNumber);
    }
  }

  /** Records that a call has written or synced {@code byteCount} bytes. */
  synchronized void recordBytes(long byteCount) {
    delay.recordBytes(byteCount);
  }

  /** Must be called at least once per second; see {@link DiskDelay}. */
  public synchronized DiskSpeed getSpeed() {
    advanceDelay();
    return delay.getSpeed();
  }

  private synchronized void endCall(long syncNumber) {
    advanceDelay();
    startNanosBySync.remove(syncNumber);
  }

  /** Returns the current time. */
  private long advanceDelay() {
    long nowNanos = nanoClock.getAsLong();
    delay.advanceTo(nowNanos, !startNanosBySync.isEmpty());
    return nowNanos;
  }

  /** Returns whether an fsync has been pending for {@link #STALL_TIMEOUT}, and logs each change. */
  public boolean isStalled() {
    boolean isOverdue;
    synchronized (this) {
      isOverdue =
          !startNanosBySync.isEmpty()
              && nanoClock.getAsLong() - startNanosBySync.firstEntry().getValue()
                  > STALL_TIMEOUT.toNanos();
      if (isOverdue == isStalled) {
        return isOverdue;
      }
      isStalled = isOverdue;
    }
    if (isOverdue) {
      LOGGER.warn(
          "a write or an fsync has been pending for {} s; this node counts as failed until it returns",
          STALL_TIMEOUT.toSeconds());
    } else {
      LOGGER.info("the disk is no longer stalled");
    }
    return isOverdue;
  }
}
