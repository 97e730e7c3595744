package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.PackedColumn.getMask;
import static org.nunatak.storage.segment.PackedColumn.readLong;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores the codes of a {@link PackedColumn} that mostly ascend, such as a leading column or the
 * subjects of a few objects. Each descent adds 2^codeWidth to the following codes, which makes the
 * sequence monotone. Its low bits are packed. For the high bits, row i sets bit (high + i) of a bit
 * vector, so a run of equal codes takes about one bit per row.
 *
 * <pre>
 * low width:1, word count:1, rows before each of the words 1 to 8:1 * 8, word:8 * n, low bits
 * </pre>
 */
final class EliasFanoCodes {
  /** Leaves room in a long for one descent per row. */
  private static final int MAX_CODE_WIDTH = 54;

  private static final int MAX_WORD_COUNT = 1 + Long.BYTES;
  private static final int MAX_HIGH_PART =
      MAX_WORD_COUNT * Long.SIZE - SegmentFormat.BLOCK_ROW_COUNT;
  private static final int WORD_COUNT_OFFSET = 1;
  private static final int RANKS_OFFSET = 2;
  private static final int HEADER_BYTES = RANKS_OFFSET + Long.BYTES;
  private static final long BYTE_LOW_BITS = 0x0101010101010101L;
  private static final long BYTE_HIGH_BITS = BYTE_LOW_BITS << 7;

  private EliasFanoCodes() {}

  /** Returns the last element of the monotone sequence, or -1 if the codes are too wide. */
  static long computeLastElement(long[] codes, int count, int codeWidth) {
    if (codeWidth > MAX_CODE_WIDTH) {
      return -1;
    }
    long descentCount = 0;
    for (int i = 1; i < count; i++) {
      descentCount += (codes[i] - codes[i - 1]) >>> 63;
    }
    return (descentCount << codeWidth) + codes[count - 1];
  }

  static int getBitCount(int count, long lastElement) {
    int lowWidth = chooseLowWidth(lastElement);
    return Byte.SIZE * HEADER_BYTES
        + Long.SIZE * getWordCount(count, lastElement >>> lowWidth)
        + count * lowWidth;
  }

  /** Appends the codes, and overwrites them with their low bits. */
  static void writeCodes(
      long[] codes, int count, int codeWidth, long lastElement, ByteBuffer output) {
    int lowWidth = chooseLowWidth(lastElement);
    long lowMask = getMask(lowWidth);
    long[] words = new long[MAX_WORD_COUNT];
    long descentSum = 0;
    long previousCode = 0;
    for (int i = 0; i < count; i++) {
      descentSum += ((codes[i] - previousCode) >>> 63) << codeWidth;
      previousCode = codes[i];
      long element = descentSum + previousCode;
      int position = (int) (element >>> lowWidth) + i;
      words[position >>> 6] |= 1L << position;
      codes[i] = element & lowMask;
    }
    int wordCount = getWordCount(count, lastElement >>> lowWidth);
    output.put((byte) lowWidth).put((byte) wordCount);
    for (int word = 0, rank = 0; word < MAX_WORD_COUNT - 1; word++) {
      rank += Long.bitCount(words[word]);
      output.put((byte) Math.min(rank, 0xff));
    }
    for (int word = 0; word < wordCount; word++) {
      output.putLong(words[word]);
    }
    PackedColumn.writeCodes(codes, count, lowWidth, output);
  }

  /** Returns the element of {@code row}, whose low bits are its code. */
  static long readElement(byte[] data, int offset, int row) {
    int lowWidth = data[offset];
    long lowBits = PackedColumn.readBits(data, getLowBitsOffset(data, offset), row * lowWidth);
    return (long) (findPosition(data, offset, row) - row) << lowWidth
        | (lowBits & ((1L << lowWidth) - 1));
  }

  /** Writes {@code base} plus the code of each row from {@code firstRow} on. */
  static void unpackCodes(
      byte[] data,
      int offset,
      int codeWidth,
      int firstRow,
      long base,
      long[] target,
      int start,
      int end) {
    if (start == end) {
      return;
    }
    int lowWidth = data[offset];
    if (lowWidth == 0) {
      Arrays.fill(target, start, end, 0);
    } else {
      PackedColumn.unpackCodes(
          data, getLowBitsOffset(data, offset), lowWidth, firstRow, 0, target, start, end);
    }
    long mask = getMask(codeWidth);
    int position = findPosition(data, offset, firstRow);
    long firstMask = -1L << position;
    for (int i = start, word = position >>> 6; i < end; word++, firstMask = -1) {
      long bits = readLong(data, offset + HEADER_BYTES + word * Long.BYTES) & firstMask;
      int highOffset = word * Long.SIZE - firstRow + start;
      for (int limit = Math.min(end, i + Long.bitCount(bits)); i < limit; i++) {
        long high = (long) highOffset - i + Long.numberOfTrailingZeros(bits);
        target[i] = base + ((high << lowWidth | target[i]) & mask);
        bits &= bits - 1;
      }
    }
  }

  /**
   * Writes {@code base} plus the code of each row whose bit is set in {@code rowBits}. Depositing
   * those bits in the set bits of the vector gives the positions of their rows without a search.
   */
  static void unpackMarkedCodes(
      byte[] data,
      int offset,
      int codeWidth,
      long[] rowBits,
      long base,
      long[] target,
      int start,
      int end) {
    int lowWidth = data[offset];
    int lowBitsOffset = getLowBitsOffset(data, offset);
    long lowMask = getMask(lowWidth);
    long mask = getMask(codeWidth);
    for (int i = start, word = 0, firstRow = 0; i < end; word++) {
      long bits = readLong(data, offset + HEADER_BYTES + word * Long.BYTES);
      long rows =
          rowBits[firstRow >>> 6] >>> firstRow | rowBits[(firstRow >>> 6) + 1] << 1 << ~firstRow;
      long positions = Long.expand(rows, bits);
      long firstHigh = (long) word * Long.SIZE - firstRow;
      for (; positions != 0 && i < end; positions &= positions - 1, rows &= rows - 1) {
        int row = Long.numberOfTrailingZeros(rows);
        long code = firstHigh + Long.numberOfTrailingZeros(positions) - row;
        if (lowWidth > 0) {
          code =
              code << lowWidth
                  | (PackedColumn.readBits(data, lowBitsOffset, (firstRow + row) * lowWidth)
                      & lowMask);
        }
        target[i++] = base + (code & mask);
      }
      firstRow += Long.bitCount(bits);
    }
  }

  /**
   * Returns the first row in [from, to) whose code is at least {@code code}, or {@code to}. The
   * codes of these rows must not descend, and {@code code} is at most 2^codeWidth.
   */
  static int findCode(byte[] data, int offset, int codeWidth, long code, int from, int to) {
    if (from >= to) {
      return from;
    }
    long element = from == 0 ? code : (readElement(data, offset, from) & -1L << codeWidth) + code;
    int lowWidth = data[offset];
    long high = element >>> lowWidth;
    long low = element - (high << lowWidth);
    int row = Math.clamp(countRowsBelow(data, offset, high), from, to);
    if (low == 0) {
      return row;
    }
    int lowBitsOffset = getLowBitsOffset(data, offset);
    long lowMask = getMask(lowWidth);
    int endRow = Math.clamp(countRowsBelow(data, offset, high + 1), from, to);
    for (int length = endRow - row + 1; length > 1; ) {
      int half = length >>> 1;
      long bits = PackedColumn.readBits(data, lowBitsOffset, (row + half - 1) * lowWidth);
      row += half & (int) (((bits & lowMask) - low) >> 63);
      length -= half;
    }
    return row;
  }

  /** Returns the number of set bits before the clear bit that ends the high part below this. */
  private static int countRowsBelow(byte[] data, int offset, long high) {
    if (high == 0) {
      return 0;
    }
    long skippedCount = high - 1;
    for (int word = 0; word < data[offset + WORD_COUNT_OFFSET]; word++) {
      long clearBits = ~readLong(data, offset + HEADER_BYTES + word * Long.BYTES);
      if (skippedCount < Long.bitCount(clearBits)) {
        int bit = Long.numberOfTrailingZeros(Long.expand(1L << skippedCount, clearBits));
        return word * Long.SIZE + bit - (int) (high - 1);
      }
      skippedCount -= Long.bitCount(clearBits);
    }
    return SegmentFormat.BLOCK_ROW_COUNT;
  }

  /** Returns the position of the bit that {@code row} has set, without a branch. */
  private static int findPosition(byte[] data, int offset, int row) {
    long ranks = readLong(data, offset + RANKS_OFFSET);
    long rows = row * BYTE_LOW_BITS;
    // Sets the high bit of each byte whose unsigned rank is at most the row.
    long comparison =
        (((rows | BYTE_HIGH_BITS) - (ranks & ~BYTE_HIGH_BITS)) | (ranks ^ rows)) ^ (ranks & ~rows);
    int word =
        Math.min(Long.bitCount(comparison & BYTE_HIGH_BITS), data[offset + WORD_COUNT_OFFSET] - 1);
    int rank = data[offset + RANKS_OFFSET - 1 + word] & 0xff & (-word >> 31);
    long bits = readLong(data, offset + HEADER_BYTES + word * Long.BYTES);
    return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << (row - rank), bits));
  }

  private static int getLowBitsOffset(byte[] data, int offset) {
    return offset + HEADER_BYTES + data[offset + WORD_COUNT_OFFSET] * Long.BYTES;
  }

  private static int chooseLowWidth(long lastElement) {
    return Long.SIZE - Long.numberOfLeadingZeros(lastElement / (MAX_HIGH_PART + 1));
  }

  private static int getWordCount(int count, long lastHighPart) {
    return Math.ceilDiv(count + (int) lastHighPart, Long.SIZE);
  }
}
