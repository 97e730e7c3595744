package org.nunatak.storage;

import static org.nunatak.storage.SegmentFormat.LONG;

import java.lang.foreign.MemorySegment;

/**
 * Reads one column of a block in place.
 *
 * <p>Each row has a fixed-width code: a selector in the high bits and a delta in the low bits. Its
 * value is {@code bases[selector] + delta}. One base gives frame-of-reference coding, no delta bits
 * give a dictionary, and a width of 0 gives a constant.
 *
 * <p>A descriptor holds the offset of the codes within the block (16 bits), the code width (8 bits)
 * and the delta width (8 bits). The bases precede the codes.
 */
final class PackedColumn {
  /** The widest code that one unaligned 8-byte read always contains, apart from 64 bits. */
  static final int MAX_UNALIGNED_WIDTH = 57;

  private PackedColumn() {}

  static int createDescriptor(int codesOffset, int codeWidth, int deltaWidth) {
    return codesOffset << 16 | codeWidth << 8 | deltaWidth;
  }

  static long readValue(MemorySegment memory, long blockOffset, int descriptor, int row) {
    long codesOffset = blockOffset + (descriptor >>> 16);
    int codeWidth = (descriptor >>> 8) & 0xff;
    int deltaWidth = descriptor & 0xff;
    long code = readBits(memory, codesOffset, row * codeWidth) & getMask(codeWidth);
    return readBase(memory, codesOffset, code >>> deltaWidth) + (code & getMask(deltaWidth));
  }

  /** Decodes {@code count} rows to {@code target[offset]}, {@code target[offset + stride]}, etc. */
  static void decodeValues(
      MemorySegment memory,
      long blockOffset,
      int descriptor,
      int firstRow,
      int count,
      long[] target,
      int offset,
      int stride) {
    long codesOffset = blockOffset + (descriptor >>> 16);
    int codeWidth = (descriptor >>> 8) & 0xff;
    int deltaWidth = descriptor & 0xff;
    long codeMask = getMask(codeWidth);
    int bit = firstRow * codeWidth;
    if (codeWidth == 0) {
      long value = readBase(memory, codesOffset, 0);
      for (int i = 0; i < count; i++) {
        target[offset + i * stride] = value;
      }
    } else if (codeWidth == deltaWidth || codeWidth == Long.SIZE) {
      long base = readBase(memory, codesOffset, 0);
      for (int i = 0; i < count; i++, bit += codeWidth) {
        target[offset + i * stride] = base + (readBits(memory, codesOffset, bit) & codeMask);
      }
    } else {
      long deltaMask = getMask(deltaWidth);
      for (int i = 0; i < count; i++, bit += codeWidth) {
        long code = readBits(memory, codesOffset, bit) & codeMask;
        target[offset + i * stride] =
            readBase(memory, codesOffset, code >>> deltaWidth) + (code & deltaMask);
      }
    }
  }

  /** Returns the first row in [from, to), which is sorted, with at least {@code value}, or to. */
  static int findValue(
      MemorySegment memory, long blockOffset, int descriptor, int from, int to, long value) {
    int low = from;
    int length = to - from;
    if (length == 0) {
      return to;
    }
    if ((descriptor & 0xff00) == 0) {
      return readValue(memory, blockOffset, descriptor, 0) < value ? to : from;
    }
    while (length > 1) {
      int half = length >>> 1;
      // The sign of the difference selects the half without an unpredictable branch.
      long difference = readValue(memory, blockOffset, descriptor, low + half - 1) - value;
      low += half & (int) (difference >> 63);
      length -= half;
    }
    return low + (int) ((readValue(memory, blockOffset, descriptor, low) - value) >>> 63);
  }

  private static long readBits(MemorySegment memory, long codesOffset, int bit) {
    return memory.get(LONG, codesOffset + (bit >>> 3)) >>> (bit & 7);
  }

  private static long readBase(MemorySegment memory, long codesOffset, long selector) {
    return memory.get(LONG, codesOffset - Long.BYTES - selector * Long.BYTES);
  }

  private static long getMask(int width) {
    return ((1L << width) - 1) | -(width >>> 6);
  }
}
