package org.nunatak.runtime.memory;

/** Evicts the content of a cache when requests need its memory. */
@FunctionalInterface
public interface MemoryReclaimer {
  /**
   * Releases at least {@code byteCount} from the cache's account, or everything. Any thread calls
   * this from within a reservation, so a cache must not reserve for a request under its own locks.
   */
  void reclaimBytes(long byteCount);

  /** Returns whether the memory holds no data, in which case it is reclaimed first. */
  default boolean isIdleMemory() {
    return false;
  }
}
