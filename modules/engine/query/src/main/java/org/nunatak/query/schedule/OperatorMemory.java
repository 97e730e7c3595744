package org.nunatak.query.schedule;

import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.runtime.StoreException;

/**
 * The heap of the operators of all queries on a node, with their batches. Thread-safe.
 *
 * <p>Large batches may fill 40% of it and medium ones 60%, so batches shrink before a query is
 * refused.
 */
public final class OperatorMemory {
  /** A larger batch gains little on local data. */
  private static final int MEDIUM_BATCH_ROW_COUNT = 512;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  OperatorMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The bytes of one holder. Thread-safe. Closing it releases them. */
  public final class Account implements AutoCloseable {
    private long reservedBytes;

    Account() {}

    /** Reserves the {@code byteCount} without which a plan cannot run, or fails the query. */
    void reserveBytes(long byteCount) {
      if (!tryReserveBytes(byteCount, limitBytes)) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "the operators of the running queries fill their limit of %d bytes"
                .formatted(limitBytes));
      }
    }

    /** Reserves the {@code byteCount} by which a batch grows to {@code rowCount}, if it fits. */
    public boolean tryGrowBatch(int rowCount, long byteCount) {
      return tryReserveBytes(
          byteCount, rowCount > MEDIUM_BATCH_ROW_COUNT ? limitBytes / 5 * 2 : limitBytes / 5 * 3);
    }

    private synchronized boolean tryReserveBytes(long byteCount, long maxUsedBytes) {
      long maxPreviousBytes = maxUsedBytes - byteCount;
      if (usedBytes.getAndUpdate(used -> used > maxPreviousBytes ? used : used + byteCount)
          > maxPreviousBytes) {
        return false;
      }
      reservedBytes += byteCount;
      return true;
    }

    @Override
    public synchronized void close() {
      if (reservedBytes != 0) {
        usedBytes.addAndGet(-reservedBytes);
        reservedBytes = 0;
      }
    }
  }
}
