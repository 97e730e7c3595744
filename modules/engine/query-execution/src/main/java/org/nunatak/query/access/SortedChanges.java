package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The net change of each quad of a {@link ChangeLog}, sorted in one index order. It can spill, and
 * several threads may read it.
 */
public final class SortedChanges implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The key columns are followed by a version. The highest version of a key decides. */
  static final int ROW_WIDTH = WIDTH + 1;

  private static final long RETRACTED_BIT = 1;
  private static final long ADDED_BIT = 2;

  private final RowStore rows;

  SortedChanges(QueryMemory memory, int rowCapacity) {
    rows = new RowStore(memory, ROW_WIDTH);
    rows.reserveRows(rowCapacity);
  }

  /** A later operation wins, and within one operation an add. */
  static long encodeVersion(int operationIndex, boolean isAdd) {
    return (long) operationIndex << 2 | (isAdd ? ADDED_BIT : RETRACTED_BIT);
  }

  /** Sorts the rows of {@code columns} in place, and returns their net changes. */
  static SortedChanges sortRows(QueryMemory memory, long[][] columns, int rowCount) {
    LongArrays.radixSort(columns, 0, rowCount);
    SortedChanges result = new SortedChanges(memory, rowCount);
    long[] versions = columns[WIDTH];
    for (int row = 0; row < rowCount; row++) {
      if (row + 1 < rowCount && Keys.readKey(columns, row).equals(Keys.readKey(columns, row + 1))) {
        versions[row + 1] = combineVersions(versions[row], versions[row + 1]);
      } else {
        result.rows.appendRow(columns, row);
      }
    }
    return result;
  }

  /** Returns the net changes of {@code left} and {@code right}, and closes both. */
  static SortedChanges mergeChanges(QueryMemory memory, SortedChanges left, SortedChanges right) {
    try (left;
        right) {
      SortedChanges result = new SortedChanges(memory, left.getRowCount() + right.getRowCount());
      long[][] columns = new long[ROW_WIDTH][1];
      for (int leftRow = 0, rightRow = 0;
          leftRow < left.getRowCount() || rightRow < right.getRowCount(); ) {
        Key leftKey = left.getKey(leftRow);
        Key rightKey = right.getKey(rightRow);
        int comparison = leftKey.compareTo(rightKey);
        for (int column = 0; column < WIDTH; column++) {
          columns[column][0] = Keys.getValue(comparison <= 0 ? leftKey : rightKey, column);
        }
        columns[WIDTH][0] =
            combineVersions(
                comparison <= 0 ? left.getVersion(leftRow++) : 0,
                comparison >= 0 ? right.getVersion(rightRow++) : 0);
        result.rows.appendRow(columns, 0);
      }
      return result;
    }
  }

  static long combineVersions(long first, long second) {
    return Math.max(first, second) | ((first | second) & RETRACTED_BIT);
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  /** Returns {@link Key#MAX} if {@code row} is the row count. */
  public Key getKey(int row) {
    return row == getRowCount()
        ? Key.MAX
        : new Key(
            rows.getValue(row, 0),
            rows.getValue(row, 1),
            rows.getValue(row, 2),
            rows.getValue(row, 3));
  }

  /** Returns whether the quad is present after all operations. */
  public boolean isAdded(int row) {
    return isAddedVersion(getVersion(row));
  }

  static boolean isAddedVersion(long version) {
    return (version & ADDED_BIT) != 0;
  }

  /** Returns whether any operation has retracted the quad, even if it was added again. */
  public boolean wasRetracted(int row) {
    return (getVersion(row) & RETRACTED_BIT) != 0;
  }

  /** Returns the first row whose key is at least {@code key}, or the row count. */
  int findRow(Key key) {
    int low = 0;
    int high = getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKey(middle).compareTo(key) >= 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  long getVersion(int row) {
    return rows.getValue(row, WIDTH);
  }

  @Override
  public void close() {
    rows.close();
  }
}
