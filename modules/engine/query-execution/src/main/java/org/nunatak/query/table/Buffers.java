package org.nunatak.query.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Grows scratch arrays on demand, so that a small query allocates little. */
public final class Buffers {
  @SuppressWarnings("MutablePublicArray") // Empty.
  public static final long[] NO_LONGS = {};

  @SuppressWarnings("MutablePublicArray") // Empty.
  public static final int[] NO_INTS = {};

  private Buffers() {}

  /** Returns {@code array}, or a longer copy if it has fewer than {@code length} elements. */
  public static long[] ensureLength(long @Nullable [] array, int length) {
    if (array == null) {
      return new long[length];
    }
    return array.length >= length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  /** Returns {@code array}, or a longer copy if it has fewer than {@code length} elements. */
  public static int[] ensureLength(int[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, growLength(array.length, length));
  }

  /** Copies {@code source[rows[i]]} to {@code target[offset + i]} for i below {@code count}. */
  public static void gatherValues(long[] source, int[] rows, int count, long[] target, int offset) {
    if (Batch.isAllRows(rows)) {
      System.arraycopy(source, 0, target, offset, count);
    } else if (Batch.isFirstRow(rows)) {
      Arrays.fill(target, offset, offset + count, source[0]);
    } else {
      for (int i = 0; i < count; i++) {
        target[offset + i] = source[rows[i]];
      }
    }
  }

  /** Sorts {@code values}, moves the distinct ones to the front and returns their number. */
  public static int sortDistinct(long[] values) {
    Arrays.sort(values);
    int count = 0;
    for (long value : values) {
      if (count == 0 || value != values[count - 1]) {
        values[count++] = value;
      }
    }
    return count;
  }

  /** Returns whether each of {@code ids[start..end)} exceeds its predecessor. */
  public static boolean isStrictlyAscending(long[] ids, int start, int end) {
    long signs = 0;
    for (int i = start + 1; i < end; i++) {
      signs |= ids[i] - ids[i - 1] - 1;
    }
    return signs >= 0;
  }

  public static long sumValues(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
    }
    return sum;
  }

  /** Returns how many of the first {@code count} IDs are not 0. */
  public static int countBoundValues(long[] ids, int count) {
    long boundCount = 0;
    for (int i = 0; i < count; i++) {
      boundCount += -ids[i] >>> 63;
    }
    return (int) boundCount;
  }

  private static int growLength(int currentLength, int requiredLength) {
    int cap = requiredLength <= Batch.MAX_ROW_COUNT ? Batch.MAX_ROW_COUNT : Integer.MAX_VALUE - 8;
    return (int) Math.max(requiredLength, Math.min(cap, 2L * currentLength));
  }
}
