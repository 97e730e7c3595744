package org.nunatak.log;

import org.nunatak.runtime.MemoryBudget;

/**
 * The size limits of a log.
 *
 * @param segmentBytes the size at which a segment file ends
 * @param cacheBytes how much of the durable, committed tail stays in memory
 * @param batchBytes the size of one message or stored record, unless a single entry is larger
 */
public record LogOptions(int segmentBytes, int cacheBytes, int batchBytes) {
  public static final LogOptions DEFAULT =
      new LogOptions(32 << 20, MemoryBudget.divideHeap(30, 16 << 20), 1 << 20);
}
