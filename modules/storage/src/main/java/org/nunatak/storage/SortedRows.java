package org.nunatak.storage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Searches, sorts and merges arrays of {@link Rows}. Positions are row indexes. */
final class SortedRows {
  static final long[] NO_ROWS = {};

  private SortedRows() {}

  static int getRowCount(long[] rows) {
    return rows.length / Rows.WIDTH;
  }

  /** Returns the sorted rows that give each of {@code keys} the same version. */
  static long[] createRows(long[] keys, long version) {
    int rowCount = keys.length / Rows.KEY_WIDTH;
    int[] keyOffsets = new int[rowCount];
    Arrays.setAll(keyOffsets, row -> row * Rows.KEY_WIDTH);
    IntArrays.mergeSort(keyOffsets, (left, right) -> Rows.compareKeys(keys, left, keys, right));
    long[] rows = new long[rowCount * Rows.WIDTH];
    for (int row = 0; row < rowCount; row++) {
      Rows.copyKey(keys, keyOffsets[row], rows, row * Rows.WIDTH);
      rows[row * Rows.WIDTH + Rows.VERSION_COLUMN] = version;
    }
    return rows;
  }

  /** Returns the first row in [from, to) whose key is at least {@code key}, or {@code to}. */
  static int findRow(long[] rows, long[] key, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Rows.compareKeys(rows, middle * Rows.WIDTH, key, 0) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #findRow} up to the last row, for a result that is probably near {@code from}. */
  static int findRowAhead(long[] rows, long[] key, int from) {
    int rowCount = getRowCount(rows);
    int low = from;
    int high = from;
    for (int step = 1;
        high < rowCount && Rows.compareKeys(rows, high * Rows.WIDTH, key, 0) < 0;
        step *= 4) {
      low = high + 1;
      high += step;
    }
    return findRow(rows, key, low, Math.min(high, rowCount));
  }

  /** Merges two sorted arrays, of which {@code shorter} should have far fewer rows. */
  static long[] mergeRows(long[] longer, long[] shorter) {
    if (longer.length == 0) {
      return shorter;
    }
    long[] merged = new long[Math.addExact(longer.length, shorter.length)];
    int longerOffset = 0;
    for (int offset = 0; offset < shorter.length; offset += Rows.WIDTH) {
      int spanEnd = longerOffset;
      while (spanEnd < longer.length && Rows.compareRows(longer, spanEnd, shorter, offset) < 0) {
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

  /** Returns the rows outside {@code range}. */
  static long[] removeRange(long[] rows, KeyRange range) {
    int startRow = findRow(rows, range.start, 0, getRowCount(rows));
    int start = startRow * Rows.WIDTH;
    int end = findRowAhead(rows, range.end, startRow) * Rows.WIDTH;
    if (start == end) {
      return rows;
    }
    long[] remainder = Arrays.copyOf(rows, rows.length - (end - start));
    System.arraycopy(rows, end, remainder, start, rows.length - end);
    return remainder;
  }
}
