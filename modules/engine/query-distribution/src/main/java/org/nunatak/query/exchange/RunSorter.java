package org.nunatak.query.exchange;

import java.util.Arrays;
import org.nunatak.query.table.Buffers;

/**
 * Orders rows by the highest bits in which their keys differ. The order serves only the locality of
 * lookups, so the lower bits are left unsorted.
 */
final class RunSorter {
  private static final int DIGIT_BITS = 11;
  private static final int MAX_KEY_BITS = 2 * DIGIT_BITS;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private final int[] starts = new int[1 << DIGIT_BITS];
  private long[] entries = Buffers.NO_LONGS;
  private long[] scratch = Buffers.NO_LONGS;

  /** Returns a buffer whose elements have the sorted row indexes in their low 32 bits. */
  long[] sortRows(long[] keys, int count) {
    ColumnCodec.Frame frame = ColumnCodec.Frame.fromValues(keys, count);
    int keyBits = Math.min(MAX_KEY_BITS, frame.bits());
    int lowBits = frame.bits() - keyBits;
    entries = Buffers.ensureLength(entries, count);
    scratch = Buffers.ensureLength(scratch, count);
    for (int row = 0; row < count; row++) {
      entries[row] = frame.encodeValue(keys[row]) >>> lowBits << Integer.SIZE | row;
    }
    for (int bit = 0; bit < keyBits; bit += DIGIT_BITS) {
      sortByDigit(Integer.SIZE + bit, count);
    }
    return entries;
  }

  private void sortByDigit(int shift, int count) {
    long[] source = entries;
    long[] target = scratch;
    Arrays.fill(starts, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) (source[i] >>> shift) & DIGIT_MASK]++;
    }
    for (int digit = 0, total = 0; digit < starts.length; digit++) {
      total += starts[digit];
      starts[digit] = total - starts[digit];
    }
    for (int i = 0; i < count; i++) {
      target[starts[(int) (source[i] >>> shift) & DIGIT_MASK]++] = source[i];
    }
    entries = target;
    scratch = source;
  }
}
