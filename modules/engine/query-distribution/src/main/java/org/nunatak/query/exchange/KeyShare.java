package org.nunatak.query.exchange;

import it.unimi.dsi.fastutil.HashCommon;

/** The keys of a partition that one of {@code count} pieces keeps, by a hash of their IDs. */
public record KeyShare(int index, int count) {
  public static final KeyShare ALL = new KeyShare(0, 1);

  /**
   * Removes the rows from {@code start} to {@code end} whose value in {@code keyColumn} belongs to
   * another share, and returns the new end.
   */
  int selectRows(long[][] columns, int keyColumn, int start, int end) {
    int keptEnd = start;
    for (int row = start; row < end; row++) {
      long hash = HashCommon.murmurHash3(columns[keyColumn][row]) >>> Integer.SIZE;
      for (long[] column : columns) {
        column[keptEnd] = column[row];
      }
      keptEnd += (hash * count) >>> Integer.SIZE == index ? 1 : 0;
    }
    return keptEnd;
  }
}
