package org.nunatak.query.text;

/**
 * Stores numbers below 2^31 in one char if they have 15 bits, and else in two. Unlike with 7 bits
 * per byte, nearly all numbers of an index have the same length, so the branch is predictable.
 */
final class CharNumbers {
  static final int MAX_LENGTH = 2;
  private static final int CONTINUATION = 1 << 15;

  private CharNumbers() {}

  static int getLength(int number) {
    return number < CONTINUATION ? 1 : 2;
  }

  /** Returns the offset after {@code number}. */
  static int writeNumber(int number, char[] target, int offset) {
    if (number < CONTINUATION) {
      target[offset] = (char) number;
      return offset + 1;
    }
    target[offset] = (char) (number | CONTINUATION);
    target[offset + 1] = (char) (number >>> 15);
    return offset + 2;
  }

  static int readNumber(char[] source, int offset) {
    int first = source[offset];
    return first < CONTINUATION ? first : first - CONTINUATION + (source[offset + 1] << 15);
  }
}
