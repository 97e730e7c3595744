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
  private static final int ANALYSIS_INTERVAL_BLOCKS = 16;
  private static final int TABLE_BITS = SegmentFormat.BLOCK_SHIFT + 2;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The values of the current block. */
  final long[] values = new long[BLOCK_ROW_COUNT];

  private final long[] bases = new long[BLOCK_ROW_COUNT];
  private final long[] codes = new long[BLOCK_ROW_COUNT];
  private final short[] selectorTable = new short[1 << TABLE_BITS];
  private int baseCount;
  private int deltaWidth;
  private int analyzedBitCount;
  private int blocksUntilAnalysis;

  /** Appends the first {@code count} values to {@code output} and returns their descriptor. */
  int encodeBlock(int count, ByteBuffer output, int blockOffset) {
    long minimum = values[0];
    long maximum = values[0];
    // A vectorized comparison with the next row finds a constant column, as two of five usually
    // are.
    boolean isConstant = Arrays.equals(values, 0, count - 1, values, 1, count);
    for (int i = 1; i < count && !isConstant; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int rangeWidth = getBitLength(maximum - minimum);
    if (rangeWidth > PackedColumn.MAX_UNALIGNED_WIDTH) {
      rangeWidth = Long.SIZE;
    }
    if (rangeWidth > 2 && tryMultipleBases(count, count * rangeWidth + Long.SIZE)) {
      int codeWidth = getBitLength(baseCount - 1) + deltaWidth;
      return writeColumn(count, codeWidth, deltaWidth, output, blockOffset);
    }
    baseCount = 1;
    bases[0] = minimum;
    for (int i = 0; i < count && !isConstant; i++) {
      codes[i] = values[i] - minimum;
    }
    return writeColumn(count, rangeWidth, Math.min(rangeWidth, 63), output, blockOffset);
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
      int count, int codeWidth, int codeDeltaWidth, ByteBuffer output, int blockOffset) {
    for (int selector = baseCount - 1; selector >= 0; selector--) {
      output.putLong(bases[selector]);
    }
    int codesOffset = output.position();
    if (codeWidth > 0) {
      long pendingBits = 0;
      int pendingBitCount = 0;
      for (int i = 0; i < count; i++) {
        pendingBits |= codes[i] << pendingBitCount;
        pendingBitCount += codeWidth;
        if (pendingBitCount >= Long.SIZE) {
          output.putLong(pendingBits);
          pendingBitCount -= Long.SIZE;
          pendingBits = pendingBitCount == 0 ? 0 : codes[i] >>> (codeWidth - pendingBitCount);
        }
      }
      if (pendingBitCount > 0) {
        output.putLong(pendingBits);
      }
    }
    return PackedColumn.createDescriptor(codesOffset - blockOffset, codeWidth, codeDeltaWidth);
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
