package org.nunatak.expression;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.nunatak.runtime.StoreException;

/** Runs library code whose recursion depth grows with the length of its input. */
public final class DeepStack {
  private static final long STACK_BYTES = 64 << 20;

  private DeepStack() {}

  /**
   * Runs {@code task} on a new thread with a large stack and waits for it.
   *
   * @throws StoreException {@code LIMIT_EXCEEDED} with {@code overflowMessage} if that overflows
   *     too
   */
  public static <T> T runTask(Supplier<T> task, String overflowMessage) {
    Executor newThread =
        action ->
            Thread.ofPlatform().name("deep-stack").daemon().stackSize(STACK_BYTES).start(action);
    try {
      return CompletableFuture.supplyAsync(task, newThread).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof StackOverflowError
          ? new StoreException(StoreException.Code.LIMIT_EXCEEDED, overflowMessage)
          : StoreException.from(failure);
    }
  }
}
