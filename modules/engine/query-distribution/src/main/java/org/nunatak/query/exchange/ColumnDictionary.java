package org.nunatak.query.exchange;

/**
 * Numbers the values of a column that has few, such as classes or units, whose IDs are far apart.
 */
final class ColumnDictionary {
  private static final int MAX_SIZE = 64;
  private static final int MIN_ROWS_PER_ENTRY = 8;
  private static final int SLOT_BITS = 9;

  private ColumnDictionary() {}

  /** Returns the most entries for a column of {@code rowCount} rows. */
  static int getSizeLimit(int rowCount) {
    return Math.min(MAX_SIZE, rowCount / MIN_ROWS_PER_ENTRY);
  }

  /**
   * Replaces {@code values} by their indexes in a dictionary, which it writes to {@code words} from
   * {@code start} on, and returns its size. If that would not save space over {@code valueBits} per
   * row, it leaves the values as they are and returns 0.
   */
  static int tryEncode(long[] values, int rowCount, int valueBits, long[] words, int start) {
    int sizeLimit = getSizeLimit(rowCount);
    byte[] entriesBySlot = new byte[1 << SLOT_BITS];
    int size = 0;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      int slot = (int) ((value * Routing.GOLDEN_RATIO) >>> -SLOT_BITS);
      while (entriesBySlot[slot] != 0 && words[start + entriesBySlot[slot] - 1] != value) {
        slot = (slot + 1) & (entriesBySlot.length - 1);
      }
      if (entriesBySlot[slot] == 0) {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        if (size == sizeLimit || (size + 1) * Long.SIZE >= rowCount * (valueBits - indexBits)) {
          decodeIndexes(words, start, values, 0, row);
          return 0;
        }
        words[start + size] = value;
        entriesBySlot[slot] = (byte) ++size;
      }
      values[row] = entriesBySlot[slot] - 1L;
    }
    return size;
  }

  /** Replaces the indexes in {@code values[from..to)} by the entries at {@code words[start]}. */
  static void decodeIndexes(long[] words, int start, long[] values, int from, int to) {
    for (int i = from; i < to; i++) {
      values[i] = words[start + (int) values[i]];
    }
  }
}
