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
    MemoryPool pool, long heapByteLimit, long spillByteLimit, Path spillDirectory) {}
