package org.nunatak.load.parse;

/** Receives the lines of N-Triples or N-Quads that are skipped. */
@FunctionalInterface
public interface InvalidLineHandler {
  /**
   * Takes the error with its position, and the line {@code data[start, end)} without its line end.
   */
  void handleLine(String message, byte[] data, int start, int end);
}
