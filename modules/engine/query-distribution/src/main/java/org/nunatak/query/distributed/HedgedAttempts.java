package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Repeats an attempt that has failed, and hedges one that is stalled. Silence does not tell a
 * failed node from one that collects garbage, so the stalled attempt keeps its work. If it resumes,
 * its hedges are cancelled. See journal/stalled-stages.md.
 */
final class HedgedAttempts {
  /** Bounds the attempts that are open at once. */
  static final int MAX_OPEN_ATTEMPT_COUNT = 3;

  /** One try at computing a result of type {@code R}. */
  interface Attempt<R> extends AutoCloseable {
    /**
     * Returns the result, or null if there is none yet, or throws the attempt's failure.
     *
     * @param mayWait whether the call may block for a few milliseconds
     */
    @Nullable R advanceAttempt(boolean mayWait);

    /** Returns whether the attempt is waiting for a silent node. */
    boolean isStalled();

    @Override
    void close();
  }

  private HedgedAttempts() {}

  /**
   * Returns the first result, and closes all attempts.
   *
   * @param attemptFactory throws a {@link StoreException} if too few nodes answer
   * @param failureHandler is called before a failed attempt is closed, and returns whether further
   *     attempts may start
   * @param timeoutListener is called with the oldest open attempt if the deadline passes
   */
  static <R, A extends Attempt<R>> R runAttempts(
      Deadline deadline,
      Supplier<A> attemptFactory,
      BiPredicate<A, StoreException> failureHandler,
      Consumer<A> timeoutListener) {
    // Oldest first. All but the last are stalled.
    List<A> attempts = new ArrayList<>(List.of(attemptFactory.get()));
    boolean mayStart = true;
    try {
      for (int index = 0; ; index = index + 1 < attempts.size() ? index + 1 : 0) {
        deadline.checkActive();
        A attempt = attempts.get(index);
        boolean isLast = index == attempts.size() - 1;
        try {
          R result = attempt.advanceAttempt(isLast);
          if (result != null) {
            return result;
          }
        } catch (StoreException failure) {
          deadline.checkActive();
          mayStart &= failureHandler.test(attempt, failure);
          attempts.remove(index).close();
          if (attempts.isEmpty()) {
            if (!mayStart) {
              throw failure;
            }
            attempts.add(attemptFactory.get());
          }
          continue;
        }
        if (!attempt.isStalled()) {
          closeAttempts(attempts.subList(index + 1, attempts.size()));
        } else if (isLast && mayStart && attempts.size() < MAX_OPEN_ATTEMPT_COUNT) {
          tryStartHedge(attemptFactory).ifPresent(attempts::add);
        }
      }
    } catch (StoreException failure) {
      if (deadline.hasPassed() && !attempts.isEmpty()) {
        timeoutListener.accept(attempts.getFirst());
      }
      throw failure;
    } finally {
      closeAttempts(attempts);
    }
  }

  /** Without nodes for a hedge, the stalled attempt continues until it resumes or fails. */
  private static <A> Optional<A> tryStartHedge(Supplier<A> attemptFactory) {
    try {
      return Optional.of(attemptFactory.get());
    } catch (StoreException _) {
      return Optional.empty();
    }
  }

  private static void closeAttempts(List<? extends Attempt<?>> attempts) {
    attempts.forEach(Attempt::close);
    attempts.clear();
  }
}
