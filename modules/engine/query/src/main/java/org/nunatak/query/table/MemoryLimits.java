package org.nunatak.query.table;

import java.nio.file.Path;
import org.nunatak.runtime.MemoryPool;

/**
 * The limits on the intermediate results of queries.
 *
 * @param pool the heap that all queries of the node share
 * @param heapByteLimit the heap that one query may hold
 * @param spillByteLimit the disk space that one query may hold
 */
public record MemoryLimits(
    MemoryPool pool, long heapByteLimit, long spillByteLimit, Path spillDirectory) {
  private static final long DEFAULT_SPILL_BYTE_LIMIT = 16L << 30;

  /** Returns limits under which a query holds at most half of {@code pool}. */
  public static MemoryLimits forPool(MemoryPool pool, Path spillDirectory) {
    return new MemoryLimits(
        pool, pool.getLimitBytes() / 2, DEFAULT_SPILL_BYTE_LIMIT, spillDirectory);
  }
}
