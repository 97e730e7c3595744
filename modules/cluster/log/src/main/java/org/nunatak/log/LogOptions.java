package org.nunatak.log;

import org.nunatak.runtime.memory.SizeLimit;

/**
 * The size limits of a log.
 *
 * @param segmentBytes the size at which a segment file ends
 * @param cacheBytes how much of the durable, committed tail stays in memory
 * @param batchBytes the size of one message or stored record, unless a single entry is larger
 */
public record LogOptions(int segmentBytes, int cacheBytes, int batchBytes) {
  public static final LogOptions DEFAULT =
      new LogOptions(32 << 20, SizeLimit.LOG_TAIL.getValue(), 1 << 20);
}
