package org.nunatak.readcopy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Admits fetched data and compactions to the disk. Plans rest on sizes that may be out of date, and
 * know nothing of loads, so they alone do not bound the copies. Confined to the copy loop, apart
 * from {@link #hasDiskSpace}.
 */
final class CopyBudget {
  /** Flushes of commits cannot wait, so they keep this part of the space beyond the data. */
  private static final int FLUSH_SHARE_DIVISOR = 4;

  private final LongSupplier storedBytes;

  /** Includes replaced files that are not deleted yet, and the dropped rows of other files. */
  private final LongSupplier fileBytes;

  private long limitBytes;
  private volatile long fileLimitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  CopyBudget(LongSupplier storedBytes, LongSupplier fileBytes) {
    this.fileBytes = fileBytes;
    this.storedBytes = storedBytes;
  }

  /** Limits the data to {@code dataBytes}, and its files to the larger {@code diskBytes}. */
  void setLimits(long dataBytes, long diskBytes) {
    limitBytes = dataBytes;
    fileLimitBytes = diskBytes - (diskBytes - dataBytes) / FLUSH_SHARE_DIVISOR;
  }

  /** Returns whether an output of {@code byteCount} bytes fits beside the current files. */
  boolean hasDiskSpace(long byteCount) {
    return fileBytes.getAsLong() + reservedBytes.get() + byteCount <= fileLimitBytes;
  }

  /** Reserves room for data until it is released, by when it counts as stored or is deleted. */
  boolean tryReserve(long byteCount) {
    if (getUsedBytes() + byteCount > limitBytes || !hasDiskSpace(byteCount)) {
      return false;
    }
    reservedBytes.addAndGet(byteCount);
    return true;
  }

  void release(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  long getUsedBytes() {
    return storedBytes.getAsLong() + reservedBytes.get();
  }
}
