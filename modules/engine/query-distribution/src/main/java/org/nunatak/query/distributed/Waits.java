package org.nunatak.query.distributed;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/** Waits that a deadline, a cancellation or a failed node can end. */
final class Waits {
  private static final long CHECK_INTERVAL_MILLIS = 4;

  private Waits() {}

  /** Returns the next element of {@code queue}, or null after a few milliseconds. */
  static <T> @Nullable T pollElement(BlockingQueue<T> queue) {
    try {
      return queue.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the request was interrupted");
    }
  }
}
