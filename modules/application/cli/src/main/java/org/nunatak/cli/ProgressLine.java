package org.nunatak.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Console;
import java.time.Duration;
import java.util.function.Supplier;

/** One line on standard error that each update overwrites. It is shown on a terminal only. */
final class ProgressLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final boolean terminal = isTerminal();
  private volatile boolean isClosed;

  synchronized void showText(String text) {
    if (terminal && !isClosed) {
      System.err.print(ERASE_LINE + text);
    }
  }

  /** Shows the text of {@code source} once per {@link #POLL_INTERVAL}, until {@link #close}. */
  void startPolling(Supplier<String> source) {
    if (terminal) {
      Thread.startVirtualThread(() -> {
        for (Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            !isClosed;
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
          showText(source.get());
        }
      });
    }
  }

  @Override
  public synchronized void close() {
    showText("");
    isClosed = true;
  }

  /** The launcher script tests standard error itself, which {@link Console} does not cover. */
  private static boolean isTerminal() {
    return Boolean.getBoolean("nunatak.terminal");
  }
}
