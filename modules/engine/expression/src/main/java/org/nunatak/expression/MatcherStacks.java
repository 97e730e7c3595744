package org.nunatak.expression;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * The large stacks for matches of regular expressions, with one limit for the process. The depth of
 * a match follows from the stored text, so no reservation of its request covers it.
 */
final class MatcherStacks {
  private static final int SMALL_STACK_MIB = 8;

  /** The stacks are outside the heap, in the part of the process that belongs to the JVM. */
  static final int TOTAL_LIMIT_MIB =
      (int) Math.max(DeepStack.STACK_BYTES >> 20, SizeLimit.MATCHER_STACKS.getValue() >> 20);

  private static final Semaphore FREE_MIB = new Semaphore(TOTAL_LIMIT_MIB, true);

  private MatcherStacks() {}

  /** Like {@link DeepStack#runTask}, once there is room. {@code match} must be repeatable. */
  static <T> T runMatch(Supplier<T> match, String overflowMessage, Deadline deadline) {
    try {
      return runOnStack(match, SMALL_STACK_MIB, overflowMessage, deadline);
    } catch (StoreException failure) {
      if (!overflowMessage.equals(failure.getMessage())) {
        throw failure;
      }
      return runOnStack(match, (int) (DeepStack.STACK_BYTES >> 20), overflowMessage, deadline);
    }
  }

  private static <T> T runOnStack(
      Supplier<T> match, int stackMib, String overflowMessage, Deadline deadline) {
    deadline.acquirePermits(FREE_MIB, stackMib);
    try {
      return DeepStack.runTask(match, (long) stackMib << 20, overflowMessage);
    } finally {
      FREE_MIB.release(stackMib);
    }
  }
}
