package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * Maps join keys to positions in a bitmap. The IDs of related terms differ in few bits, and then
 * those bits are the position, which is exact and keeps the order. One column of IDs may instead
 * have fewer positions in {@link KeyRanges}. Other keys are hashed.
 */
final class KeyPositions {
  private static final int MIN_EXACT_BITS = 14;

  /** An exact bitmap may have 64 positions per row, and a hashed one has 16 to 32. */
  private static final int EXACT_EXTRA_BITS = 6;

  private static final int HASHED_EXTRA_BITS = 4;
  private static final int RUN_BITS = 6;
  private static final int BLOCK_ROW_COUNT = 1024;

  /** Receives the positions of {@code count} rows from {@code firstRow} on. */
  @FunctionalInterface
  interface BlockVisitor {
    void visitBlock(int firstRow, long[] positions, int count);
  }

  private final int[] keyColumns;
  private final long[] varyingBits;
  private final long[] commonBits;
  private final int positionBits;
  private final boolean isExact;
  private final @Nullable KeyRanges ranges;
  private final long positionCount;

  /** {@code firstRanges}, unless it is null, has all IDs of the first column. */
  KeyPositions(
      int keyMask,
      long[] bitsInAnyRow,
      long[] bitsInAllRows,
      @Nullable KeyRanges firstRanges,
      int rowCount) {
    keyColumns =
        IntStream.range(0, bitsInAnyRow.length).filter(i -> (keyMask >> i & 1) != 0).toArray();
    varyingBits =
        Arrays.stream(keyColumns).mapToLong(i -> bitsInAnyRow[i] & ~bitsInAllRows[i]).toArray();
    commonBits = Arrays.stream(keyColumns).mapToLong(i -> bitsInAllRows[i]).toArray();
    int exactBits = Arrays.stream(varyingBits).mapToInt(Long::bitCount).sum();
    long rangeCount =
        keyMask == 1 && firstRanges != null ? firstRanges.finishRanges() : Long.MAX_VALUE;
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(rangeCount - 1);
    int rowCountBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    isExact =
        Math.min(exactBits, rangeBits) <= Math.max(MIN_EXACT_BITS, rowCountBits + EXACT_EXTRA_BITS);
    ranges = isExact && rangeBits <= exactBits ? firstRanges : null;
    positionBits = isExact ? Math.min(exactBits, rangeBits) : rowCountBits + HASHED_EXTRA_BITS;
    positionCount = ranges != null ? rangeCount : 1L << positionBits;
  }

  /** Returns the number of bits in the last position. */
  int getPositionBits() {
    return positionBits;
  }

  /** Returns the number of positions. A key that no row can have gets this as its position. */
  long getPositionCount() {
    return positionCount;
  }

  /** Returns whether equal positions imply that the first {@code columnCount} columns are equal. */
  boolean isExact(int columnCount) {
    return isExact && keyColumns.length == columnCount;
  }

  /** Computes the positions of one of {@code chunkCount} equal parts of {@code rows}. */
  void visitChunk(RowStore rows, int chunk, int chunkCount, Worker worker, BlockVisitor visitor) {
    int start = (int) ((long) rows.getRowCount() * chunk / chunkCount);
    int end = (int) ((long) rows.getRowCount() * (chunk + 1) / chunkCount);
    long[][] columns = new long[JoinTable.MAX_KEY_COUNT][];
    long[] positions = Buffers.NO_LONGS;
    for (int first = start; first < end; first += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, end - first);
      for (int column : keyColumns) {
        rows.readColumn(column, first, count, columns);
      }
      positions = computePositions(columns, count, positions);
      visitor.visitBlock(first, positions, count);
      worker.addWork(count / 2);
    }
  }

  /**
   * Returns whether all {@code count} rows differ from all rows of the table in one bit of a key.
   */
  boolean excludesRows(long[][] columns, int count) {
    for (int key = 0; key < keyColumns.length && count > 0; key++) {
      long[] ids = columns[keyColumns[key]];
      long common = commonBits[key];
      long differences = (ids[0] ^ common) & (ids[count - 1] ^ common) & ~varyingBits[key];
      if (differences == 0) {
        continue;
      }
      for (int row = 0; row < count; row++) {
        differences &= ids[row] ^ common;
      }
      if (differences != 0) {
        return true;
      }
    }
    return false;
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
    if (ranges != null && count > 0) {
      ranges.computePositions(columns[0], count, positions);
      return positions;
    }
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
