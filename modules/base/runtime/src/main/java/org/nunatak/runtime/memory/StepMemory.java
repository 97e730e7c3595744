package org.nunatak.runtime.memory;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Limits the parallelism of one request's {@link HeapReservation}s, so that a request that fits on
 * one thread also fits on many. Together they hold a small part of the request's limit, and one
 * thread at a time may exceed that. That thread never waits for the others, so threads that hold
 * some bytes and need more cannot deadlock. Thread-safe.
 */
final class StepMemory {
  private static final int PARALLEL_LIMIT_DIVISOR = 8;
  private static final long DEADLINE_CHECK_INTERVAL_MILLIS = 20;

  private final long parallelLimitBytes;

  private long parallelBytes;
  private @Nullable Thread exclusiveThread;
  private long exclusiveBytes;

  StepMemory(long requestLimitBytes) {
    parallelLimitBytes = requestLimitBytes / PARALLEL_LIMIT_DIVISOR;
  }

  /** Waits until {@code owner} may add {@code byteCount}, and returns whether it is exclusive. */
  synchronized boolean acquireBytes(Thread owner, long byteCount, Deadline deadline) {
    while (parallelBytes + byteCount > parallelLimitBytes) {
      if (exclusiveThread == null || exclusiveThread.equals(owner)) {
        exclusiveThread = owner;
        exclusiveBytes += byteCount;
        return true;
      }
      deadline.checkActive();
      try {
        wait(DEADLINE_CHECK_INTERVAL_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new StoreException(StoreException.Code.CANCELLED, "the request was interrupted");
      }
    }
    parallelBytes += byteCount;
    return false;
  }

  /**
   * Takes {@code byteCount} from a reservation that has {@code heldExclusiveBytes}, and returns how
   * many of those remain exclusive.
   */
  synchronized long releaseBytes(long byteCount, long heldExclusiveBytes) {
    long keptBytes = Math.max(0, heldExclusiveBytes - byteCount);
    parallelBytes -= Math.max(0, byteCount - heldExclusiveBytes);
    if (parallelBytes + keptBytes <= parallelLimitBytes) {
      parallelBytes += keptBytes;
      keptBytes = 0;
    }
    exclusiveBytes -= heldExclusiveBytes - keptBytes;
    if (exclusiveBytes == 0) {
      exclusiveThread = null;
    }
    notifyAll();
    return keptBytes;
  }
}
