package org.nunatak.expression;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.StackMemory;

/** Runs library code whose recursion depth grows with the length of its input. */
public final class DeepStack {
  private static final long STACK_BYTES = 64 << 20;
  private static final long SMALL_STACK_BYTES = 8 << 20;

  private DeepStack() {}

  /**
   * Runs {@code task} on a new thread with a large stack and waits for it. The caller must have
   * reserved memory in proportion to the depth; see {@link #runRepeatableTask} otherwise.
   *
   * @throws StoreException {@code LIMIT_EXCEEDED} with {@code overflowMessage} if that overflows
   *     too
   */
  public static <T> T runTask(Supplier<T> task, String overflowMessage) {
    return runTask(task, STACK_BYTES, overflowMessage);
  }

  /**
   * Like {@link #runTask}, for a depth that no reservation of the request covers. It reserves a
   * small stack, and repeats {@code task} on the largest one if that overflows.
   */
  static <T> T runRepeatableTask(Supplier<T> task, String overflowMessage, Deadline deadline) {
    StackMemory stacks = deadline.getMemory().getNode().getStacks();
    long maxStackBytes = stacks.getMaxStackBytes();
    if (maxStackBytes >= 2 * SMALL_STACK_BYTES) {
      try (var _ = stacks.reserveStack(SMALL_STACK_BYTES, deadline)) {
        return runTask(task, SMALL_STACK_BYTES, overflowMessage);
      } catch (StoreException failure) {
        if (!overflowMessage.equals(failure.getMessage())) {
          throw failure;
        }
      }
    }
    try (var _ = stacks.reserveStack(maxStackBytes, deadline)) {
      return runTask(task, maxStackBytes, overflowMessage);
    }
  }

  private static <T> T runTask(Supplier<T> task, long stackBytes, String overflowMessage) {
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
