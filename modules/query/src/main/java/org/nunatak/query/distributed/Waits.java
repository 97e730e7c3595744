package org.nunatak.query.distributed;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.nunatak.runtime.StoreException;

/** Waits that a deadline, a cancellation or a failed node can end. */
final class Waits {
  private static final long CHECK_INTERVAL_MILLIS = 10;

  private Waits() {}

  /** Returns the next element of {@code queue}, unless {@code activityCheck} throws first. */
  static <T> T takeElement(BlockingQueue<T> queue, Runnable activityCheck) {
    try {
      while (true) {
        activityCheck.run();
        T element = queue.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (element != null) {
          return element;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the request was interrupted");
    }
  }
}
