package org.nunatak.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all requests of one user hold on a node. Thread-safe. */
public final class UserMemory {
  private final String name;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile long limitBytes = Long.MAX_VALUE;

  UserMemory(String name) {
    this.name = name;
  }

  public String getName() {
    return name;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Sets the limit that an administrator has configured. */
  public void setLimitBytes(long newLimitBytes) {
    limitBytes = newLimitBytes;
  }

  /** Returns the new sum. */
  long addBytes(long byteCount) {
    return usedBytes.addAndGet(byteCount);
  }
}
