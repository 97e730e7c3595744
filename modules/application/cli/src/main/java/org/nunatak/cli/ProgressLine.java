package org.nunatak.cli;

import java.io.Console;

/** One line on standard error that each update overwrites. It is shown on a terminal only. */
final class ProgressLine implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean terminal = isTerminal();

  void showText(String text) {
    if (terminal) {
      System.err.print(ERASE_LINE + text);
    }
  }

  @Override
  public void close() {
    showText("");
  }

  /** The launcher script tests standard error itself, which {@link Console} does not cover. */
  private static boolean isTerminal() {
    return Boolean.getBoolean("nunatak.terminal");
  }
}
