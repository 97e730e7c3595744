package org.nunatak.storage.row;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Searches, sorts and merges runs of {@link Rows}. Positions are row indexes. */
public final class SortedRows {
  public static final LongBuffer EMPTY = LongBuffer.allocate(0);

  private SortedRows() {}

  public static int getRowCount(LongBuffer run) {
    return run.limit() / Rows.WIDTH;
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

  /** Merges two runs on the heap, of which the second should have far fewer rows. */
  @SuppressWarnings("ByteBufferBackingArray")
  public // Runs on the heap wrap whole arrays.
  static LongBuffer mergeRuns(LongBuffer longer, LongBuffer shorter) {
    if (longer.limit() == 0 || shorter.limit() == 0) {
      return longer.limit() == 0 ? shorter : longer;
    }
    return LongBuffer.wrap(mergeRows(longer.array(), shorter.array()));
  }

  /** Returns the rows outside {@code range}. */
  public static LongBuffer removeRange(LongBuffer run, KeyRange range) {
    MemtableRun searchedRun = new MemtableRun.HeapRun(run);
    int startRow = searchedRun.findRow(range.start);
    int start = startRow * Rows.WIDTH;
    int end = searchedRun.findRowAhead(range.end, startRow) * Rows.WIDTH;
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
