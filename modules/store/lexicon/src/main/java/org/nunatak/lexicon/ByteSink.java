package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/** A growable byte array. Not thread-safe. */
final class ByteSink {
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  byte[] bytes;
  int length;

  ByteSink(int capacity) {
    bytes = new byte[capacity];
  }

  /** Makes room for {@code byteCount} bytes after {@link #length}. */
  void reserve(long byteCount) {
    long required = length + byteCount;
    if (required > bytes.length) {
      checkState(required <= MAX_CAPACITY, "buffer of %s bytes exceeds the maximum", required);
      // An empty sink has nothing to copy, so it need not double for a slightly longer term.
      long capacity = length == 0 ? required : 2L * bytes.length;
      bytes = Arrays.copyOf(bytes, Math.clamp(capacity, (int) required, MAX_CAPACITY));
    }
  }

  void append(byte[] source, int offset, int byteCount) {
    reserve(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }
}
