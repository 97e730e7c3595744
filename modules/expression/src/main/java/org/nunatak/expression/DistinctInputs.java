package org.nunatak.expression;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a batch in which only one column varies, reduced to one row per value. An expression
 * then runs, and decodes, once per value.
 *
 * @param varyingColumn -1 if no column varies
 * @param representatives the first row with each value; a value may repeat after a hash collision
 * @param representativeIndexes for each selected position, the index of its representative
 */
record DistinctInputs(
    int varyingColumn, IntArrayList representatives, int[] representativeIndexes) {
  private static final int MAX_TABLE_SIZE = 1024;

  /** Returns whether the column has one ID in all rows up to the frame's last. */
  static boolean isConstant(Frame frame, int column) {
    long[] ids = frame.columns[column];
    int lastRow = frame.getRow(frame.selectedCount - 1);
    return ids.length == 1 || Arrays.equals(ids, 0, lastRow, ids, 1, lastRow + 1);
  }

  /** Returns null if several of {@code columns} vary. */
  static @Nullable DistinctInputs findInputs(Frame frame, int[] columns) {
    int varyingColumn = -1;
    for (int column : columns) {
      if (!isConstant(frame, column)) {
        if (varyingColumn >= 0) {
          return null;
        }
        varyingColumn = column;
      }
    }
    IntArrayList representatives = IntArrayList.of(frame.getRow(0));
    int[] indexes = new int[frame.selectedCount];
    if (varyingColumn >= 0) {
      long[] ids = frame.columns[varyingColumn];
      int[] recentIndexes =
          new int[Math.min(MAX_TABLE_SIZE, Integer.highestOneBit(indexes.length))];
      long previousId = ids[frame.getRow(0)];
      int index = 0;
      for (int position = 1; position < indexes.length; position++) {
        int row = frame.getRow(position);
        if (ids[row] != previousId) {
          previousId = ids[row];
          int slot = (int) HashCommon.mix(previousId) & (recentIndexes.length - 1);
          index = recentIndexes[slot];
          if (ids[representatives.getInt(index)] != previousId) {
            index = representatives.size();
            representatives.add(row);
            recentIndexes[slot] = index;
          }
        }
        indexes[position] = index;
      }
    }
    return new DistinctInputs(varyingColumn, representatives, indexes);
  }
}
