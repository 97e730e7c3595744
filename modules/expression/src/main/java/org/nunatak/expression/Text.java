package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.nunatak.term.TermBatchBuilder;

/** A mutable slice of UTF-8 bytes. */
final class Text {
  private static final byte[] NO_BYTES = new byte[0];

  byte[] data = NO_BYTES;
  int start;
  int end;

  void setRange(byte[] newData, int newStart, int newEnd) {
    data = newData;
    start = newStart;
    end = newEnd;
  }

  void setRange(Text other) {
    setRange(other.data, other.start, other.end);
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
    int lastOffset = other.getLength() - 1;
    if (lastOffset < 0) {
      return start;
    }
    byte first = other.data[other.start];
    byte last = other.data[other.end - 1];
    int missCount = 0;
    for (int index = start; index < end - lastOffset; index++) {
      if (data[index] == first && data[index + lastOffset] == last) {
        if (matchesAt(index, other)) {
          return index;
        }
        if ((++missCount & 0xFFF) == 0) {
          deadline.checkActive();
        }
      }
    }
    return -1;
  }

  boolean isAscii() {
    int bits = 0;
    for (int index = start; index < end; index++) {
      bits |= data[index];
    }
    return bits >= 0;
  }

  int countCodePoints() {
    int count = 0;
    for (int index = start; index < end; index++) {
      count += (data[index] & 0xC0) != 0x80 ? 1 : 0;
    }
    return count;
  }

  /** Writes this ASCII text in one case to the start of {@code target}. */
  void convertAsciiCase(boolean upperCase, byte[] target) {
    int firstLetter = upperCase ? 'a' : 'A';
    for (int index = start; index < end; index++) {
      int value = data[index];
      boolean converts = value >= firstLetter && value < firstLetter + 26;
      target[index - start] = (byte) (converts ? value ^ 0x20 : value);
    }
  }

  void appendTo(TermBatchBuilder builder) {
    builder.appendBytes(data, start, end);
  }

  @Override
  public String toString() {
    return new String(data, start, end - start, StandardCharsets.UTF_8);
  }
}
