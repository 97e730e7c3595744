package org.nunatak.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The free disk space of a node that no writer has reserved. A failed write halts the node, so each
 * writer of replica data draws on this account first. The leader does so for commits, from the
 * reported {@link #getAvailableBytes}. Thread-safe.
 */
public final class DiskAccount {
  /** The space that a writer leaves available. Writers that free space may take more. */
  public enum Floor {
    GROWTH(32 << 20),
    DELETION(16 << 20),
    COMPACTION(4 << 20);

    private final long byteCount;

    Floor(long byteCount) {
      this.byteCount = byteCount;
    }

    public long getByteCount() {
      return byteCount;
    }
  }

  /**
   * Commits that no report includes yet may take the space above {@link Floor#DELETION} divided by
   * this. The node's own writers get the remainder, so neither needs to ask the other.
   */
  public static final int COMMIT_SHARE_DIVISOR = 2;

  private final LongSupplier freeBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  /** {@code freeBytes} excludes the space for writes that cannot wait, such as a checkpoint. */
  public DiskAccount(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** The result is negative if the pending writes do not fit. Blocking. */
  public long getAvailableBytes() {
    // A writer releases its reservation after its write, so this order never misses both.
    long byteCount = reservedBytes.get();
    return freeBytes.getAsLong() - byteCount;
  }

  /** Returns the largest size for which {@link #tryReserveBytes} succeeds now. Blocking. */
  public long getReservableBytes(Floor floor) {
    long availableBytes = getAvailableBytes();
    long commitBytes =
        Math.max(0, availableBytes - Floor.DELETION.byteCount) / COMMIT_SHARE_DIVISOR;
    return Math.min(
        availableBytes - floor.byteCount,
        availableBytes - commitBytes - Floor.COMPACTION.byteCount);
  }

  /** After a success, the caller writes and then calls {@link #releaseBytes}. Blocking. */
  public synchronized boolean tryReserveBytes(long byteCount, Floor floor) {
    if (byteCount > getReservableBytes(floor)) {
      return false;
    }
    reservedBytes.addAndGet(byteCount);
    return true;
  }

  public void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  /** Runs {@code write} under a reservation, or returns false if that is refused. Blocking. */
  public boolean tryWrite(long byteCount, Floor floor, Runnable write) {
    if (!tryReserveBytes(byteCount, floor)) {
      return false;
    }
    try {
      write.run();
      return true;
    } finally {
      releaseBytes(byteCount);
    }
  }
}
