package org.nunatak.gateway;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.Futures;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** The policy by which the idempotent steps of a load are repeated across failovers. */
public final class LoadRetries {
  /** Counts from the first failure. */
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  public static final Duration DELAY = Duration.ofMillis(200);

  private LoadRetries() {}

  /** Returns whether another attempt, on this node or another, may succeed. */
  public static boolean isTransient(StoreException failure) {
    return RoutedRead.isRetryable(failure);
  }

  static <T> CompletableFuture<T> retryStep(EventLoop loop, Supplier<CompletableFuture<T>> step) {
    return retryStep(loop, TIMEOUT, step);
  }

  /** Fails with the last failure, which {@code step} may also throw. */
  static <T> CompletableFuture<T> retryStep(
      EventLoop loop, Duration timeout, Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(step)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(
            error -> repeatStep(loop, loop.getNanoTime() + timeout.toNanos(), step, error));
  }

  private static <T> CompletableFuture<T> repeatStep(
      EventLoop loop, long deadlineNanos, Supplier<CompletableFuture<T>> step, Throwable error) {
    if (!isTransient(StoreException.from(error)) || loop.getNanoTime() - deadlineNanos >= 0) {
      return CompletableFuture.failedFuture(error);
    }
    return Futures.delay(loop, DELAY)
        .thenCompose(_ -> step.get())
        .exceptionallyCompose(nextError -> repeatStep(loop, deadlineNanos, step, nextError));
  }
}
