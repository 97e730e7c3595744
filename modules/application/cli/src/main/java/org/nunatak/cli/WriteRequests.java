package org.nunatak.cli;

import java.io.IOException;

/** Sends the requests that commit, so that a failure says whether its outcome is unknown. */
final class WriteRequests {
  /** Sends a request and reads its response. */
  @FunctionalInterface
  interface Sender<T> {
    T sendRequest() throws IOException;
  }

  private WriteRequests() {}

  /**
   * Returns the result of {@code sender}; {@code advice} follows the message of an unknown outcome.
   */
  static <T> T sendWrite(Sender<T> sender, String advice) {
    try {
      return sender.sendRequest();
    } catch (IOException | CommandException failure) {
      if (failure instanceof CommandException refusal && !refusal.isOutcomeUnknown()) {
        throw refusal;
      }
      throw new CommandException(failure.getMessage() + "\nThe outcome is unknown. " + advice);
    }
  }
}
