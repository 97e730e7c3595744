package org.nunatak.query.table;

import org.nunatak.runtime.MemoryPool;
import org.nunatak.runtime.StoreException;

/**
 * Accounts for the short arrays of one query's hash partitions. {@link LongStore} neither counts
 * nor spills those, but a partitioned table has hundreds. They have their own pool, because a query
 * needs them most when the pool of intermediate results is full. Thread-safe.
 */
public final class PartitionMemory implements AutoCloseable {
  /**
   * The most heap that a {@link LongStore} holds without a reservation, also once it has spilled.
   */
  public static final long STORE_BYTES = (long) LongStore.MAX_UNACCOUNTED_LENGTH * Long.BYTES;

  /** Shared by all queries of this process. */
  private static final MemoryPool POOL =
      new MemoryPool("partitions", Runtime.getRuntime().maxMemory() / 6);

  private final long optionalByteLimit;
  private long reservedByteCount;
  private boolean isClosed;

  PartitionMemory(long optionalByteLimit) {
    this.optionalByteLimit = optionalByteLimit;
  }

  /** Reserves {@code byteCount} for optional partitions, which leave half of the pool to others. */
  synchronized boolean tryReserveBytes(long byteCount) {
    if (isClosed
        || reservedByteCount + byteCount > optionalByteLimit
        || POOL.getUsedBytes() + byteCount > POOL.getLimitBytes() / 2
        || !POOL.tryReserve(byteCount)) {
      return false;
    }
    reservedByteCount += byteCount;
    return true;
  }

  /** Reserves {@code byteCount}, or fails the query. */
  public synchronized void reserveBytes(long byteCount) {
    if (isClosed) {
      return;
    }
    if (reservedByteCount + byteCount > POOL.getLimitBytes()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the aggregates of the query exceed their memory limit of %d bytes"
              .formatted(POOL.getLimitBytes()));
    }
    if (!POOL.tryReserve(byteCount)) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the aggregates of the running queries fill their limit of %d bytes"
              .formatted(POOL.getLimitBytes()));
    }
    reservedByteCount += byteCount;
  }

  public synchronized void releaseBytes(long byteCount) {
    if (!isClosed && byteCount > 0) {
      reservedByteCount -= byteCount;
      POOL.release(byteCount);
    }
  }

  @Override
  public synchronized void close() {
    releaseBytes(reservedByteCount);
    isClosed = true;
  }
}
