package org.nunatak.readcopy;

import java.util.function.LongSupplier;

/**
 * Admits fetched data to the disk. Plans rest on sizes that may be out of date, and know nothing of
 * loads, so they alone do not bound the copies. Confined to the copy loop.
 */
final class CopyBudget {
  private final LongSupplier storedBytes;
  private long limitBytes;
  private long reservedBytes;
  private boolean isExceeded;

  CopyBudget(LongSupplier storedBytes) {
    this.storedBytes = storedBytes;
  }

  void setLimit(long byteCount) {
    limitBytes = byteCount;
  }

  /** Reserves room for data until it is released, by when it counts as stored or is deleted. */
  boolean tryReserve(long byteCount) {
    if (getUsedBytes() + byteCount > limitBytes) {
      isExceeded = true;
      return false;
    }
    reservedBytes += byteCount;
    return true;
  }

  void release(long byteCount) {
    reservedBytes -= byteCount;
  }

  long getUsedBytes() {
    return storedBytes.getAsLong() + reservedBytes;
  }

  /** Returns whether a reservation has failed since the last call. */
  boolean pollExceeded() {
    boolean wasExceeded = isExceeded;
    isExceeded = false;
    return wasExceeded;
  }
}
