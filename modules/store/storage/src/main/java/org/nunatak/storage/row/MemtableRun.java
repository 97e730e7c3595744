package org.nunatak.storage.row;

import java.nio.LongBuffer;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.storage.key.Key;

/** Sorted {@link Rows} of a memtable, on the heap or in a file. Positions are row indexes. */
public sealed interface MemtableRun
    permits MemtableRun.HeapRun, MemtableRun.DiscardedRun, SpilledRun {
  record HeapRun(LongBuffer rows) implements MemtableRun {
    @Override
    public int getRowCount() {
      return SortedRows.getRowCount(rows);
    }

    @Override
    public long getValue(int row, int column) {
      return rows.get(row * Rows.WIDTH + column);
    }

    @Override
    public void copyRows(int firstRow, int rowCount, long[] target) {
      rows.get(firstRow * Rows.WIDTH, target, 0, rowCount * Rows.WIDTH);
    }
  }

  /** A run for which neither the heap nor the disk had space. Reading a row fails. */
  record DiscardedRun(int rowCount) implements MemtableRun {
    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public long getValue(int row, int column) {
      throw createFailure();
    }

    @Override
    public void copyRows(int firstRow, int copiedCount, long[] target) {
      throw createFailure();
    }

    private static DamagedReplicaException createFailure() {
      return new DamagedReplicaException(
          "the node lacks the free disk space to keep the memtables of this long-running read");
    }
  }

  int getRowCount();

  long getValue(int row, int column);

  /** Copies rows to the start of {@code target}. */
  void copyRows(int firstRow, int rowCount, long[] target);

  default Key getKey(int row) {
    return new Key(getValue(row, 0), getValue(row, 1), getValue(row, 2), getValue(row, 3));
  }

  /** Returns the first row whose key is at least {@code key}, or the row count. */
  default int findRow(long[] key) {
    return findRow(key, 0, getRowCount());
  }

  private int findRow(long[] key, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isRowBelow(middle, key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #findRow}, for a result at or probably shortly after {@code from}. */
  default int findRowAhead(long[] key, int from) {
    int rowCount = getRowCount();
    int low = from;
    int high = from;
    for (int step = 1; high < rowCount && isRowBelow(high, key); step *= 4) {
      low = high + 1;
      high += step;
    }
    return findRow(key, low, Math.min(high, rowCount));
  }

  private boolean isRowBelow(int row, long[] key) {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      long value = getValue(row, column);
      if (value != key[column]) {
        return value < key[column];
      }
    }
    return false;
  }
}
