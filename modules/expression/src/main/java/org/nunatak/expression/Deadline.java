package org.nunatak.expression;

import java.time.Duration;
import org.nunatak.runtime.StoreException;

/** The time limit and cancellation flag of one request. Thread-safe. */
public final class Deadline {
  private final Duration timeout;
  private final long endNanos;
  private volatile boolean cancelled;

  /** Starts a deadline that passes after {@code timeout}. */
  public Deadline(Duration timeout) {
    this.timeout = timeout;
    this.endNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Makes every later {@link #checkActive} fail. */
  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Returns the time until the deadline, or zero if it has passed. */
  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
  }

  /** Throws a {@code CANCELLED} or {@code TIMEOUT} exception if the request must stop. */
  public void checkActive() {
    if (cancelled) {
      throw new StoreException(StoreException.Code.CANCELLED, "the request was cancelled");
    }
    if (System.nanoTime() - endNanos >= 0) {
      throw new StoreException(
          StoreException.Code.TIMEOUT,
          "the request exceeded its timeout of %d ms".formatted(timeout.toMillis()));
    }
  }
}
