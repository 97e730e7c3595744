package org.nunatak.runtime;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a disk's reads do not return. Queries read through page faults, which nothing can
 * time or interrupt, so this times a read of its own. Thread-safe.
 */
final class ReadProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadProbe.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Far above the latency of one read on a busy disk. */
  private static final Duration DELAY_THRESHOLD = Duration.ofSeconds(2);

  private final LongSupplier nanoClock;

  /** The start of the pending read. */
  private volatile @Nullable Long startNanos;

  /** Confined to the monitor loop. */
  private boolean isStallLogged;

  ReadProbe(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Repeats {@code read} on {@code readLoop}, and calls the listener on {@code monitorLoop}. */
  void start(EventLoop readLoop, EventLoop monitorLoop, Runnable read, Runnable delayListener) {
    repeatTask(
        readLoop,
        () -> {
          startNanos = nanoClock.getAsLong();
          read.run();
          startNanos = null;
        });
    repeatTask(
        monitorLoop,
        () -> {
          logChange();
          if (isPendingFor(DELAY_THRESHOLD)) {
            delayListener.run();
          }
        });
  }

  boolean isStalled() {
    return isPendingFor(SyncMonitor.STALL_TIMEOUT);
  }

  private boolean isPendingFor(Duration duration) {
    Long start = startNanos;
    return start != null && nanoClock.getAsLong() - start > duration.toNanos();
  }

  private void logChange() {
    if (isStalled() == isStallLogged) {
      return;
    }
    isStallLogged = !isStallLogged;
    if (isStallLogged) {
      LOGGER.warn(
          "a read has been pending for {} s; this node counts as failed until it returns",
          SyncMonitor.STALL_TIMEOUT.toSeconds());
    } else {
      LOGGER.info("the disk's reads are no longer stalled");
    }
  }

  private static void repeatTask(EventLoop loop, Runnable task) {
    loop.schedule(
        INTERVAL,
        () -> {
          task.run();
          repeatTask(loop, task);
        });
  }
}
