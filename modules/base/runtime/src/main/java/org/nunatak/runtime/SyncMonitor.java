package org.nunatak.runtime;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that a write or an fsync does not return, as on a detached volume. Thread-safe. */
public final class SyncMonitor {
  /** Far above the longest fsync of a busy disk. */
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(SyncMonitor.class);

  private final LongSupplier nanoClock;

  // Guarded by this, and ordered by age.
  private final SequencedMap<Long, Long> startNanosBySync = new LinkedHashMap<>();
  private long syncCount;
  private boolean isStalled;

  public SyncMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the argument of {@link #endSync}. */
  public synchronized long beginSync() {
    startNanosBySync.put(++syncCount, nanoClock.getAsLong());
    return syncCount;
  }

  public synchronized void endSync(long syncNumber) {
    startNanosBySync.remove(syncNumber);
  }

  /** Runs {@code sync} on the calling thread. */
  void runSync(Runnable sync) {
    runWrite(() -> {
      sync.run();
      return true;
    });
  }

  /** Times {@code write} like an fsync, which a thread that it blocks would never reach. */
  <T> T runWrite(Supplier<T> write) {
    long syncNumber = beginSync();
    try {
      return write.get();
    } finally {
      endSync(syncNumber);
    }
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
