package org.nunatak.cli;

/** An expected failure of a command, which is reported as its message without a stack trace. */
final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int httpStatus;
  private final boolean isOutcomeUnknown;

  CommandException(String message) {
    this(message, 0, false);
  }

  CommandException(String message, int httpStatus, boolean isOutcomeUnknown) {
    super(message);
    this.isOutcomeUnknown = isOutcomeUnknown;
    this.httpStatus = httpStatus;
  }

  /** Returns the status with which a node refused the request, or 0 if none answered. */
  int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the request may have been applied in spite of the error status. */
  boolean isOutcomeUnknown() {
    return isOutcomeUnknown;
  }
}
