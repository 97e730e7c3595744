package org.nunatak.runtime;

import java.lang.foreign.MemorySegment;

/**
 * A memory-mapped file. Closing it unmaps the memory, so that a deleted file frees its space. The
 * advice methods affect only speed.
 */
public interface MappedFile extends AutoCloseable {
  /** Returns a view of {@code memory}, which closing does not release. */
  static MappedFile wrap(MemorySegment memory) {
    return new MappedFile() {
      @Override
      public MemorySegment getMemory() {
        return memory;
      }

      @Override
      public void close() {}
    };
  }

  MemorySegment getMemory();

  /** Returns whether the process has recently waited for the disk, so that prefetching pays. */
  default boolean isCacheCold() {
    return false;
  }

  /** Starts to read the bytes that are not in the page cache. The range is clipped to the file. */
  default void prefetch(long offset, long byteCount) {}

  @Override
  void close();
}
