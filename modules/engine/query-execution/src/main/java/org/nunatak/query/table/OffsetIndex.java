package org.nunatak.query.table;

import java.util.Arrays;

/**
 * Finds the rows of one batch by their distinct keys, with an array over the span of those keys.
 * The loads of different probes do not depend on each other, unlike the steps of a merge.
 */
public final class OffsetIndex {
  /** The array then fits the second cache level. */
  private static final int MAX_SPAN = 8 * Batch.MAX_ROW_COUNT;

  private static final int MAX_SPAN_PER_KEY = 64;

  /** The row of each key plus 1, by its offset from the first key. All 0 between calls. */
  private char[] rowsByOffset = {};

  /** Returns whether {@code keys[start..end)} ascend strictly, and are dense enough. */
  public static boolean acceptsKeys(long[] keys, int start, int end) {
    return start < end
        && keys[end - 1] - keys[start] < Math.min(MAX_SPAN, MAX_SPAN_PER_KEY * (end - start))
        && Buffers.isStrictlyAscending(keys, start, end);
  }

  /**
   * Joins {@code probes[start..end)} with {@code keys[keyStart..keyEnd)}, which {@link
   * #acceptsKeys} accepts. Stores the indexes of the matches in both arrays, in the order of the
   * probes, and returns their count.
   */
  public int matchRows(
      long[] keys,
      int keyStart,
      int keyEnd,
      long[] probes,
      int start,
      int end,
      int[] keyRows,
      int[] probeRows) {
    long firstKey = keys[keyStart];
    int span = (int) (keys[keyEnd - 1] - firstKey + 1);
    if (rowsByOffset.length <= span) {
      rowsByOffset = new char[Math.min(MAX_SPAN, 2 * span) + 1];
    }
    char[] rows = rowsByOffset;
    for (int row = keyStart; row < keyEnd; row++) {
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
