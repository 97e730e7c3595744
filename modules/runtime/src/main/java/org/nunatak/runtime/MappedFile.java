package org.nunatak.runtime;

import java.lang.foreign.MemorySegment;

/** A memory-mapped file. Closing it unmaps the memory, so that a deleted file frees its space. */
public interface MappedFile extends AutoCloseable {
  MemorySegment getMemory();

  @Override
  void close();
}
