package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * Maps join keys to positions in a bitmap. The IDs of related terms differ in few bits, and then
 * those bits are the position, which is exact and keeps the order. Other keys are hashed.
 */
final class KeyPositions {
  private static final int MIN_EXACT_BITS = 14;

  /** An exact bitmap may have 64 positions per row, and a hashed one has 16 to 32. */
  private static final int EXACT_EXTRA_BITS = 6;

  private static final int HASHED_EXTRA_BITS = 4;
  private static final int RUN_BITS = 6;

  private final int[] keyColumns;
  private final long[] varyingBits;
  private final long[] commonBits;
  private final int positionBits;
  private final boolean isExact;

  KeyPositions(int keyMask, long[] bitsInAnyRow, long[] bitsInAllRows, int rowCount) {
    keyColumns =
        IntStream.range(0, bitsInAnyRow.length).filter(i -> (keyMask >> i & 1) != 0).toArray();
    varyingBits =
        Arrays.stream(keyColumns).mapToLong(i -> bitsInAnyRow[i] & ~bitsInAllRows[i]).toArray();
    commonBits = Arrays.stream(keyColumns).mapToLong(i -> bitsInAllRows[i]).toArray();
    int exactBits = Arrays.stream(varyingBits).mapToInt(Long::bitCount).sum();
    int rowCountBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    isExact = exactBits <= Math.max(MIN_EXACT_BITS, rowCountBits + EXACT_EXTRA_BITS);
    positionBits = isExact ? exactBits : rowCountBits + HASHED_EXTRA_BITS;
  }

  /** Returns the number of positions. A key that no row can have gets this as its position. */
  long getPositionCount() {
    return 1L << positionBits;
  }

  /** Returns whether equal positions imply that the first {@code columnCount} columns are equal. */
  boolean isExact(int columnCount) {
    return isExact && keyColumns.length == columnCount;
  }

  /** Copies the key columns of {@code count} rows from {@code start} to {@code columns}. */
  void readKeys(RowStore rows, int start, int count, long[][] columns) {
    for (int column : keyColumns) {
      rows.readColumn(column, start, count, columns);
    }
  }

  /** Keeps each run of 64 IDs adjacent, so that sorted keys of several kinds share cache lines. */
  private long[] hashRuns(long[] ids, int count, long[] buffer) {
    long[] positions = Buffers.ensureLength(buffer, count);
    long mask = getPositionCount() - 1;
    for (int row = 0; row < count; row++) {
      positions[row] =
          ((RowTable.mixHash(0, ids[row] >>> RUN_BITS) >>> -positionBits) + ids[row]) & mask;
    }
    return positions;
  }

  /** Computes the position of each row into {@code buffer}, or a longer array, and returns it. */
  long[] computePositions(long[][] columns, int count, long[] buffer) {
    if (!isExact && keyColumns.length == 1) {
      return hashRuns(columns[keyColumns[0]], count, buffer);
    }
    if (!isExact) {
      long[][] keys = Arrays.stream(keyColumns).mapToObj(i -> columns[i]).toArray(long[][]::new);
      long[] positions = RowTable.hashRows(keys, count, buffer);
      for (int row = 0; row < count; row++) {
        positions[row] >>>= -positionBits;
      }
      return positions;
    }
    long[] positions = Buffers.ensureLength(buffer, count);
    Arrays.fill(positions, 0, count, 0);
    long absentPosition = getPositionCount();
    for (int key = 0, shift = 0; key < keyColumns.length; key++) {
      long[] ids = columns[keyColumns[key]];
      long varying = varyingBits[key];
      long common = commonBits[key];
      for (int row = 0; row < count; row++) {
        long position = positions[row] | Long.compress(ids[row], varying) << shift;
        long difference = (ids[row] & ~varying) ^ common;
        long isAbsent = (difference | -difference | -(position & absentPosition)) >> 63;
        positions[row] = (position & ~isAbsent) | (absentPosition & isAbsent);
      }
      shift += Long.bitCount(varying);
    }
    return positions;
  }
}
