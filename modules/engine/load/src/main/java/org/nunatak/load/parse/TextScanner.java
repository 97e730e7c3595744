package org.nunatak.load.parse;

import com.google.common.base.Utf8;
import org.nunatak.term.Words;

/**
 * Scans UTF-8 text 8 bytes at a time. In a mask from a {@code match} method, the lowest set bit is
 * the high bit of the first matching byte; higher bits may be wrong, which makes it cheaper than
 * the exact masks of {@link Words}.
 */
final class TextScanner {
  private TextScanner() {}

  static long matchBelow(long word, int bound) {
    return (word - Words.repeatByte(bound)) & ~word & Words.HIGH_BITS;
  }

  static long matchEqual(long word, int value) {
    return matchBelow(word ^ Words.repeatByte(value), 1);
  }

  static boolean isLetter(int character) {
    return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isLineEnd(int character) {
    return character == '\n' || character == '\r';
  }

  /** Returns the number of line ends (LF, CRLF or CR) in {@code data[0, end)}. */
  static int countLines(byte[] data, int end) {
    int count = 0;
    int index = 0;
    while (index < end) {
      if (index <= end - Long.BYTES) {
        long mask = matchBelow(Words.readWord(data, index), '\r' + 1);
        if (mask == 0) {
          index += Long.BYTES;
          continue;
        }
        index += Words.getFirstOffset(mask);
      }
      byte value = data[index++];
      if (value == '\n' || (value == '\r' && (index == end || data[index] != '\n'))) {
        count++;
      }
    }
    return count;
  }

  /** Returns the length of the non-ASCII character at {@code index}, or 0 if it is not UTF-8. */
  static int getSequenceLength(byte[] data, int index, int end) {
    int length = Integer.numberOfLeadingZeros(~data[index] & 0xff) - 24;
    return length <= end - index && Utf8.isWellFormed(data, index, length) ? length : 0;
  }
}
