package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

/** Accounts for the bytes in use within one limit. Thread-safe. */
public final class MemoryPool {
  private final String name;
  private final long limitBytes;
  private long usedBytes;

  public MemoryPool(String name, long limitBytes) {
    this.name = name;
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Reserves {@code byteCount} if it fits now. The caller later passes it to {@link #release}. */
  public synchronized boolean tryReserve(long byteCount) {
    checkArgument(byteCount >= 0, "byteCount %s is negative", byteCount);
    if (byteCount > limitBytes - usedBytes) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  /** Returns {@code byteCount} to the pool. */
  public synchronized void release(long byteCount) {
    checkState(
        byteCount <= usedBytes, "released %s of %s used bytes of %s", byteCount, usedBytes, name);
    usedBytes -= byteCount;
  }
}
