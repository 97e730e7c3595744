package org.nunatak.runtime;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from filling its disk with the data that the cluster commits without it. The leader
 * guards only the space of a majority; see {@link DiskAccount}. Thread-safe, and free of I/O apart
 * from the release of the reserves.
 */
public final class DiskSpaceMonitor {
  /** The space for a start. It is below each {@link DiskAccount.Floor}, which a majority keeps. */
  private static final long FLOOR_BYTES = 2 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);

  /** The space above the floor at the last sample, less the data since. */
  private final AtomicLong spareBytes = new AtomicLong(Long.MAX_VALUE);

  /** The size of the refused data, or 0 once a sample has shown the space for it. */
  private final AtomicLong refusedBytes = new AtomicLong();

  private final AtomicInteger blockedWriteCount = new AtomicInteger();
  private final AtomicInteger pendingVoteCount = new AtomicInteger();
  private volatile BooleanSupplier reserveReleaser = () -> false;
  private volatile BooleanSupplier voteReserveReleaser = () -> false;
  private volatile @Nullable Thread logWriterThread;
  private volatile boolean isRefusalConfirmed;

  /** Sets the action that frees a reserve of disk space, and returns whether there was one. */
  public void setReserveReleaser(BooleanSupplier releaser) {
    reserveReleaser = releaser;
  }

  /** Like {@link #setReserveReleaser}, for a reserve that only a pending vote releases. */
  public void setVoteReserveReleaser(BooleanSupplier releaser) {
    voteReserveReleaser = releaser;
  }

  /** Records that the log has queued the write of a term or vote, until {@link #endVoteWrite}. */
  public void beginVoteWrite() {
    pendingVoteCount.incrementAndGet();
  }

  public void endVoteWrite() {
    pendingVoteCount.decrementAndGet();
  }

  /** Runs {@code writes}, which may release the vote reserve. Has one caller at a time. */
  public void runLogWrites(Runnable writes) {
    logWriterThread = Thread.currentThread();
    try {
      writes.run();
    } finally {
      logWriterThread = null;
    }
  }

  /** Records the free space that the node's pending writes leave. Blocking; has one caller. */
  public void addSample(long availableBytes) {
    spareBytes.set(availableBytes - FLOOR_BYTES);
    long requiredBytes = refusedBytes.get();
    if (requiredBytes == 0 || requiredBytes <= availableBytes - FLOOR_BYTES) {
      refusedBytes.compareAndSet(requiredBytes, 0);
      if (isRefusalConfirmed) {
        isRefusalConfirmed = false;
        LOGGER.info("the disk has free space again");
      }
    } else if (!isRefusalConfirmed && !reserveReleaser.getAsBoolean()) {
      isRefusalConfirmed = true;
      LOGGER.warn("the disk is full; this node counts as failed until it has free space");
    }
  }

  /**
   * Returns whether the caller may write {@code byteCount} bytes of log records, and counts them.
   *
   * @param hasData called only without space. Other records are admitted even then, because a
   *     cluster whose disks are all full needs them to serve queries
   */
  public boolean tryAdmitRecords(long byteCount, BooleanSupplier hasData) {
    if (!hasSpareBytes(byteCount) && hasData.getAsBoolean()) {
      refusedBytes.accumulateAndGet(byteCount, Math::max);
      return false;
    }
    recordBytes(byteCount);
    return true;
  }

  public boolean hasSpareBytes(long byteCount) {
    return byteCount <= spareBytes.get();
  }

  /** Counts a write that the last sample does not include. */
  public void recordBytes(long byteCount) {
    spareBytes.addAndGet(-byteCount);
  }

  /** Returns whether refused records would be refused again. */
  public boolean hasRefusedRecords() {
    return refusedBytes.get() > 0;
  }

  /** Returns whether records or writes wait for space, in which case the node counts as failed. */
  public boolean isFull() {
    return isRefusalConfirmed || blockedWriteCount.get() > 0;
  }

  /** Returns whether even the space for a start is gone, as when another program has taken it. */
  public boolean isExhausted() {
    return spareBytes.get() <= -FLOOR_BYTES || blockedWriteCount.get() > 0;
  }

  /** Records that a write has failed for lack of space, until {@link #endBlockedWrite}. */
  void beginBlockedWrite(Throwable failure) {
    if (blockedWriteCount.getAndIncrement() == 0 && !reserveReleaser.getAsBoolean()) {
      LOGGER.warn(
          "this node counts as failed until its disk has free space: {}", failure.getMessage());
    }
  }

  /**
   * Returns whether the calling thread's blocked write delays a vote, and has released the vote
   * reserve. Other threads do not release it, because their writes would use it up first.
   */
  boolean tryReleaseVoteReserve() {
    boolean isReleased =
        Thread.currentThread().equals(logWriterThread)
            && pendingVoteCount.get() > 0
            && voteReserveReleaser.getAsBoolean();
    if (isReleased) {
      LOGGER.warn("deleted the vote reserve, because the disk has no space for a vote");
    }
    return isReleased;
  }

  void endBlockedWrite() {
    blockedWriteCount.decrementAndGet();
  }
}
