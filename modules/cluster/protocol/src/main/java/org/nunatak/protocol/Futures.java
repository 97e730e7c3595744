package org.nunatak.protocol;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Combinators for futures whose timers must come from an {@link EventLoop}. */
public final class Futures {
  private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(50);

  private Futures() {}

  /** Blocks for the value of {@code future}, or throws its {@link StoreException}. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw StoreException.from(failure);
    }
  }

  /** Like the other form, but stops waiting when {@code deadline} passes or is cancelled. */
  public static <T> T await(CompletableFuture<T> future, Deadline deadline) {
    if (future.isDone()) {
      return await(future);
    }
    CountDownLatch completion = new CountDownLatch(1);
    future.whenComplete((_, _) -> completion.countDown());
    while (!Uninterruptibles.awaitUninterruptibly(completion, CANCELLATION_POLL_INTERVAL)) {
      deadline.checkActive();
    }
    return await(future);
  }

  /** Completes {@code target} as {@code source} completes. */
  public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete((value, failure) -> {
      if (failure == null) {
        target.complete(value);
      } else {
        target.completeExceptionally(StoreException.from(failure));
      }
    });
  }

  /** Returns the results in order, or a failure once all of {@code futures} have completed. */
  public static <T> CompletableFuture<List<T>> collect(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes normally when {@code future} completes or {@code timeout} passes. */
  public static CompletableFuture<Void> waitAtMost(
      EventLoop loop, CompletableFuture<?> future, Duration timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    if (future.isDone()) {
      result.complete(null);
      return result;
    }
    Cancellable timer = loop.schedule(timeout, () -> result.complete(null));
    future.whenComplete((_, _) -> {
      timer.cancel();
      result.complete(null);
    });
    return result;
  }

  public static CompletableFuture<Void> delay(EventLoop loop, Duration duration) {
    return waitAtMost(loop, new CompletableFuture<>(), duration);
  }

  /**
   * Runs {@code callback} on {@code loop} with the value or the failure of {@code future}. Unlike a
   * dependent stage, it does not swallow an exception of the callback, which halts the node.
   */
  public static <T> void onCompletion(
      CompletableFuture<T> future,
      EventLoop loop,
      Consumer<T> callback,
      Consumer<Throwable> failureCallback) {
    future.whenComplete((value, failure) ->
        loop.execute(() -> {
          if (failure == null) {
            callback.accept(value);
          } else {
            failureCallback.accept(failure);
          }
        }));
  }
}
