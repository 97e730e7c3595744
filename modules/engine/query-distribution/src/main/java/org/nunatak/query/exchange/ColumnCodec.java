package org.nunatak.query.exchange;

import java.util.Arrays;

/**
 * Packs the non-negative values of one column of a block.
 *
 * <pre>
 * column  base; gathered bits; value count (32 bits), dictionary size (8), has stride (1),
 *         high bits (7), low bits (16); {@link ColumnDictionary} or {@link ColumnStride};
 *         run starts, if there are fewer values than rows; low parts; high parts, if they have bits
 * </pre>
 *
 * A run of equal values is stored once, and a bitmap marks the rows that start one. If the high
 * parts of the codes ascend, they are stored as their differences in unary (Elias-Fano), in about
 * two bits each.
 */
final class ColumnCodec {
  private static final int HEADER_WORD_COUNT = 3;
  private static final int MIN_SAVED_BITS = 4;
  private static final int DICTIONARY_SHIFT = 24;
  private static final long STRIDE_FLAG = 1 << 23;

  /** With fewer values, unary high parts save less than their own words. */
  static final int MIN_ORDERED_COUNT = 32;

  /**
   * Maps values to codes of {@code bits} bits, preserving their order. A code is the offset from
   * the base or, if that is much shorter, the bits that differ within the column, which suits IDs
   * of several kinds.
   */
  record Frame(long min, long gatheredBits, int bits) {
    static Frame fromValues(long[] values, int count) {
      long min = Long.MAX_VALUE;
      long max = 0;
      long varyingBits = 0;
      for (int row = 0; row < count; row++) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
        varyingBits |= values[row] ^ values[0];
      }
      return fromBounds(min, max, varyingBits);
    }

    static Frame fromBounds(long min, long max, long varyingBits) {
      int bits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
      return Long.bitCount(varyingBits) + MIN_SAVED_BITS <= bits
          ? new Frame(min, varyingBits, Long.bitCount(varyingBits))
          : new Frame(min, 0, bits);
    }

    long getBase() {
      return min & ~gatheredBits;
    }

    long encodeValue(long value) {
      return gatheredBits == 0 ? value - min : Long.compress(value, gatheredBits);
    }

    /** Returns the width of the high parts of {@code count} codes. */
    int countHighBits(int count) {
      return Math.min(bits, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count));
    }
  }

  private ColumnCodec() {}

  /** Returns the most words that a column of {@code rowCount} rows takes. */
  static int countMaxWords(int rowCount) {
    return HEADER_WORD_COUNT
        + ColumnStride.WORD_COUNT
        + rowCount
        + 1
        + 3 * Math.ceilDiv(rowCount, Long.SIZE);
  }

  /**
   * Writes a column to {@code words} from {@code start} on, and returns its end. Overwrites {@code
   * values}.
   */
  static int encodeColumn(long[] values, int rowCount, long[] words, int start) {
    Frame frame = Frame.fromValues(values, rowCount);
    int position = start + HEADER_WORD_COUNT;
    int count = rowCount;
    int repeatCount = countRepeats(values, rowCount);
    int dictionarySize =
        frame.bits < MIN_SAVED_BITS || 8 * repeatCount > 7 * rowCount
            ? 0
            : ColumnDictionary.tryEncode(values, rowCount, frame.bits, words, position);
    if (dictionarySize > 0) {
      frame = new Frame(0, 0, Integer.SIZE - Integer.numberOfLeadingZeros(dictionarySize - 1));
      position += dictionarySize;
    }
    boolean hasStride =
        dictionarySize == 0 && ColumnStride.tryEncode(values, rowCount, frame.min, words, position);
    if (hasStride) {
      frame = Frame.fromValues(values, rowCount);
      position += ColumnStride.WORD_COUNT;
    }
    if (repeatCount * frame.bits > 2 * rowCount + Long.SIZE) {
      count = collapseRuns(values, rowCount, words, position);
      position += Math.ceilDiv(rowCount, Long.SIZE);
    }
    for (int i = 0; i < count; i++) {
      values[i] = frame.encodeValue(values[i]);
    }
    int highBits = count < MIN_ORDERED_COUNT ? 0 : frame.countHighBits(count);
    if (highBits < MIN_SAVED_BITS || !isAscending(values, count, frame.bits - highBits)) {
      highBits = 0;
    }
    int lowBits = frame.bits - highBits;
    words[start] = frame.getBase();
    words[start + 1] = frame.gatheredBits;
    words[start + 2] =
        (long) count << Integer.SIZE
            | (hasStride ? STRIDE_FLAG : 0)
            | (long) dictionarySize << DICTIONARY_SHIFT
            | (long) highBits << Character.SIZE
            | lowBits;
    position = packLowParts(values, count, lowBits, words, position);
    return highBits == 0 ? position : packHighParts(values, count, lowBits, words, position);
  }

  /**
   * Reads the column at {@code words[start]} into {@code values} from {@code firstRow} on, and
   * returns its end.
   */
  static int decodeColumn(long[] words, int start, long[] values, int firstRow, int rowCount) {
    long base = words[start];
    long gatheredBits = words[start + 1];
    int count = (int) (words[start + 2] >>> Integer.SIZE);
    int dictionarySize = (int) words[start + 2] >>> DICTIONARY_SHIFT;
    int highBits = (int) words[start + 2] >>> Character.SIZE & 0x7f;
    boolean hasStride = (words[start + 2] & STRIDE_FLAG) != 0;
    int lowBits = (char) words[start + 2];
    int runStarts =
        start + HEADER_WORD_COUNT + (hasStride ? ColumnStride.WORD_COUNT : dictionarySize);
    int position = runStarts + (count < rowCount ? Math.ceilDiv(rowCount, Long.SIZE) : 0);
    position = unpackLowParts(words, position, lowBits, values, firstRow, count);
    if (highBits > 0) {
      position = unpackHighParts(words, position, lowBits, values, firstRow, count);
    }
    if (dictionarySize > 0) {
      ColumnDictionary.decodeIndexes(
          words, start + HEADER_WORD_COUNT, values, firstRow, firstRow + count);
    } else {
      for (int i = firstRow; i < firstRow + count; i++) {
        values[i] = base + (gatheredBits == 0 ? values[i] : Long.expand(values[i], gatheredBits));
      }
    }
    if (hasStride) {
      ColumnStride.decodeValues(
          words, start + HEADER_WORD_COUNT, values, firstRow, firstRow + count);
    }
    for (int row = rowCount - 1, run = count - 1; run < row; row--) {
      values[firstRow + row] = values[firstRow + run];
      run -= (int) (words[runStarts + (row >>> 6)] >>> row) & 1;
    }
    return position;
  }

  /** Returns whether no value is less than its predecessor, apart from the {@code lowBits}. */
  static boolean isAscending(long[] values, int count, int lowBits) {
    for (int i = 1; i < count; i++) {
      if (values[i] >>> lowBits < values[i - 1] >>> lowBits) {
        return false;
      }
    }
    return true;
  }

  private static int countRepeats(long[] values, int rowCount) {
    int repeatCount = 0;
    for (int row = 1; row < rowCount; row++) {
      repeatCount += (int) (((values[row] ^ values[row - 1]) - 1) >>> 63);
    }
    return repeatCount;
  }

  /** Writes the bitmap of run starts, and returns the number of values that remain. */
  private static int collapseRuns(long[] values, int rowCount, long[] words, int start) {
    Arrays.fill(words, start, start + Math.ceilDiv(rowCount, Long.SIZE), 0);
    int count = 0;
    long previous = values[0] ^ 1;
    for (int row = 0; row < rowCount; row++) {
      long value = values[row];
      long startsRun = -(value ^ previous) >>> 63;
      words[start + (row >>> 6)] |= startsRun << row;
      values[count] = value;
      count += (int) startsRun;
      previous = value;
    }
    return count;
  }

  /** Includes a word of padding, so that every value can be read from two words. */
  private static int countLowWords(int bits, int count) {
    return bits == 0 ? 0 : Math.ceilDiv(bits * count, Long.SIZE) + 1;
  }

  private static int packLowParts(long[] codes, int count, int bits, long[] words, int start) {
    if (bits == 0) {
      return start;
    }
    long mask = -1L >>> -bits;
    int position = start;
    long word = 0;
    int usedBits = 0;
    for (int i = 0; i < count; i++) {
      long value = codes[i] & mask;
      word |= value << usedBits;
      usedBits += bits;
      if (usedBits >= Long.SIZE) {
        words[position++] = word;
        usedBits -= Long.SIZE;
        word = value >>> (bits - usedBits);
      }
    }
    words[position++] = word;
    int end = start + countLowWords(bits, count);
    Arrays.fill(words, position, end, 0);
    return end;
  }

  private static int unpackLowParts(
      long[] words, int start, int bits, long[] codes, int offset, int count) {
    if (bits == 0) {
      Arrays.fill(codes, offset, offset + count, 0);
      return start;
    }
    long mask = -1L >>> -bits;
    for (int i = 0, bit = 0; i < count; i++, bit += bits) {
      int index = start + (bit >>> 6);
      codes[offset + i] = (words[index] >>> bit | words[index + 1] << 1 << ~bit) & mask;
    }
    return start + countLowWords(bits, count);
  }

  private static int packHighParts(long[] codes, int count, int lowBits, long[] words, int start) {
    int end = start + Math.ceilDiv((int) (codes[count - 1] >>> lowBits) + count, Long.SIZE);
    Arrays.fill(words, start, end, 0);
    for (int i = 0; i < count; i++) {
      int bit = (int) (codes[i] >>> lowBits) + i;
      words[start + (bit >>> 6)] |= 1L << bit;
    }
    return end;
  }

  private static int unpackHighParts(
      long[] words, int start, int lowBits, long[] codes, int offset, int count) {
    int position = start;
    for (int i = 0; i < count; position++) {
      for (long word = words[position]; word != 0; word &= word - 1, i++) {
        long bit = (long) (position - start) * Long.SIZE + Long.numberOfTrailingZeros(word);
        codes[offset + i] |= (bit - i) << lowBits;
      }
    }
    return position;
  }
}
