package org.nunatak.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous operations one at a time, in submission order. Thread-safe. */
public final class FutureSequence {
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  /** Starts {@code operation} on the thread that completes the previous one, or on this one. */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    // One chain of dependents completes in a loop, so a run of immediate failures needs no stack.
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<T> result;
    synchronized (this) {
      CompletableFuture<?> previous = last;
      result =
          start.thenCompose(_ -> previous.handle((_, _) -> true)).thenCompose(_ -> operation.get());
      last = result;
    }
    start.complete(null);
    return result;
  }
}
