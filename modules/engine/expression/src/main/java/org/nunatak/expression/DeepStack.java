package org.nunatak.expression;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.nunatak.runtime.StoreException;

/** Runs library code whose recursion depth grows with the length of its input. */
public final class DeepStack {
  static final long STACK_BYTES = 64 << 20;

  private DeepStack() {}

  /**
   * Runs {@code task} on a new thread with a large stack and waits for it. The caller must have
   * reserved memory in proportion to the depth; see {@link MatcherStacks} otherwise.
   *
   * @throws StoreException {@code LIMIT_EXCEEDED} with {@code overflowMessage} if that overflows
   *     too
   */
  public static <T> T runTask(Supplier<T> task, String overflowMessage) {
    return runTask(task, STACK_BYTES, overflowMessage);
  }

  static <T> T runTask(Supplier<T> task, long stackBytes, String overflowMessage) {
    Executor newThread =
        action ->
            Thread.ofPlatform().name("deep-stack").daemon().stackSize(stackBytes).start(action);
    try {
      return CompletableFuture.supplyAsync(task, newThread).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof StackOverflowError
          ? new StoreException(StoreException.Code.LIMIT_EXCEEDED, overflowMessage)
          : StoreException.from(failure);
    }
  }
}
