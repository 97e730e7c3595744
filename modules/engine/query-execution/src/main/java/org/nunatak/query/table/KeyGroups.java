package org.nunatak.query.table;

import java.util.Arrays;

/** Sorts the rows of a batch by key columns and groups the rows with equal keys. Reusable. */
public final class KeyGroups {
  private static final int RADIX_SORT_MIN_ROW_COUNT = 256;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_PACKED_KEY_BITS = Long.SIZE - 1 - Batch.ROW_INDEX_BITS;

  private int[] rows = Batch.ALL_ROWS;
  private int[] groupStarts = Batch.ALL_ROWS;
  private int[] firstRows = Batch.ALL_ROWS;
  private int groupCount;
  private int rowCount;

  private int[] sortedRows = Buffers.NO_INTS;
  private int[] scratchRows = Buffers.NO_INTS;
  private int[] startBuffer = Buffers.NO_INTS;
  private int[] digitCounts = Buffers.NO_INTS;
  private long[] packed = Buffers.NO_LONGS;
  private long[] scratchPacked = Buffers.NO_LONGS;

  /** Groups the first {@code count} rows by {@code keys}, in ascending order of positive keys. */
  public void groupRows(long[][] keys, int count) {
    rowCount = count;
    rows = Batch.ALL_ROWS;
    if (count == 1 || keys.length == 0) {
      groupStarts = Batch.ALL_ROWS;
      firstRows = Batch.ALL_ROWS;
      groupCount = 1;
      return;
    }
    if (Buffers.isStrictlyAscending(keys[0], 0, count)) {
      separateRows(count);
      return;
    }
    if (!isSorted(keys, count)) {
      for (int column = keys.length - 1; column >= 0; column--) {
        sortByColumn(keys[column]);
      }
    }
    findGroups(keys);
  }

  /** Makes each of the first {@code count} rows a group of its own, in their order. */
  public void separateRows(int count) {
    rowCount = count;
    groupCount = count;
    rows = Batch.ALL_ROWS;
    groupStarts = Batch.ALL_ROWS;
    firstRows = Batch.ALL_ROWS;
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Returns whether every group has one row. */
  public boolean isDistinct() {
    return groupCount == rowCount;
  }

  /** Returns the row indexes in key order. */
  public int[] getSortedRows() {
    return rows;
  }

  /** Returns one row index for each group. */
  public int[] getFirstRows() {
    return firstRows;
  }

  /** Returns the index in {@link #getSortedRows} of the first row of {@code group}. */
  public int getGroupStart(int group) {
    return groupStarts[group];
  }

  /** Returns the index in {@link #getSortedRows} after the last row of {@code group}. */
  public int getGroupEnd(int group) {
    return group + 1 == groupCount ? rowCount : groupStarts[group + 1];
  }

  private static boolean isSorted(long[][] keys, int count) {
    long[] first = keys[0];
    for (int row = 1; row < count; row++) {
      if (first[row] > first[row - 1]) {
        continue;
      }
      for (long[] key : keys) {
        if (key[row] < key[row - 1]) {
          return false;
        }
        if (key[row] > key[row - 1]) {
          break;
        }
      }
    }
    return true;
  }

  private void findGroups(long[][] keys) {
    int[] order = rows;
    int[] starts = Buffers.ensureLength(startBuffer, rowCount);
    startBuffer = starts;
    starts[0] = 0;
    int count = 1;
    if (keys.length == 1) {
      long[] key = keys[0];
      long previous = key[order[0]];
      for (int i = 1; i < rowCount; i++) {
        long value = key[order[i]];
        starts[count] = i;
        count += value != previous ? 1 : 0;
        previous = value;
      }
    } else {
      for (int i = 1; i < rowCount; i++) {
        long difference = 0;
        for (long[] key : keys) {
          difference |= key[order[i]] ^ key[order[i - 1]];
        }
        starts[count] = i;
        count += difference != 0 ? 1 : 0;
      }
    }
    groupStarts = starts;
    groupCount = count;
    firstRows = order;
    if (count < rowCount) {
      scratchRows = Buffers.ensureLength(scratchRows, count);
      for (int group = 0; group < count; group++) {
        scratchRows[group] = order[starts[group]];
      }
      firstRows = scratchRows;
    }
  }

  /** Sorts stably on only the bits that differ between rows, which are few among related IDs. */
  private void sortByColumn(long[] key) {
    long varyingBits = 0;
    long firstValue = key[0];
    for (int row = 1; row < rowCount; row++) {
      varyingBits |= key[row] ^ firstValue;
    }
    if (Long.bitCount(varyingBits) > MAX_PACKED_KEY_BITS) {
      sortByBits(key, varyingBits & 0xFFFF_FFFFL);
      sortByBits(key, varyingBits & ~0xFFFF_FFFFL);
    } else if (varyingBits != 0) {
      sortByBits(key, varyingBits);
    }
  }

  private void sortByBits(long[] key, long bitMask) {
    int count = rowCount;
    int[] order = rows;
    packed = Buffers.ensureLength(packed, count);
    for (int i = 0; i < count; i++) {
      packed[i] = (Long.compress(key[order[i]], bitMask) << Batch.ROW_INDEX_BITS) | i;
    }
    if (count < RADIX_SORT_MIN_ROW_COUNT) {
      Arrays.sort(packed, 0, count);
    } else {
      sortByRadix(Long.bitCount(bitMask));
    }
    int[] result = Buffers.ensureLength(scratchRows, count);
    for (int i = 0; i < count; i++) {
      result[i] = order[(int) packed[i] & (Batch.MAX_ROW_COUNT - 1)];
    }
    scratchRows = sortedRows;
    sortedRows = result;
    rows = result;
  }

  private void sortByRadix(int bitCount) {
    int count = rowCount;
    int passCount = Math.ceilDiv(bitCount, count < 2048 ? 8 : MAX_DIGIT_BITS);
    int digitBits = Math.ceilDiv(bitCount, passCount);
    int digitMask = (1 << digitBits) - 1;
    int[] offsets = Buffers.ensureLength(digitCounts, digitMask + 1);
    digitCounts = offsets;
    long[] source = packed;
    long[] target = Buffers.ensureLength(scratchPacked, count);
    for (int pass = 0; pass < passCount; pass++) {
      int shift = Batch.ROW_INDEX_BITS + pass * digitBits;
      Arrays.fill(offsets, 0, digitMask + 1, 0);
      for (int i = 0; i < count; i++) {
        offsets[(int) (source[i] >>> shift) & digitMask]++;
      }
      int total = 0;
      for (int digit = 0; digit <= digitMask; digit++) {
        int digitCount = offsets[digit];
        offsets[digit] = total;
        total += digitCount;
      }
      for (int i = 0; i < count; i++) {
        long value = source[i];
        target[offsets[(int) (value >>> shift) & digitMask]++] = value;
      }
      long[] previousSource = source;
      source = target;
      target = previousSource;
    }
    packed = source;
    scratchPacked = target;
  }
}
