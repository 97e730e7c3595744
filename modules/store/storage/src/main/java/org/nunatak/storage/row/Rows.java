package org.nunatak.storage.row;

import org.nunatak.storage.key.IndexOrder;

/**
 * Operations on versions that are stored consecutively in a {@code long[]}. A row is four key
 * columns and a version code. Rows are sorted by ascending key and then by descending version code,
 * so the first row of a key is its newest version, and an add precedes a retraction of the same
 * timestamp.
 */
public final class Rows {
  public static final int KEY_WIDTH = IndexOrder.COLUMN_COUNT;
  public static final int VERSION_COLUMN = KEY_WIDTH;
  public static final int WIDTH = KEY_WIDTH + 1;

  public static final long[] NONE = {};

  private Rows() {}

  public static long encodeVersion(long timestamp, boolean isRetraction) {
    return timestamp << 1 | (isRetraction ? 0 : 1);
  }

  public static long getTimestamp(long version) {
    return version >>> 1;
  }

  public static boolean isRetraction(long version) {
    return (version & 1) == 0;
  }

  public static int compareKeys(long[] left, int leftOffset, long[] right, int rightOffset) {
    for (int column = 0; column < KEY_WIDTH; column++) {
      long leftValue = left[leftOffset + column];
      long rightValue = right[rightOffset + column];
      if (leftValue != rightValue) {
        return leftValue < rightValue ? -1 : 1;
      }
    }
    return 0;
  }

  public static boolean hasEqualKeys(long[] left, int leftOffset, long[] right, int rightOffset) {
    return ((left[leftOffset] ^ right[rightOffset])
            | (left[leftOffset + 1] ^ right[rightOffset + 1])
            | (left[leftOffset + 2] ^ right[rightOffset + 2])
            | (left[leftOffset + 3] ^ right[rightOffset + 3]))
        == 0;
  }

  /** Returns whether the left row precedes the right one, by a subtraction without branches. */
  public static boolean isRowBefore(long[] left, int leftOffset, long[] right, int rightOffset) {
    return computeBeforeMask(left, leftOffset, right, rightOffset) < 0;
  }

  /** Returns -1 if {@link #isRowBefore}, or else 0. */
  public static long computeBeforeMask(long[] left, int leftOffset, long[] right, int rightOffset) {
    long difference = right[rightOffset + VERSION_COLUMN] - left[leftOffset + VERSION_COLUMN];
    difference = left[leftOffset + 3] - right[rightOffset + 3] + (difference >> 63);
    difference = left[leftOffset + 2] - right[rightOffset + 2] + (difference >> 63);
    difference = left[leftOffset + 1] - right[rightOffset + 1] + (difference >> 63);
    return (left[leftOffset] - right[rightOffset] + (difference >> 63)) >> 63;
  }

  public static void copyKey(long[] source, int sourceOffset, long[] target, int targetOffset) {
    target[targetOffset] = source[sourceOffset];
    target[targetOffset + 1] = source[sourceOffset + 1];
    target[targetOffset + 2] = source[sourceOffset + 2];
    target[targetOffset + 3] = source[sourceOffset + 3];
  }
}
