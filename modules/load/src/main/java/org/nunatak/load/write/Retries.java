package org.nunatak.load.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.Futures;
import org.nunatak.gateway.LoadRetries;
import org.nunatak.runtime.StoreException;

/** Repeats idempotent cluster operations across failovers, on the calling thread. */
public final class Retries {

  private Retries() {}

  /**
   * Repeats {@code operation} for a minute after its first transient failure. If an attempt timed
   * out, so does the result, since that attempt may have taken effect.
   */
  public static <T> T retry(Supplier<T> operation) {
    long deadlineNanos = 0;
    StoreException reportedFailure = null;
    while (true) {
      try {
        return operation.get();
      } catch (StoreException failure) {
        if (!LoadRetries.isTransient(failure)) {
          throw failure;
        }
        if (reportedFailure == null) {
          deadlineNanos = System.nanoTime() + LoadRetries.TIMEOUT.toNanos();
        }
        if (reportedFailure == null || reportedFailure.getCode() != StoreException.Code.TIMEOUT) {
          reportedFailure = failure;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw reportedFailure;
        }
        Uninterruptibles.sleepUninterruptibly(LoadRetries.DELAY);
      }
    }
  }

  public static <T> T awaitWithRetries(Supplier<CompletableFuture<T>> operation) {
    return retry(() -> Futures.await(operation.get()));
  }
}
