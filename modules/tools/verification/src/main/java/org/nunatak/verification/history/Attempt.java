package org.nunatak.verification.history;

/**
 * One HTTP request and its response. Times are values of {@link System#nanoTime}.
 *
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 * @param timestamp the Nunatak-Snapshot header, or {@link #NO_TIMESTAMP}
 * @param message the start of the body of an unsuccessful response, or the I/O error
 */
public record Attempt(
    int node, long startNanos, long endNanos, int status, long timestamp, String message) {
  public static final int NO_RESPONSE = 0;
  public static final long NO_TIMESTAMP = -1;

  public boolean isSuccessful() {
    return status / 100 == 2;
  }

  boolean isAborted() {
    return status == 409;
  }

  /**
   * Returns whether this response states the outcome of a write, as opposed to inviting a retry.
   */
  public boolean isFinal() {
    return isSuccessful() || status / 100 == 4;
  }

  /** Returns whether the interface guarantees that this request changed nothing. */
  boolean isRejected() {
    return status / 100 == 4 || status == 503;
  }
}
