package org.nunatak.cli;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the command of this process has changed. It decides the exit status if the output fails, and
 * the last message if a signal stops the process. Thread-safe.
 */
final class CommandOutcome {
  /** How long a stopped process waits for the response to a write that it cannot take back. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

  /** {@code isPending} means that the command may still learn more, and print it. */
  record Statement(String text, boolean isPending) {
    static final Statement NOT_APPLIED = new Statement("Nothing was applied.", false);

    static Statement createUnknown(String advice) {
      return new Statement("The outcome is unknown. " + advice, true);
    }
  }

  private static final CompletableFuture<Integer> EXIT_STATUS = new CompletableFuture<>();
  private static volatile @Nullable Supplier<Statement> signalHandler;
  private static volatile boolean hasChange;
  private static volatile boolean isStopping;

  private CommandOutcome() {}

  /** Runs {@code command} as the one of this process, and returns its exit status. */
  static int runCommand(Supplier<Integer> command) {
    Runtime.getRuntime().addShutdownHook(new Thread(CommandOutcome::reportSignal));
    int exitStatus = 1;
    try {
      exitStatus = command.get();
      return exitStatus;
    } finally {
      EXIT_STATUS.complete(exitStatus);
    }
  }

  /** After a signal, {@code handler} stops the write if it can, and returns its outcome. */
  static void setSignalHandler(Supplier<Statement> handler) {
    signalHandler = handler;
  }

  /** Throws once a signal is stopping the process. A write calls it after setting its handler. */
  static void checkNotStopping() {
    if (isStopping) {
      throw new CommandException("the command was interrupted");
    }
  }

  /** Records that the result of the command is a change that it has made, and not its output. */
  static void recordChange() {
    hasChange = true;
  }

  /** Forgets the outcome of a command that was a step of another. */
  static void reset() {
    signalHandler = null;
    hasChange = false;
  }

  static boolean hasChange() {
    return hasChange;
  }

  private static void reportSignal() {
    isStopping = true;
    Supplier<Statement> handler = signalHandler;
    if (handler == null || EXIT_STATUS.isDone()) {
      return;
    }
    Statement statement = handler.get();
    if (statement.isPending()) {
      Integer exitStatus =
          EXIT_STATUS
              .copy()
              .completeOnTimeout(-1, RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      if (exitStatus == 0) {
        // The status of the signal would make the caller repeat a change that has been applied.
        Runtime.getRuntime().halt(0);
      }
      if (exitStatus > 0) {
        return;
      }
    }
    System.err.println("nunatak: interrupted. " + statement.text());
  }
}
