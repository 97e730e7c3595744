package org.nunatak.cli;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.nunatak.cli.CommandOutcome.Statement;

/**
 * Sends the requests that change something, so that the command ends with a true statement: the
 * change is applied, it is not, or its outcome is unknown. That also holds after a signal.
 */
final class WriteRequests {
  /** Sends a request and reads its response. */
  @FunctionalInterface
  interface Sender<T> {
    T sendRequest() throws IOException;
  }

  /** Like {@link Sender}, and runs {@code endGuard} before it sends the end of the request. */
  @FunctionalInterface
  interface StreamingSender<T> {
    T sendRequest(Runnable endGuard) throws IOException;
  }

  private enum State {
    INCOMPLETE,
    ABANDONED,
    SENT
  }

  private WriteRequests() {}

  /**
   * Returns the result of {@code sender}; {@code advice} follows the message of an unknown outcome.
   */
  static <T> T sendWrite(Sender<T> sender, String advice) {
    return sendStreamedWrite(
        endGuard -> {
          endGuard.run();
          return sender.sendRequest();
        },
        advice);
  }

  /** Sends a write whose response has no result. */
  static void sendWrite(NodeClient.Request request, String advice) {
    sendWrite(request::sendForText, advice);
  }

  /** Like {@link #sendWrite}, for a request that no node applies until its end has arrived. */
  static <T> T sendStreamedWrite(StreamingSender<T> sender, String advice) {
    AtomicReference<State> state = new AtomicReference<>(State.INCOMPLETE);
    Statement unknown = Statement.createUnknown(advice);
    CommandOutcome.setSignalHandler(() -> tryAbandon(state) ? Statement.NOT_APPLIED : unknown);
    Runnable endGuard =
        () -> {
          CommandOutcome.checkNotStopping();
          if (!state.compareAndSet(State.INCOMPLETE, State.SENT)) {
            throw new CommandException("the command was interrupted");
          }
        };
    T result;
    try {
      result = sender.sendRequest(endGuard);
    } catch (IOException | CommandException failure) {
      if (failure instanceof CommandException refusal && !refusal.isOutcomeUnknown()) {
        throw refusal;
      }
      Statement statement = tryAbandon(state) ? Statement.NOT_APPLIED : unknown;
      throw new CommandException(failure.getMessage() + "\n" + statement.text());
    }
    CommandOutcome.recordChange();
    CommandOutcome.setSignalHandler(() -> new Statement("The request was applied.", true));
    return result;
  }

  /** Returns whether the end of the request has not been sent, and never will be. */
  private static boolean tryAbandon(AtomicReference<State> state) {
    return state.compareAndExchange(State.INCOMPLETE, State.ABANDONED) != State.SENT;
  }
}
