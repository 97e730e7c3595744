package org.nunatak.query.exchange;

import com.google.common.math.LongMath;

/**
 * Divides the differences within a column by their common factor. An inline decimal counts
 * millionths, so one with two fraction digits saves 13 bits.
 */
final class ColumnStride {
  /** The base and the stride. */
  static final int WORD_COUNT = 2;

  /** The low bits, which tell a decimal's number of digits, are not divided. */
  private static final int KEPT_BITS = 3;

  private static final long KEPT_MASK = (1 << KEPT_BITS) - 1;
  private static final int SAMPLE_SIZE = 32;
  private static final long MIN_STRIDE = 16;

  private ColumnStride() {}

  /**
   * Replaces {@code values}, none of which is below {@code minValue}, by smaller ones in the same
   * order, and writes the parameters to {@code words[start]}. Returns false and changes nothing if
   * they have no large stride.
   */
  static boolean tryEncode(long[] values, int rowCount, long minValue, long[] words, int start) {
    long base = minValue >>> KEPT_BITS;
    long stride = 0;
    for (int row = 0; row < Math.min(rowCount, SAMPLE_SIZE) && stride != 1; row++) {
      stride = LongMath.gcd(stride, (values[row] >>> KEPT_BITS) - base);
    }
    if (rowCount < SAMPLE_SIZE || stride < MIN_STRIDE || Long.bitCount(stride) == 1) {
      return false;
    }
    // The product with the inverse is the quotient of a multiple, and larger than any for others.
    int shift = Long.numberOfTrailingZeros(stride);
    long inverse = invertOddNumber(stride >>> shift);
    long maxQuotient = Long.MAX_VALUE / stride;
    long signs = 0;
    for (int row = 0; row < rowCount; row++) {
      long quotient = Long.rotateRight(((values[row] >>> KEPT_BITS) - base) * inverse, shift);
      signs |= quotient | (maxQuotient - quotient);
    }
    if (signs < 0) {
      return false;
    }
    for (int row = 0; row < rowCount; row++) {
      long quotient = (((values[row] >>> KEPT_BITS) - base) * inverse) >>> shift;
      values[row] = quotient << KEPT_BITS | (values[row] & KEPT_MASK);
    }
    words[start] = base;
    words[start + 1] = stride;
    return true;
  }

  /** Restores {@code values[from..to)} with the parameters at {@code words[start]}. */
  static void decodeValues(long[] words, int start, long[] values, int from, int to) {
    long base = words[start];
    long stride = words[start + 1];
    for (int i = from; i < to; i++) {
      values[i] =
          (base + (values[i] >>> KEPT_BITS) * stride) << KEPT_BITS | (values[i] & KEPT_MASK);
    }
  }

  /** Each step of Newton's method doubles the correct bits of the inverse modulo 2^64. */
  private static long invertOddNumber(long number) {
    long inverse = number;
    for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
      inverse *= 2 - number * inverse;
    }
    return inverse;
  }
}
