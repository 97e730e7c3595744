package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Evaluates an update again after each conflict, while its deadline allows. Only the last conflict
 * becomes the outcome of its idempotency key. The evaluations share one {@link Reservation}.
 * Thread-safe.
 *
 * <p>The first evaluation may be speculative: its snapshot may lack acknowledged commits. That is
 * safe because the leader validates its reads, provided that no failure of it is final.
 */
public final class ConflictRetry {
  /** The time that remains, after the last evaluation, to log its conflict. */
  private static final Duration ABORT_MARGIN = Duration.ofMillis(100);

  private final Deadline deadline;
  private @Nullable Reservation reservation;
  private Duration remainingAtStart = Duration.ZERO;
  private @Nullable Duration preparationTime;
  private boolean isRetryGranted;
  private int evaluationCount;
  private boolean isSpeculative;

  private ConflictRetry(Deadline deadline) {
    this.deadline = deadline;
  }

  /**
   * Calls {@code evaluation} on this thread, and after each conflict on {@code executor}. It must
   * read a new snapshot, and pass its argument on in the {@link ReadSet} of its commit.
   */
  public static <T> CompletableFuture<T> runUpdate(
      Deadline deadline,
      Executor executor,
      Function<ConflictRetry, CompletableFuture<T>> evaluation) {
    ConflictRetry retry = new ConflictRetry(deadline);
    return retry
        .evaluateUpdate(executor, evaluation)
        .whenComplete((_, _) -> retry.releaseReservation());
  }

  private <T> CompletableFuture<T> evaluateUpdate(
      Executor executor, Function<ConflictRetry, CompletableFuture<T>> evaluation) {
    synchronized (this) {
      remainingAtStart = deadline.getRemaining();
      preparationTime = null;
      isRetryGranted = false;
      isSpeculative = false;
      evaluationCount++;
    }
    CompletableFuture<T> result;
    try {
      result = evaluation.apply(this);
    } catch (StoreException failure) {
      result = CompletableFuture.failedFuture(failure);
    }
    return result.exceptionallyCompose(failure ->
        isRetryDue(StoreException.from(failure))
            ? CompletableFuture.completedFuture(this)
                .thenComposeAsync(
                    _ -> {
                      deadline.abandonCommit();
                      return evaluateUpdate(executor, evaluation);
                    },
                    executor)
            : CompletableFuture.failedFuture(failure));
  }

  private synchronized boolean isRetryDue(StoreException failure) {
    return switch (failure.getCode()) {
      case CONFLICT -> isRetryGranted;
      // Outdated data may have caused these. After an unanswered submission, the code is TIMEOUT.
      case FORBIDDEN, LIMIT_EXCEEDED, SNAPSHOT_COLLECTED, INVALID_INPUT, INTERNAL -> isSpeculative;
      default -> false;
    };
  }

  /** Makes the current evaluation speculative, or returns false if it is not the first. */
  public synchronized boolean trySpeculate() {
    isSpeculative = evaluationCount == 1;
    return isSpeculative;
  }

  /**
   * Ends the preparation of the current evaluation's record, and returns the shared reservation.
   */
  synchronized Reservation beginCommit(GatewayContext context) {
    if (preparationTime == null) {
      preparationTime = getElapsedTime();
    }
    if (reservation == null) {
      reservation = new Reservation(context);
    }
    return reservation;
  }

  /** Returns whether the conflict of the current evaluation leads to another one. */
  synchronized boolean requestRetry() {
    isRetryGranted =
        isSpeculative
            || (!deadline.isCancelled()
                && deadline
                        .getRemaining()
                        .compareTo(getElapsedTime().multipliedBy(2).plus(ABORT_MARGIN))
                    > 0);
    return isRetryGranted;
  }

  /**
   * Returns whether a reservation would hold back commits until the next evaluation is submitted.
   */
  synchronized boolean isReservationUseful() {
    return !isSpeculative
        && requireNonNull(preparationTime)
                .compareTo(LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT)
            < 0;
  }

  /** Returns whether an earlier evaluation has reserved its reads. */
  synchronized boolean hasReservation() {
    return reservation != null && reservation.getId() != Submission.NO_RESERVATION;
  }

  /** Returns the time since the current evaluation began. */
  synchronized Duration getElapsedTime() {
    return remainingAtStart.minus(deadline.getRemaining());
  }

  private void releaseReservation() {
    Reservation held;
    synchronized (this) {
      held = reservation;
    }
    if (held != null) {
      held.releasePatterns();
    }
  }
}
