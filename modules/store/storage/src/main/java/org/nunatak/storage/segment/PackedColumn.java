package org.nunatak.storage.segment;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Reads one column of a block without unpacking the rest.
 *
 * <p>Each row has a fixed-width code: a selector in the high bits and a delta in the low bits. Its
 * value is {@code bases[selector] + delta}. One base gives frame-of-reference coding, no delta bits
 * give a dictionary, and a width of 0 gives a constant.
 *
 * <p>A descriptor holds the offset of the codes within the block (16 bits), the code width (8
 * bits), the flags {@link #GROUPED} and {@link #ELIAS_FANO}, and the delta width (6 bits). The
 * bases precede the codes.
 */
final class PackedColumn {
  /** The widest code that one unaligned 8-byte read always contains, apart from 64 bits. */
  static final int MAX_UNALIGNED_WIDTH = 57;

  /** The descriptor is that of a {@link GroupedColumn}. */
  static final int GROUPED = 1 << 7;

  /** The codes are stored as {@link EliasFanoCodes}. */
  static final int ELIAS_FANO = 1 << 6;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** For each code width, the lowest bit of each code that one unaligned read contains. */
  private static final long[] LOW_BITS_BY_WIDTH =
      IntStream.rangeClosed(0, MAX_UNALIGNED_WIDTH)
          .mapToLong(width ->
              width == 0 ? 0 : getMask(MAX_UNALIGNED_WIDTH / width * width) / getMask(width))
          .toArray();

  private PackedColumn() {}

  static long readLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  static int createDescriptor(int codesOffset, int codeWidth, int deltaWidth) {
    return (codesOffset << 16) | (codeWidth << 8) | deltaWidth;
  }

  static long readValue(byte[] data, int descriptor, int row) {
    if ((descriptor & GROUPED) != 0) {
      return GroupedColumn.readValue(data, descriptor, row);
    }
    if ((descriptor & ELIAS_FANO) == 0) {
      return readPlainValue(data, descriptor, row);
    }
    int codesOffset = descriptor >>> 16;
    long code =
        EliasFanoCodes.readElement(data, codesOffset, row) & getMask(getCodeWidth(descriptor));
    return decodeCode(data, codesOffset, code, getDeltaWidth(descriptor));
  }

  static boolean isPlain(int descriptor) {
    return (descriptor & (GROUPED | ELIAS_FANO)) == 0;
  }

  static long readPlainValue(byte[] data, int descriptor, int row) {
    return decodeCode(
        data, descriptor >>> 16, readCode(data, descriptor, row), getDeltaWidth(descriptor));
  }

  /** Returns the code of a row in a plain column. */
  static long readCode(byte[] data, int descriptor, int row) {
    int codeWidth = getCodeWidth(descriptor);
    return readBits(data, descriptor >>> 16, row * codeWidth) & getMask(codeWidth);
  }

  /** Counts the rows in [from, to) that have {@code code}, in a plain column of narrow codes. */
  static int countCodes(byte[] data, int descriptor, long code, int from, int to) {
    int width = getCodeWidth(descriptor);
    long lowBits = LOW_BITS_BY_WIDTH[width];
    long highBits = lowBits << (width - 1);
    int bitsPerRead = Long.SIZE - Long.numberOfLeadingZeros(highBits);
    int matchCount = 0;
    for (int bit = from * width, endBit = to * width; bit < endBit; bit += bitsPerRead) {
      long matches = compareCodes(readBits(data, descriptor >>> 16, bit), code, lowBits, highBits);
      matchCount += Long.bitCount(matches & highBits & ((1L << Math.min(endBit - bit, 63)) - 1));
    }
    return matchCount;
  }

  /** Sets the high bit of each code in {@code bits} that equals {@code code}. */
  private static long compareCodes(long bits, long code, long lowBits, long highBits) {
    long differences = bits ^ (code * lowBits);
    long otherBits = highBits - lowBits;
    // The sum carries into the high bit of each code that differs in another bit.
    return ~(((differences & otherBits) + otherBits) | differences);
  }

  /** Appends {@code count} codes, padded to a whole byte. */
  static void writeCodes(long[] codes, int count, int width, ByteBuffer output) {
    if (width == 0) {
      return;
    }
    int end = output.position() + Math.ceilDiv(count * width, Byte.SIZE);
    long pendingBits = 0;
    int pendingBitCount = 0;
    for (int i = 0; i < count; i++) {
      pendingBits |= codes[i] << pendingBitCount;
      pendingBitCount += width;
      if (pendingBitCount >= Long.SIZE) {
        output.putLong(pendingBits);
        pendingBitCount -= Long.SIZE;
        pendingBits = pendingBitCount == 0 ? 0 : codes[i] >>> (width - pendingBitCount);
      }
    }
    output.putLong(pendingBits).position(end);
  }

  /** Decodes {@code count} rows to {@code target[offset...]}. */
  static void decodeValues(
      byte[] data, int descriptor, int firstRow, int count, long[] target, int offset) {

    int codesOffset = descriptor >>> 16;
    int codeWidth = getCodeWidth(descriptor);
    int deltaWidth = getDeltaWidth(descriptor);
    if ((descriptor & GROUPED) != 0) {
      GroupedColumn.decodeValues(data, descriptor, firstRow, count, target, offset);
      return;
    }
    int end = offset + count;
    boolean hasOneBase = codeWidth == deltaWidth || codeWidth == Long.SIZE;
    long base = hasOneBase ? readBase(data, codesOffset, 0) : 0;
    if (codeWidth == 0) {
      Arrays.fill(target, offset, end, base);
    } else if ((descriptor & ELIAS_FANO) == 0) {
      unpackCodes(data, codesOffset, codeWidth, firstRow, base, target, offset, end);
    } else {
      EliasFanoCodes.unpackCodes(data, codesOffset, codeWidth, firstRow, base, target, offset, end);
    }
    if (!hasOneBase) {
      for (int i = offset; i < end; i++) {
        target[i] = decodeCode(data, codesOffset, target[i], deltaWidth);
      }
    }
  }

  /**
   * Returns the first row in [from, to) whose values in two columns are at least the given pair, or
   * {@code to}. The rows must be sorted by those columns.
   */
  static int findPair(
      byte[] data,
      int majorDescriptor,
      int minorDescriptor,
      long majorValue,
      long minorValue,
      int from,
      int to) {
    int codeWidth = getCodeWidth(majorDescriptor);
    boolean isSearchable =
        codeWidth == 0
            || ((majorDescriptor & ELIAS_FANO) != 0 && codeWidth == getDeltaWidth(majorDescriptor));
    if (!isSearchable) {
      return bisectRows(data, majorDescriptor, minorDescriptor, majorValue, minorValue, from, to);
    }
    int codesOffset = majorDescriptor >>> 16;
    long code = majorValue - readBase(data, codesOffset, 0);
    if (code >>> codeWidth != 0) {
      return code < 0 ? from : to;
    }
    int start =
        codeWidth == 0
            ? from
            : EliasFanoCodes.findCode(data, codesOffset, codeWidth, code, from, to);
    if (minorValue == 0) {
      return start;
    }
    int end =
        codeWidth == 0
            ? to
            : EliasFanoCodes.findCode(data, codesOffset, codeWidth, code + 1, from, to);
    return findPair(data, minorDescriptor, 0, minorValue, 0, start, end);
  }

  private static int bisectRows(
      byte[] data,
      int majorDescriptor,
      int minorDescriptor,
      long majorValue,
      long minorValue,
      int from,
      int to) {
    int low = from;
    // There are to - from + 1 possible results. A sign bit selects each half without a branch.
    for (int length = to - from + 1; length > 1; ) {
      int half = length >>> 1;
      int row = low + half - 1;
      long difference = readValue(data, majorDescriptor, row) - majorValue;
      if (minorValue != 0) {
        difference += (readValue(data, minorDescriptor, row) - minorValue) >> 63;
      }
      low += half & (int) (difference >> 63);
      length -= half;
    }
    return low;
  }

  /** Returns whether the column is plain, not constant, and one read contains at least one code. */
  static boolean hasNarrowCodes(int descriptor) {
    int codeWidth = getCodeWidth(descriptor);
    return isPlain(descriptor) && codeWidth > 0 && codeWidth <= MAX_UNALIGNED_WIDTH;
  }

  /**
   * Returns the code of {@code value}, or -1. The number of bases is not stored, so the search may
   * pass the last one. It can then only find a selector that no row has.
   */
  static long findCode(byte[] data, int descriptor, long value) {
    int codesOffset = descriptor >>> 16;
    int codeWidth = getCodeWidth(descriptor);
    int deltaWidth = getDeltaWidth(descriptor);
    int selectorLimit = Math.min(1 << (codeWidth - deltaWidth), codesOffset / Long.BYTES);
    for (int selector = 0; selector < selectorLimit; selector++) {
      long delta = value - readBase(data, codesOffset, selector);
      if (delta >>> deltaWidth == 0) {
        return (long) selector << deltaWidth | delta;
      }
    }
    return -1;
  }

  /**
   * Sets the bit of each row below {@code rowLimit} that has {@code code} in {@code words}, and
   * arbitrary later bits of the last word. Compares all codes of one read at once.
   */
  static void markCodes(byte[] data, int descriptor, long code, int rowLimit, long[] words) {
    int codesOffset = descriptor >>> 16;
    int width = getCodeWidth(descriptor);
    long lowBits = LOW_BITS_BY_WIDTH[width];
    long highBits = lowBits << (width - 1);
    int codesPerRead = Long.bitCount(lowBits);
    for (int firstRow = 0; firstRow < rowLimit; firstRow += Long.SIZE) {
      int endRow = Math.min(rowLimit, firstRow + Long.SIZE);
      long matches = 0;
      for (int row = firstRow; row < endRow; row += codesPerRead) {
        long equalBits =
            compareCodes(readBits(data, codesOffset, row * width), code, lowBits, highBits);
        matches |= Long.compress(equalBits, highBits) << row;
      }
      words[firstRow >>> 6] = matches;
    }
  }

  /**
   * Decodes the first {@code count} rows whose bits are set in {@code rowBits} to {@code
   * target[offset...]}. The last word of {@code rowBits} is beyond the block.
   */
  static void decodeMarkedValues(
      byte[] data, int descriptor, long[] rowBits, int count, long[] target, int offset) {
    int codesOffset = descriptor >>> 16;
    int codeWidth = getCodeWidth(descriptor);
    int deltaWidth = getDeltaWidth(descriptor);
    int end = offset + count;
    if (codeWidth == 0) {
      Arrays.fill(target, offset, end, readBase(data, codesOffset, 0));
    } else if ((descriptor & ELIAS_FANO) != 0) {
      boolean hasOneBase = codeWidth == deltaWidth;
      long base = hasOneBase ? readBase(data, codesOffset, 0) : 0;
      EliasFanoCodes.unpackMarkedCodes(
          data, codesOffset, codeWidth, rowBits, base, target, offset, end);
      for (int i = offset; i < end && !hasOneBase; i++) {
        target[i] = decodeCode(data, codesOffset, target[i], deltaWidth);
      }
    } else {
      for (int i = offset, word = 0; i < end; word++) {
        for (long bits = rowBits[word]; bits != 0 && i < end; bits &= bits - 1) {
          target[i++] =
              readValue(data, descriptor, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
        }
      }
    }
  }

  /** Writes {@code base} plus each code, taking as many codes from one read as it contains. */
  static void unpackCodes(
      byte[] data,
      int codesOffset,
      int width,
      int firstRow,
      long base,
      long[] target,
      int start,
      int end) {
    long mask = getMask(width);
    int bit = firstRow * width;
    int i = start;
    if (4 * width <= MAX_UNALIGNED_WIDTH) {
      for (; i < end - 3; i += 4, bit += 4 * width) {
        long bits = readBits(data, codesOffset, bit);
        target[i] = base + (bits & mask);
        target[i + 1] = base + ((bits >>> width) & mask);
        target[i + 2] = base + ((bits >>> (2 * width)) & mask);
        target[i + 3] = base + ((bits >>> (3 * width)) & mask);
      }
    } else if (2 * width <= MAX_UNALIGNED_WIDTH) {
      for (; i < end - 1; i += 2, bit += 2 * width) {
        long bits = readBits(data, codesOffset, bit);
        target[i] = base + (bits & mask);
        target[i + 1] = base + ((bits >>> width) & mask);
      }
    }
    for (; i < end; i++, bit += width) {
      target[i] = base + (readBits(data, codesOffset, bit) & mask);
    }
  }

  private static long decodeCode(byte[] data, int codesOffset, long code, int deltaWidth) {
    return readBase(data, codesOffset, (int) (code >>> deltaWidth))
        + (code & ((1L << deltaWidth) - 1));
  }

  static int getCodeWidth(int descriptor) {
    return (descriptor >>> 8) & 0xff;
  }

  private static int getDeltaWidth(int descriptor) {
    return descriptor & (ELIAS_FANO - 1);
  }

  static long readBits(byte[] data, int codesOffset, int bit) {
    return readLong(data, codesOffset + (bit >>> 3)) >>> (bit & 7);
  }

  private static long readBase(byte[] data, int codesOffset, int selector) {
    return readLong(data, codesOffset - Long.BYTES - selector * Long.BYTES);
  }

  static long getMask(int width) {
    return ((1L << width) - 1) | -(width >>> 6);
  }
}
