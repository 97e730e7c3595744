package org.nunatak.query.operator;

import java.util.Arrays;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;

/**
 * Finds the rows of one batch by their distinct keys, with an array over the span of those keys.
 * The loads of different probes do not depend on each other, unlike the steps of a merge.
 */
final class OffsetIndex {
  /** The array then fits the second cache level. */
  private static final int MAX_SPAN = 8 * Batch.MAX_ROW_COUNT;

  private static final int MAX_SPAN_PER_KEY = 64;

  /** The row of each key plus 1, by its offset from the first key. All 0 between calls. */
  private char[] rowsByOffset = {};

  /** Returns whether the {@code count} keys ascend strictly, and are dense enough. */
  static boolean acceptsKeys(long[] keys, int count) {
    return count > 0
        && keys[count - 1] - keys[0] < Math.min(MAX_SPAN, MAX_SPAN_PER_KEY * count)
        && Buffers.isStrictlyAscending(keys, count);
  }

  /**
   * Joins {@code probes[start..end)} with {@code keys}, which {@link #acceptsKeys} accepts. Stores
   * the indexes of the matches in both arrays, in the order of the probes, and returns their count.
   */
  int matchRows(
      long[] keys,
      int keyCount,
      long[] probes,
      int start,
      int end,
      int[] keyRows,
      int[] probeRows) {
    long firstKey = keys[0];
    int span = (int) (keys[keyCount - 1] - firstKey + 1);
    if (rowsByOffset.length <= span) {
      rowsByOffset = new char[Math.min(MAX_SPAN, 2 * span) + 1];
    }
    char[] rows = rowsByOffset;
    for (int row = 0; row < keyCount; row++) {
      rows[(int) (keys[row] - firstKey)] = (char) (row + 1);
    }
    int count = 0;
    for (int row = start; row < end; row++) {
      long offset = probes[row] - firstKey;
      long isOutside = (offset | (span - 1 - offset)) >> 63;
      int entry = rows[(int) ((offset & ~isOutside) | (span & isOutside))];
      keyRows[count] = entry - 1;
      probeRows[count] = row;
      count += -entry >>> 31;
    }
    Arrays.fill(rows, 0, span, (char) 0);
    return count;
  }
}
