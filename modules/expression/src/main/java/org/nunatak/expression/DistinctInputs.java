package org.nunatak.expression;

import java.util.Arrays;

/**
 * Finds the rows of a batch that repeat the input of an earlier row, when only one column varies.
 * An expression then runs, and decodes, once per value. Not thread-safe.
 */
final class DistinctInputs {
  private static final int TABLE_BITS = 10;

  /** For each hash, the index among the representatives of the last ID with that hash. */
  private final int[] recentIndexes = new int[1 << TABLE_BITS];

  /** The first row with each value, ascending. A value may occur again after a hash collision. */
  int[] representatives = new int[0];

  /** For each selected position, the index of its representative. */
  int[] representativeIndexes = new int[0];

  /** The column that varies, or -1 if none does. */
  int varyingColumn;

  /** Returns whether the column has one ID in all rows up to the frame's last. */
  static boolean isConstant(Frame frame, int column) {
    long[] ids = frame.columns[column];
    int lastRow = frame.getRow(frame.selectedCount - 1);
    return Arrays.equals(ids, 0, lastRow, ids, 1, lastRow + 1);
  }

  /** Returns the number of representatives, or -1 if several of {@code columns} vary. */
  int findRepresentatives(Frame frame, int[] columns) {
    varyingColumn = -1;
    for (int column : columns) {
      if (!isConstant(frame, column)) {
        if (varyingColumn >= 0) {
          return -1;
        }
        varyingColumn = column;
      }
    }
    int count = frame.selectedCount;
    if (representatives.length < count) {
      representatives = new int[count];
      representativeIndexes = new int[count];
    }
    if (varyingColumn < 0) {
      representatives[0] = frame.getRow(0);
      Arrays.fill(representativeIndexes, 0, count, 0);
      return 1;
    }
    long[] ids = frame.columns[varyingColumn];
    int representativeCount = 0;
    for (int position = 0; position < count; position++) {
      int row = frame.getRow(position);
      int slot = (int) ((ids[row] * 0x9E3779B97F4A7C15L) >>> -TABLE_BITS);
      int index = recentIndexes[slot];
      if (index >= representativeCount || ids[representatives[index]] != ids[row]) {
        index = representativeCount++;
        representatives[index] = row;
        recentIndexes[slot] = index;
      }
      representativeIndexes[position] = index;
    }
    return representativeCount;
  }
}
