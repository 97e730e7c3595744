package org.nunatak.server.http;

import java.time.Duration;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.RequestPool.Tier;

/** The bytes that one request holds in a {@link RequestPool}. Thread-safe. */
final class Reservation {
  static final String REFUSAL_MESSAGE =
      "other requests hold the node's memory for requests; see the memory setting";

  /** Bounds all waits of one request together, since a body may grow in many steps. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(1);

  private final RequestPool pool;
  private long reservedBytes;
  private long remainingWaitNanos = WAIT_TIMEOUT.toNanos();

  Reservation(RequestPool pool) {
    this.pool = pool;
  }

  /** Adds {@code byteCount} if {@code tier} has room for it. Never blocks. */
  synchronized boolean tryGrow(long byteCount, Tier tier) {
    if (byteCount > 0 && !pool.tryReserve(byteCount, tier)) {
      return false;
    }
    setReservedBytes(reservedBytes + byteCount);
    return true;
  }

  /** Adds {@code byteCount}, which only makes the request faster, if the pool has much room. */
  boolean tryGrowOptionally(long byteCount) {
    return pool.hasLowUtilization() && tryGrow(byteCount, Tier.LARGE);
  }

  /** Adds {@code byteCount}, or throws {@code UNAVAILABLE}. May block for a second. */
  synchronized void grow(long byteCount) {
    long addedBytes = Math.min(byteCount, pool.getRequestLimitBytes() - reservedBytes);
    if (addedBytes <= 0) {
      return;
    }
    Tier tier = Tier.forSize(reservedBytes + addedBytes);
    if (!pool.tryExtend(addedBytes, tier, reservedBytes) && !waitForMemory(addedBytes, tier)) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, REFUSAL_MESSAGE);
    }
    setReservedBytes(reservedBytes + addedBytes);
  }

  private boolean waitForMemory(long byteCount, Tier tier) {
    long endNanos = System.nanoTime() + remainingWaitNanos;
    boolean isReserved = pool.awaitReservation(byteCount, tier, reservedBytes, endNanos);
    remainingWaitNanos = endNanos - System.nanoTime();
    return isReserved;
  }

  /** Releases all but {@code byteCount}. */
  synchronized void shrinkTo(long byteCount) {
    if (reservedBytes > byteCount) {
      pool.release(reservedBytes - byteCount);
      setReservedBytes(byteCount);
    }
  }

  private void setReservedBytes(long byteCount) {
    pool.recordResize(reservedBytes, byteCount);
    reservedBytes = byteCount;
  }
}
