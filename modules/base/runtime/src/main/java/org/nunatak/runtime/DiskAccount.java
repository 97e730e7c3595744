package org.nunatak.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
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
  private final LongSupplier pendingBytes;
  private final IntSupplier userCount;
  private final AtomicLong reservedBytes = new AtomicLong();
  private volatile LongSupplier compactionBytes = () -> 0;

  /** Creates the account of a disk with one user and no pending writes. */
  public DiskAccount(LongSupplier freeBytes) {
    this(freeBytes, () -> 0, () -> 1);
  }

  /**
   * Creates an account.
   *
   * @param pendingBytes the space for this node's writes that cannot wait, such as a checkpoint
   * @param userCount the nodes that may share the disk. Replicas write the same data at about the
   *     same time, so each write counts once for each of them
   */
  public DiskAccount(LongSupplier freeBytes, LongSupplier pendingBytes, IntSupplier userCount) {
    this.freeBytes = freeBytes;
    this.pendingBytes = pendingBytes;
    this.userCount = userCount;
  }

  /**
   * Sets the size of the largest compaction. Only writers with {@link Floor#COMPACTION} may take
   * its space, because deletions free nothing without it.
   */
  public void setCompactionBytes(LongSupplier supplier) {
    compactionBytes = supplier;
  }

  public int getUserCount() {
    return userCount.getAsInt();
  }

  /** The result is negative if the pending writes and a compaction do not fit. Blocking. */
  public long getAvailableBytes() {
    return getUnreservedBytes() - getCompactionHeadroomBytes();
  }

  /** Returns what the largest compaction needs beyond the space that deletions leave to it. */
  private long getCompactionHeadroomBytes() {
    return Math.max(
        0,
        compactionBytes.getAsLong() * userCount.getAsInt()
            - (Floor.DELETION.byteCount - Floor.COMPACTION.byteCount));
  }

  private long getUnreservedBytes() {
    // A writer releases its reservation after its write, so this order never misses both.
    long byteCount = (reservedBytes.get() + pendingBytes.getAsLong()) * userCount.getAsInt();
    return freeBytes.getAsLong() - byteCount;
  }

  /** Returns the largest size for which {@link #tryReserveBytes} succeeds now. Blocking. */
  public long getReservableBytes(Floor floor) {
    long availableBytes = getAvailableBytes();
    long commitBytes =
        Math.max(0, availableBytes - Floor.DELETION.byteCount) / COMMIT_SHARE_DIVISOR;
    if (floor == Floor.COMPACTION) {
      availableBytes += getCompactionHeadroomBytes();
    }
    return Math.min(
            availableBytes - floor.byteCount,
            availableBytes - commitBytes - Floor.COMPACTION.byteCount)
        / userCount.getAsInt();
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
