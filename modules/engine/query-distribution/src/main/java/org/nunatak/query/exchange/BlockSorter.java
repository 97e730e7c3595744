package org.nunatak.query.exchange;

import java.util.Arrays;
import org.nunatak.query.table.Buffers;

/**
 * Orders the rows of a block by the high part of one column, which {@link ColumnCodec} then stores
 * in two bits. That takes one pass of a counting sort, which keeps runs of equal values together.
 */
final class BlockSorter {
  private int[] starts = Buffers.NO_INTS;
  private int[] positions = Buffers.NO_INTS;
  private long[] scratch = Buffers.NO_LONGS;

  long getBufferBytes() {
    return (long) Integer.BYTES * (starts.length + positions.length)
        + (long) Long.BYTES * scratch.length;
  }

  /** Sorts by the column {@code keyColumn}, unless another has an order that saves as much. */
  void sortRows(long[][] columns, int keyColumn, int rowCount) {
    if (rowCount < ColumnCodec.MIN_ORDERED_COUNT || hasOrderedColumn(columns, rowCount)) {
      return;
    }
    ColumnCodec.Frame frame = ColumnCodec.Frame.fromValues(columns[keyColumn], rowCount);
    int highBits = frame.countHighBits(rowCount);
    positions = Buffers.ensureLength(positions, rowCount);
    starts = Buffers.ensureLength(starts, 1 << highBits);
    computePositions(columns[keyColumn], rowCount, frame, highBits, starts, positions);
    scratch = Buffers.ensureLength(scratch, rowCount);
    for (long[] column : columns) {
      System.arraycopy(column, 0, scratch, 0, rowCount);
      scatterValues(scratch, positions, rowCount, column);
    }
  }

  static void scatterValues(long[] source, int[] positions, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[positions[row]] = source[row];
    }
  }

  private static boolean hasOrderedColumn(long[][] columns, int rowCount) {
    return Arrays.stream(columns)
        .anyMatch(values ->
            values[rowCount - 1] - values[0] >= rowCount
                && ColumnCodec.isAscending(values, rowCount, 0));
  }

  /**
   * Stores the position of each row in the order of the {@code highBits} of its key, and leaves the
   * end of the rows with each high part in {@code starts}.
   */
  static void computePositions(
      long[] keys,
      int rowCount,
      ColumnCodec.Frame frame,
      int highBits,
      int[] starts,
      int[] positions) {
    int lowBits = frame.bits() - highBits;
    Arrays.fill(starts, 0, 1 << highBits, 0);
    for (int row = 0; row < rowCount; row++) {
      positions[row] = (int) (frame.encodeValue(keys[row]) >>> lowBits);
      starts[positions[row]]++;
    }
    for (int high = 0, total = 0; high < 1 << highBits; high++) {
      total += starts[high];
      starts[high] = total - starts[high];
    }
    for (int row = 0; row < rowCount; row++) {
      positions[row] = starts[positions[row]]++;
    }
  }
}
