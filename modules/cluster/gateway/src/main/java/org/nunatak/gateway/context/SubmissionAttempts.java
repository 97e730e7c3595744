package org.nunatak.gateway.context;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * What all submissions of one transaction share. The leader may order an unanswered attempt at any
 * later time, whatever it has answered to others since. Thread-safe.
 */
public final class SubmissionAttempts {
  private final Deadline deadline;
  private final @Nullable LongSupplier keyPosition;

  /** The attempts that are in flight or whose outcome is unknown. */
  private int uncertainCount;

  private long firstPosition;

  /**
   * Creates the state before the first attempt.
   *
   * @param keyPosition supplies the first attempt's position, if other requests may have the same
   *     ID
   */
  public SubmissionAttempts(Deadline deadline, @Nullable LongSupplier keyPosition) {
    this.deadline = deadline;
    this.keyPosition = keyPosition;
  }

  public Deadline getDeadline() {
    return deadline;
  }

  /** Returns {@code failure}, or an unknown outcome if it would wrongly say "not applied". */
  public StoreException interpretFailure(StoreException failure) {
    boolean excludesAllAttempts =
        switch (failure.getCode()) {
          case CONFLICT, KEY_REUSED, SHAPE_VIOLATION -> true;
          default -> false;
        };
    return excludesAllAttempts
            || getUncertainCount() == 0
            || failure.getCode() == StoreException.Code.TIMEOUT
        ? failure
        : createUnknownOutcomeException(String.valueOf(failure.getMessage()));
  }

  public static StoreException createUnknownOutcomeException(String reason) {
    return new StoreException(
        StoreException.Code.TIMEOUT, "the outcome of the request is unknown: " + reason);
  }

  /** Counts an attempt that follows {@code committedPosition}. */
  synchronized void beginAttempt(long committedPosition) {
    if (uncertainCount++ == 0) {
      firstPosition = committedPosition;
    }
  }

  /** Records that one attempt was certainly not ordered. */
  synchronized void recordRefusal() {
    uncertainCount--;
  }

  /** Returns the number of attempts that the leader may have ordered, or may still order. */
  public synchronized int getUncertainCount() {
    return uncertainCount;
  }

  /** Returns a position that precedes every attempt that may have been ordered. */
  long getFirstPosition() {
    if (keyPosition != null) {
      return keyPosition.getAsLong();
    }
    synchronized (this) {
      return firstPosition;
    }
  }
}
