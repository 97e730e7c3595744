package org.nunatak.sparql;

/** Receives a serialized result. Calls never overlap, but may come from different threads. */
public interface ResponseSink {
  /** Reports the timestamp of the snapshot, before the first write. */
  default void setSnapshot(long timestamp) {}

  /** Returns whether CSV cells must not be taken for formulas, at the price of exactness. */
  default boolean isForSpreadsheets() {
    return false;
  }

  /** Returns whether {@link #discardOutput} can undo a further write of {@code length} bytes. */
  default boolean canWithhold(int length) {
    return false;
  }

  /** Undoes all writes, each of which {@link #canWithhold} has accepted. */
  default void discardOutput() {}

  /** Follows the last write, and does the remaining work that may block. It releases no output. */
  default void finishOutput() {}

  /**
   * Sends {@code data[0, length)} and blocks until the array may be reused. A small result is one
   * call. No call has {@code last} set after a failure.
   */
  void write(byte[] data, int length, boolean last);
}
