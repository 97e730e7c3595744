package org.nunatak.query.text;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.MappedFile;

/**
 * An immutable byte array in {@link CheckedLines}. Every read verifies what it returns, and throws
 * a {@link CorruptDataException} at damage. Thread-safe.
 */
final class CheckedBytes {
  private static final int PAYLOAD_BYTES = CheckedLines.WORD_COUNT * Long.BYTES;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle WORDS_OF_BYTES =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final MemorySegment memory;
  private final CheckedLines lines;

  /** Reads {@code memory}, which is a result of {@link #encodeBytes} or a copy of one. */
  CheckedBytes(MemorySegment memory) {
    this.memory = memory;
    lines =
        new CheckedLines(
            MappedFile.wrap(memory),
            0,
            (int) (memory.byteSize() / CheckedLines.LINE_BYTES),
            "the text index");
  }

  static MemorySegment encodeBytes(byte[] bytes) {
    int lineCount = Math.ceilDiv(bytes.length, PAYLOAD_BYTES);
    MemorySegment padded = MemorySegment.ofArray(Arrays.copyOf(bytes, lineCount * PAYLOAD_BYTES));
    long[] words = new long[lineCount * CheckedLines.STRIDE];
    for (int line = 0; line < lineCount; line++) {
      MemorySegment.copy(
          padded,
          WORD,
          (long) line * PAYLOAD_BYTES,
          words,
          line * CheckedLines.STRIDE,
          CheckedLines.WORD_COUNT);
    }
    MemorySegment encoded = MemorySegment.ofArray(new byte[words.length * Long.BYTES]);
    MemorySegment.copy(CheckedLines.addChecksums(words), 0, encoded, WORD, 0, words.length);
    return encoded;
  }

  /** Returns a buffer for {@link #copyBytes} of up to {@code maxLength} bytes. */
  static byte[] createBuffer(int maxLength) {
    return new byte[maxLength + 2 * PAYLOAD_BYTES];
  }

  MemorySegment getMemory() {
    return memory;
  }

  /** Returns the int at {@code 4 * index}, in little-endian order. */
  int getInt(int index) {
    return (int) (getWord(index / 2) >>> (index % 2 * Integer.SIZE));
  }

  int getByte(int offset) {
    return (int) (getWord(offset / Long.BYTES) >>> (offset % Long.BYTES * Byte.SIZE)) & 0xFF;
  }

  private long getWord(int index) {
    return lines.readWord(index / CheckedLines.WORD_COUNT, index % CheckedLines.WORD_COUNT);
  }

  /** Copies the lines that hold a range to {@code buffer}, and returns the range's offset there. */
  int copyBytes(int offset, int length, byte[] buffer) {
    long[] words = new long[CheckedLines.WORD_COUNT];
    int position = 0;
    for (int line = offset / PAYLOAD_BYTES; line * PAYLOAD_BYTES < offset + length; line++) {
      lines.readLine(line, words, 0);
      for (long word : words) {
        WORDS_OF_BYTES.set(buffer, position, word);
        position += Long.BYTES;
      }
    }
    return offset % PAYLOAD_BYTES;
  }

  /** Returns the little-endian long at {@code buffer[offset]}. */
  static long readLong(byte[] buffer, int offset) {
    return (long) WORDS_OF_BYTES.get(buffer, offset);
  }
}
