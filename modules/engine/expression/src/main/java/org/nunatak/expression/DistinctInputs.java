package org.nunatak.expression;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The rows of a batch, reduced to one row per combination of input values. An expression then runs,
 * and decodes, once per combination.
 *
 * @param varyingColumn the only column that varies, or -1
 * @param representatives the first row with each value; a value may repeat after a hash collision
 * @param representativeIndexes for each selected position, the index of its representative
 */
record DistinctInputs(
    int varyingColumn, IntArrayList representatives, int[] representativeIndexes) {
  private static final int MAX_TABLE_SIZE = 1024;

  /** Returns whether the column has one ID in all rows up to the frame's last. */
  static boolean isConstant(EvaluationFrame frame, int column) {
    long[] ids = frame.columns[column];
    int lastRow = frame.getRow(frame.selectedCount - 1);
    return ids.length == 1 || Arrays.equals(ids, 0, lastRow, ids, 1, lastRow + 1);
  }

  static DistinctInputs findInputs(EvaluationFrame frame, int[] columns) {
    long[][] varyingIds = new long[columns.length][];
    int varyingCount = 0;
    int varyingColumn = -1;
    for (int column : columns) {
      if (!isConstant(frame, column)) {
        varyingColumn = varyingCount == 0 ? column : -1;
        varyingIds[varyingCount++] = frame.columns[column];
      }
    }
    DistinctInputs inputs =
        new DistinctInputs(
            varyingColumn, IntArrayList.of(frame.getRow(0)), new int[frame.selectedCount]);
    if (varyingCount > 0) {
      inputs.assignRepresentatives(frame, Arrays.copyOf(varyingIds, varyingCount));
    }
    return inputs;
  }

  private void assignRepresentatives(EvaluationFrame frame, long[][] columns) {
    int[] recentIndexes =
        new int[Math.min(MAX_TABLE_SIZE, Integer.highestOneBit(frame.selectedCount))];
    int index = 0;
    for (int position = 1; position < frame.selectedCount; position++) {
      int row = frame.getRow(position);
      if (!areRowsEqual(columns, row, frame.getRow(position - 1))) {
        long hash = 0;
        for (long[] ids : columns) {
          hash = HashCommon.mix(hash + ids[row]);
        }
        int slot = (int) hash & (recentIndexes.length - 1);
        index = recentIndexes[slot];
        if (!areRowsEqual(columns, row, representatives.getInt(index))) {
          index = representatives.size();
          representatives.add(row);
          recentIndexes[slot] = index;
        }
      }
      representativeIndexes[position] = index;
    }
  }

  private static boolean areRowsEqual(long[][] columns, int row, int otherRow) {
    for (long[] ids : columns) {
      if (ids[row] != ids[otherRow]) {
        return false;
      }
    }
    return true;
  }
}
