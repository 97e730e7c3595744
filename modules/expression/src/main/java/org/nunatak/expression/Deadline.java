package org.nunatak.expression;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/** The time limit and cancellation flag of one request. Thread-safe. */
public final class Deadline {
  private final Duration timeout;
  private final long endNanos;
  private final @Nullable Deadline parent;
  private volatile boolean cancelled;

  /** Starts a deadline that passes after {@code timeout}. */
  public Deadline(Duration timeout) {
    this(timeout, System.nanoTime() + timeout.toNanos(), null);
  }

  private Deadline(Duration timeout, long endNanos, @Nullable Deadline parent) {
    this.timeout = timeout;
    this.endNanos = endNanos;
    this.parent = parent;
  }

  /** Returns a deadline that ends with this one, and that can also be cancelled by itself. */
  public Deadline createChild() {
    return new Deadline(timeout, endNanos, this);
  }

  /** Makes every later {@link #checkActive} fail. */
  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled || (parent != null && parent.isCancelled());
  }

  /** Returns the time until the deadline, or zero if it has passed. */
  public Duration getRemaining() {
    return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
  }

  /** Throws a {@code CANCELLED} or {@code TIMEOUT} exception if the request must stop. */
  public void checkActive() {
    if (isCancelled()) {
      throw new StoreException(StoreException.Code.CANCELLED, "the request was cancelled");
    }
    if (System.nanoTime() - endNanos >= 0) {
      throw new StoreException(
          StoreException.Code.TIMEOUT,
          "the request exceeded its timeout of %d ms".formatted(timeout.toMillis()));
    }
  }
}
