package org.nunatak.storage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Searches, sorts and merges runs of {@link Rows}. Positions are row indexes. */
final class SortedRows {
  static final LongBuffer EMPTY = LongBuffer.allocate(0);

  private SortedRows() {}

  static int getRowCount(LongBuffer run) {
    return run.limit() / Rows.WIDTH;
  }

  static Key getKey(LongBuffer run, int row) {
    int offset = row * Rows.WIDTH;
    return new Key(run.get(offset), run.get(offset + 1), run.get(offset + 2), run.get(offset + 3));
  }

  /** Returns the first {@code rowCount} of {@code rows}, sorted and without duplicates. */
  static long[] sortRows(long[] rows, int rowCount) {
    long[] sorted = new long[rowCount * Rows.WIDTH];
    int length = 0;
    for (int offset : sortOffsets(rows, rowCount)) {
      if (length == 0 || Rows.isRowBefore(sorted, length - Rows.WIDTH, rows, offset)) {
        Rows.copyKey(rows, offset, sorted, length);
        sorted[length + Rows.VERSION_COLUMN] = rows[offset + Rows.VERSION_COLUMN];
        length += Rows.WIDTH;
      }
    }
    return length == sorted.length ? sorted : Arrays.copyOf(sorted, length);
  }

  /** Returns the first row whose key is at least {@code key}, or the row count. */
  static int findRow(LongBuffer run, long[] key) {
    return findRow(run, key, 0, getRowCount(run));
  }

  /** Like {@link #findRow}, for a result at or probably shortly after {@code from}. */
  static int findRowAhead(LongBuffer run, long[] key, int from) {
    int rowCount = getRowCount(run);
    int low = from;
    int high = from;
    for (int step = 1; high < rowCount && isRowBelow(run, high, key); step *= 4) {
      low = high + 1;
      high += step;
    }
    return findRow(run, key, low, Math.min(high, rowCount));
  }

  /** Merges two runs on the heap, of which the second should have far fewer rows. */
  @SuppressWarnings("ByteBufferBackingArray") // Runs on the heap wrap whole arrays.
  static LongBuffer mergeRuns(LongBuffer longer, LongBuffer shorter) {
    if (longer.limit() == 0 || shorter.limit() == 0) {
      return longer.limit() == 0 ? shorter : longer;
    }
    return LongBuffer.wrap(mergeRows(longer.array(), shorter.array()));
  }

  /** Returns the rows outside {@code range}. */
  static LongBuffer removeRange(LongBuffer run, KeyRange range) {
    int startRow = findRow(run, range.start);
    int start = startRow * Rows.WIDTH;
    int end = findRowAhead(run, range.end, startRow) * Rows.WIDTH;
    if (start == end) {
      return run;
    }
    return LongBuffer.allocate(run.limit() - (end - start))
        .put(0, run, 0, start)
        .put(start, run, end, run.limit() - end);
  }

  private static int[] sortOffsets(long[] rows, int rowCount) {
    int[] offsets = new int[rowCount];
    Arrays.setAll(offsets, row -> row * Rows.WIDTH);
    IntArrays.mergeSort(offsets, (left, right) -> compareRows(rows, left, rows, right));
    return offsets;
  }

  /** Faster here than {@link Rows#isRowBefore}: the first column decides most comparisons. */
  private static int compareRows(long[] left, int leftOffset, long[] right, int rightOffset) {
    int comparison = Rows.compareKeys(left, leftOffset, right, rightOffset);
    return comparison != 0
        ? comparison
        : Long.compare(
            right[rightOffset + Rows.VERSION_COLUMN], left[leftOffset + Rows.VERSION_COLUMN]);
  }

  private static int findRow(LongBuffer run, long[] key, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isRowBelow(run, middle, key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean isRowBelow(LongBuffer run, int row, long[] key) {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      long value = run.get(row * Rows.WIDTH + column);
      if (value != key[column]) {
        return value < key[column];
      }
    }
    return false;
  }

  private static long[] mergeRows(long[] longer, long[] shorter) {
    long[] merged = new long[Math.addExact(longer.length, shorter.length)];
    int longerOffset = 0;
    for (int offset = 0; offset < shorter.length; offset += Rows.WIDTH) {
      int spanEnd = longerOffset;
      while (spanEnd < longer.length && compareRows(longer, spanEnd, shorter, offset) < 0) {
        spanEnd += Rows.WIDTH;
      }
      if (spanEnd > longerOffset) {
        System.arraycopy(
            longer, longerOffset, merged, longerOffset + offset, spanEnd - longerOffset);
        longerOffset = spanEnd;
      }
      Rows.copyKey(shorter, offset, merged, longerOffset + offset);
      merged[longerOffset + offset + Rows.VERSION_COLUMN] = shorter[offset + Rows.VERSION_COLUMN];
    }
    System.arraycopy(
        longer, longerOffset, merged, longerOffset + shorter.length, longer.length - longerOffset);
    return merged;
  }
}
