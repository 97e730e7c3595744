package org.nunatak.cli;

/** An expected failure of a command, which is reported as its message without a stack trace. */
final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int httpStatus;

  CommandException(String message) {
    this(message, 0);
  }

  CommandException(String message, int httpStatus) {
    super(message);
    this.httpStatus = httpStatus;
  }

  /** Returns the status with which a node refused the request, or 0 if none answered. */
  int getHttpStatus() {
    return httpStatus;
  }
}
