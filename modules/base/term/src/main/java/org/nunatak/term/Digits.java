package org.nunatak.term;

import java.util.stream.LongStream;

/** Decimal digits in byte arrays. */
final class Digits {
  /** The most digits that always fit in a long. */
  static final int MAX_COUNT = 18;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_COUNT + 1).toArray();

  private Digits() {}

  static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the value of {@code data[start, end)}, or -1 unless it is 1 to 18 digits. */
  static long parseDigits(byte[] data, int start, int end) {
    if (end <= start || end - start > MAX_COUNT) {
      return -1;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      if (!isDigit(data[index])) {
        return -1;
      }
      value = value * 10 + (data[index] - '0');
    }
    return value;
  }

  /** Like {@link #parseDigits}, but also returns -1 for a redundant leading zero. */
  static long parseUnpadded(byte[] data, int start, int end) {
    return end - start > 1 && data[start] == '0' ? -1 : parseDigits(data, start, end);
  }

  /** Returns the index of the first byte of {@code data[start, end)} that is no digit, or end. */
  static int skipDigits(byte[] data, int start, int end) {
    int index = start;
    while (index < end && isDigit(data[index])) {
      index++;
    }
    return index;
  }

  static int countDigits(long value) {
    int count = 1;
    while (count <= MAX_COUNT && value >= POWERS_OF_TEN[count]) {
      count++;
    }
    return count;
  }

  /** Writes the last {@code width} digits of {@code value} and returns the end offset. */
  static int writeDigits(long value, int width, byte[] target, int offset) {
    long remaining = value;
    for (int index = offset + width - 1; index >= offset; index--) {
      target[index] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return offset + width;
  }
}
