package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes the successive blocks of one column as {@link PackedColumn} describes.
 *
 * <p>Values that agree above the delta width share a base. The best delta width requires a sort, so
 * it is reused for the following blocks until it is old or compresses worse.
 */
final class ColumnEncoder {
  /** An encoding that is slower to read than a plain one must save a bit per row. */
  static final int MIN_SAVED_BYTES = BLOCK_ROW_COUNT / Byte.SIZE;

  /** A group with a wider range mixes IDs of several kinds, and so gains from several bases. */
  private static final int MAX_SINGLE_BASE_GROUP_WIDTH = 36;

  private static final int ANALYSIS_INTERVAL_BLOCKS = 16;
  private static final int TABLE_BITS = SegmentFormat.BLOCK_SHIFT + 2;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The values of the current block. */
  final long[] values = new long[BLOCK_ROW_COUNT];

  /** The codes of the last block, if it is plain and not constant. */
  final long[] codes = new long[BLOCK_ROW_COUNT];

  private final long[] bases = new long[BLOCK_ROW_COUNT];
  private final short[] selectorTable = new short[1 << TABLE_BITS];
  private int baseCount;
  private int deltaWidth;
  private int analyzedBitCount;
  private int blocksUntilAnalysis;

  /** Appends the first {@code count} values to {@code output} and returns their descriptor. */
  int encodeBlock(int count, ByteBuffer output, int blockOffset, boolean allowsEliasFano) {
    int rangeWidth = assignSingleBase(count);
    long lastElement = allowsEliasFano ? planEliasFano(count, rangeWidth) : -1;
    int singleBaseBitCount = getStoredBitCount(count, rangeWidth, lastElement);
    boolean triesBases = rangeWidth > 2 && singleBaseBitCount > 3 * count;
    if (triesBases && tryMultipleBases(count, count * rangeWidth + Long.SIZE)) {
      int codeWidth = getBitLength(baseCount - 1) + deltaWidth;
      long lastBasedElement = allowsEliasFano ? planEliasFano(count, codeWidth) : -1;
      if (getStoredBitCount(count, codeWidth, lastBasedElement) < singleBaseBitCount) {
        return writeColumn(count, codeWidth, deltaWidth, lastBasedElement, output, blockOffset);
      }
    }
    if (triesBases) {
      assignSingleBase(count);
    }
    return writeColumn(
        count, rangeWidth, Math.min(rangeWidth, 63), lastElement, output, blockOffset);
  }

  /** Like {@link #encodeBlock}, for values that are unrelated to those of the previous call. */
  int encodeGroup(int count, ByteBuffer output, int blockOffset) {
    int rangeWidth = assignSingleBase(count);
    if (rangeWidth > MAX_SINGLE_BASE_GROUP_WIDTH) {
      blocksUntilAnalysis = 0;
      return encodeBlock(count, output, blockOffset, false);
    }
    return writeColumn(count, rangeWidth, rangeWidth, -1, output, blockOffset);
  }

  /** Assigns the minimum as the only base, and the codes. Returns their width. */
  private int assignSingleBase(int count) {
    long minimum = values[0];
    long maximum = values[0];
    // A vectorized comparison with the next row finds a constant column, as two of five usually
    // are.
    if (!Arrays.equals(values, 0, count - 1, values, 1, count)) {
      for (int i = 1; i < count; i++) {
        minimum = Math.min(minimum, values[i]);
        maximum = Math.max(maximum, values[i]);
      }
      for (int i = 0; i < count; i++) {
        codes[i] = values[i] - minimum;
      }
    }
    baseCount = 1;
    bases[0] = minimum;
    int rangeWidth = getBitLength(maximum - minimum);
    return rangeWidth > PackedColumn.MAX_UNALIGNED_WIDTH ? Long.SIZE : rangeWidth;
  }

  /** Returns the last element of the codes as {@link EliasFanoCodes}, or -1 to store them plain. */
  private long planEliasFano(int count, int codeWidth) {
    long lastElement =
        codeWidth <= 2 ? -1 : EliasFanoCodes.computeLastElement(codes, count, codeWidth);
    return lastElement >= 0
            && EliasFanoCodes.getBitCount(count, lastElement) + Byte.SIZE * MIN_SAVED_BYTES
                <= count * codeWidth
        ? lastElement
        : -1;
  }

  private int getStoredBitCount(int count, int codeWidth, long lastElement) {
    return baseCount * Long.SIZE
        + (lastElement < 0 ? count * codeWidth : EliasFanoCodes.getBitCount(count, lastElement));
  }

  /** Assigns bases and codes, and returns whether they are smaller than with a single base. */
  private boolean tryMultipleBases(int count, int singleBaseBitCount) {
    if (--blocksUntilAnalysis > 0) {
      int bitCount = assignCodes(count);
      if (Math.min(bitCount, singleBaseBitCount) <= analyzedBitCount + analyzedBitCount / 8) {
        return bitCount < singleBaseBitCount;
      }
    }
    blocksUntilAnalysis = ANALYSIS_INTERVAL_BLOCKS;
    analyzedBitCount = Math.min(chooseDeltaWidth(count), singleBaseBitCount);
    return analyzedBitCount < singleBaseBitCount && assignCodes(count) < singleBaseBitCount;
  }

  /** Sets the delta width that minimizes the encoded size, and returns that size in bits. */
  private int chooseDeltaWidth(int count) {
    System.arraycopy(values, 0, codes, 0, count);
    Arrays.sort(codes, 0, count);
    int[] pairCountsByDifferingBit = new int[Long.SIZE + 1];
    for (int i = 1; i < count; i++) {
      pairCountsByDifferingBit[getBitLength(codes[i] ^ codes[i - 1])]++;
    }
    int bestBitCount = Integer.MAX_VALUE;
    int groupCount = 1;
    for (int width = Long.SIZE - 1; width >= 0; width--) {
      groupCount += pairCountsByDifferingBit[width + 1];
      int bitCount = getEncodedBitCount(count, groupCount, width);
      if (bitCount < bestBitCount) {
        bestBitCount = bitCount;
        deltaWidth = width;
      }
    }
    return bestBitCount;
  }

  /** Assigns bases and codes for the current delta width, and returns their size in bits. */
  private int assignCodes(int count) {
    Arrays.fill(selectorTable, (short) -1);
    long deltaMask = (1L << deltaWidth) - 1;
    baseCount = 0;
    for (int i = 0; i < count; i++) {
      long base = values[i] & ~deltaMask;
      int slot =
          (int) (((values[i] >>> deltaWidth) * HASH_MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
      int selector;
      while ((selector = selectorTable[slot]) >= 0 && bases[selector] != base) {
        slot = (slot + 1) & (selectorTable.length - 1);
      }
      if (selector < 0) {
        selector = baseCount++;
        selectorTable[slot] = (short) selector;
        bases[selector] = base;
      }
      codes[i] = ((long) selector << deltaWidth) | (values[i] & deltaMask);
    }
    return getEncodedBitCount(count, baseCount, deltaWidth);
  }

  private int writeColumn(
      int count,
      int codeWidth,
      int codeDeltaWidth,
      long lastElement,
      ByteBuffer output,
      int blockOffset) {
    for (int selector = baseCount - 1; selector >= 0; selector--) {
      output.putLong(bases[selector]);
    }
    int descriptor =
        PackedColumn.createDescriptor(output.position() - blockOffset, codeWidth, codeDeltaWidth);
    if (lastElement < 0) {
      PackedColumn.writeCodes(codes, count, codeWidth, output);
      return descriptor;
    }
    EliasFanoCodes.writeCodes(codes, count, codeWidth, lastElement, output);
    return descriptor | PackedColumn.ELIAS_FANO;
  }

  private static int getEncodedBitCount(int count, int baseCount, int deltaWidth) {
    int codeWidth = getBitLength(baseCount - 1) + deltaWidth;
    return codeWidth > PackedColumn.MAX_UNALIGNED_WIDTH
        ? Integer.MAX_VALUE
        : count * codeWidth + baseCount * Long.SIZE;
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
