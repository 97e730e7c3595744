package org.nunatak.load.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.Futures;
import org.nunatak.runtime.StoreException;

/** Repeats idempotent cluster operations across failovers. */
public final class Retries {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private Retries() {}

  /** Returns whether another attempt, on this node or another, may succeed. */
  public static boolean isTransient(StoreException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE, TIMEOUT, WRONG_NODE -> true;
      default -> false;
    };
  }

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
        if (!isTransient(failure)) {
          throw failure;
        }
        if (reportedFailure == null) {
          deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        }
        if (reportedFailure == null || reportedFailure.getCode() != StoreException.Code.TIMEOUT) {
          reportedFailure = failure;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw reportedFailure;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  public static <T> T awaitWithRetries(Supplier<CompletableFuture<T>> operation) {
    return retry(() -> Futures.await(operation.get()));
  }
}
