package org.nunatak.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An expected failure of a command, which is reported as its message without a stack trace. */
final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int httpStatus;
  private final boolean isOutcomeUnknown;
  private final @Nullable Duration retryDelay;
  private final boolean isOverload;

  CommandException(String message) {
    this(message, 0, false);
  }

  CommandException(String message, int httpStatus, boolean isOutcomeUnknown) {
    this(message, httpStatus, isOutcomeUnknown, null, false);
  }

  CommandException(
      String message,
      int httpStatus,
      boolean isOutcomeUnknown,
      @Nullable Duration retryDelay,
      boolean isOverload) {
    super(message);
    this.isOverload = isOverload;
    this.retryDelay = retryDelay;
    this.isOutcomeUnknown = isOutcomeUnknown;
    this.httpStatus = httpStatus;
  }

  /** Returns the status with which a node refused the request, or 0 if none answered. */
  int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the {@code Retry-After} of a 503. */
  @Nullable Duration getRetryDelay() {
    return retryDelay;
  }

  /** Returns whether an overloaded node has refused the request before it began to handle it. */
  boolean isOverload() {
    return isOverload;
  }

  /** Returns whether the request may have been applied in spite of the error status. */
  boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }
}
