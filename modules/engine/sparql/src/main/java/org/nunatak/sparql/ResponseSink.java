package org.nunatak.sparql;

/** Receives a serialized result. Calls never overlap, but may come from different threads. */
public interface ResponseSink {
  /** Reports the timestamp of the snapshot, before the first write. */
  default void setSnapshot(long timestamp) {}

  /** Returns whether CSV cells must not be taken for formulas, at the price of exactness. */
  default boolean isForSpreadsheets() {
    return false;
  }

  /**
   * Returns whether a result of one write of {@code length} bytes can still be discarded
   * afterwards.
   */
  default boolean canWithhold(int length) {
    return false;
  }

  /**
   * Sends {@code data[0, length)} and blocks until the array may be reused. A small result is one
   * call. No call has {@code last} set after a failure.
   */
  void write(byte[] data, int length, boolean last);
}
