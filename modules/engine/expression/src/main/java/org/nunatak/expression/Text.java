package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.Words;

/** A mutable slice of UTF-8 bytes. */
final class Text {
  private static final int MAX_KEPT_BYTES = 4 << 10;
  private static final byte[] NO_BYTES = new byte[0];

  byte[] data = NO_BYTES;
  int start;
  int end;

  static Text wrapBytes(byte[] bytes) {
    Text text = new Text();
    text.setRange(bytes, 0, bytes.length);
    return text;
  }

  void setRange(byte[] newData, int newStart, int newEnd) {
    data = newData;
    start = newStart;
    end = newEnd;
  }

  void setRange(Text other) {
    setRange(other.data, other.start, other.end);
  }

  /** Like {@link #clear}, unless the array is small enough to keep without a reservation. */
  void clearIfLong() {
    if (data.length > MAX_KEPT_BYTES) {
      clear();
    }
  }

  void clear() {
    setRange(NO_BYTES, 0, 0);
  }

  int getLength() {
    return end - start;
  }

  /** Compares by code point. */
  int compareText(Text other) {
    return Arrays.compareUnsigned(data, start, end, other.data, other.start, other.end);
  }

  boolean equalsText(Text other) {
    return Arrays.equals(data, start, end, other.data, other.start, other.end);
  }

  /** Returns whether {@code other} occurs at the array index {@code index}. */
  boolean matchesAt(int index, Text other) {
    int matchEnd = index + other.getLength();
    return index >= start
        && matchEnd <= end
        && Arrays.equals(data, index, matchEnd, other.data, other.start, other.end);
  }

  /** Returns the array index of the first occurrence of {@code other}, or -1. */
  int findText(Text other, Deadline deadline) {
    return Words.findBytes(
        data, start, end, other.data, other.start, other.end, deadline::checkActive);
  }

  /** Returns the array index that is {@code count} code points after {@code from}, or the end. */
  int skipCodePoints(int from, long count) {
    int index = from;
    for (long skipped = 0; skipped < count && index < end; skipped++) {
      do {
        index++;
      } while (index < end && (data[index] & 0xC0) == 0x80);
    }
    return index;
  }

  int countCodePoints() {
    int count = 0;
    int index = start;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long word = Words.readWord(data, index);
      count += Long.BYTES - Long.bitCount(word & ~(word << 1) & Words.HIGH_BITS);
    }
    for (; index < end; index++) {
      count += (data[index] & 0xC0) != 0x80 ? 1 : 0;
    }
    return count;
  }

  /**
   * Sets this text, in an array of its own, to {@code source} with its ASCII letters in one case.
   * Returns whether {@code source} is all ASCII.
   */
  boolean setConvertedCase(Text source, boolean upperCase) {
    int length = source.getLength();
    setRange(
        data.length >= length + Long.BYTES ? data : new byte[2 * length + Long.BYTES], 0, length);
    System.arraycopy(source.data, source.start, data, 0, length);
    Words.writeWord(data, length, 0);
    long bits = 0;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = Words.readWord(data, index);
      Words.writeWord(data, index, Words.convertCase(word, upperCase));
      bits |= word;
    }
    return (bits & Words.HIGH_BITS) == 0;
  }

  /** Returns whether this is {@code -?[0-9]+(\.[0-9]+)?}, with an exponent if that is allowed. */
  boolean isNumeral(boolean allowsExponent) {
    int index = skipDigits(start < end && data[start] == '-' ? start + 1 : start);
    if (index < end && data[index] == '.') {
      index = skipDigits(index + 1);
    }
    if (allowsExponent && index + 1 < end && (data[index] | 0x20) == 'e') {
      index = skipDigits(data[index + 1] == '-' || data[index + 1] == '+' ? index + 2 : index + 1);
    }
    return index == end;
  }

  /**
   * Returns the index after the digits at {@code from}, or one beyond the end if there are none.
   */
  private int skipDigits(int from) {
    int index = from;
    while (index < end && data[index] >= '0' && data[index] <= '9') {
      index++;
    }
    return index > from ? index : end + 1;
  }

  void appendTo(TermBatchBuilder builder) {
    builder.appendBytes(data, start, end);
  }

  @Override
  public String toString() {
    return new String(data, start, end - start, StandardCharsets.UTF_8);
  }
}
