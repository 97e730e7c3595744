package org.nunatak.query.table;

import java.nio.file.Path;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * The limits on the intermediate results of queries.
 *
 * @param heapByteLimit the heap that one query may hold
 * @param spillByteLimit the disk space that one query may hold
 */
public record MemoryLimits(long heapByteLimit, long spillByteLimit, Path spillDirectory) {
  private static final long DEFAULT_SPILL_BYTE_LIMIT = 16L << 30;

  /** Returns limits under which a query holds at most a tenth of the heap. */
  public static MemoryLimits forNode(NodeMemory memory, Path spillDirectory) {
    return new MemoryLimits(memory.getHeapBytes() / 10, DEFAULT_SPILL_BYTE_LIMIT, spillDirectory);
  }
}
