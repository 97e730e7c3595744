package org.nunatak.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * An array of 64-byte lines in a mapped file, each with {@value #WORD_COUNT} little-endian words
 * and their checksum. Every read verifies the values that it returns, for the cost of one cache
 * line. Thread-safe.
 */
public final class CheckedLines {
  public static final int WORD_COUNT = 7;

  /** The distance between lines in a {@code long[]}. */
  public static final int STRIDE = WORD_COUNT + 1;

  public static final int LINE_BYTES = STRIDE * Long.BYTES;

  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final MappedFile file;
  private final MemorySegment memory;
  private final long offset;
  private final int lineCount;
  private final String fileName;

  public CheckedLines(MappedFile file, long offset, int lineCount, String fileName) {
    this.file = file;
    memory = file.getMemory();
    this.offset = offset;
    this.lineCount = lineCount;
    this.fileName = fileName;
  }

  /** Writes the checksum of each line into its last element, and returns {@code lines}. */
  public static long[] addChecksums(long[] lines) {
    return addChecksums(lines, 0);
  }

  /** Adds the checksums to a part of an array that starts at the line {@code firstLine}. */
  public static long[] addChecksums(long[] lines, int firstLine) {
    for (int start = 0; start < lines.length; start += STRIDE) {
      long checksum = getSeed(firstLine + start / STRIDE);
      for (int i = 0; i < WORD_COUNT; i++) {
        checksum = mixWord(checksum, lines[start + i]);
      }
      lines[start + WORD_COUNT] = checksum;
    }
    return lines;
  }

  public int getLineCount() {
    return lineCount;
  }

  public long readWord(int line, int wordIndex) {
    long start = getLineOffset(line);
    long checksum = getSeed(line);
    long result = 0;
    for (int i = 0; i < WORD_COUNT; i++) {
      long word = memory.get(WORD, start + (long) i * Long.BYTES);
      checksum = mixWord(checksum, word);
      result |= word & (((i ^ wordIndex) - 1) >> 31);
    }
    verifyChecksum(start, checksum);
    return result;
  }

  /** Copies the words of {@code line} to {@code target[targetOffset...]}. */
  public void readLine(int line, long[] target, int targetOffset) {
    long start = getLineOffset(line);
    long checksum = getSeed(line);
    for (int i = 0; i < WORD_COUNT; i++) {
      target[targetOffset + i] = memory.get(WORD, start + (long) i * Long.BYTES);
      checksum = mixWord(checksum, target[targetOffset + i]);
    }
    verifyChecksum(start, checksum);
  }

  public void verifyLines() {
    for (int line = 0; line < lineCount; line++) {
      readWord(line, 0);
    }
  }

  /**
   * Loads {@code line} into the processor's cache and returns an arbitrary value, which the caller
   * must keep. A loop of these calls overlaps their cache misses.
   */
  public int touchLine(int line) {
    return (int) memory.get(WORD, getLineOffset(line));
  }

  /** Starts to read {@code line} from the disk. */
  public void prefetchLine(int line) {
    file.prefetch(getLineOffset(line), LINE_BYTES);
  }

  private long getLineOffset(int line) {
    return offset + (long) line * LINE_BYTES;
  }

  private void verifyChecksum(long start, long actual) {
    long expected = memory.get(WORD, start + WORD_COUNT * Long.BYTES);

    if (expected != actual) {
      throw new CorruptDataException(
          "checksum mismatch in %s at offset %d: expected %016x, actual %016x"
              .formatted(fileName, start, expected, actual));
    }
  }

  /** Is never 0, so that a zeroed line fails, and differs by line, so that a moved one does. */
  private static long getSeed(int line) {
    return line + 1L;
  }

  /** Is a bijection of each argument, so that any change within one word changes the checksum. */
  private static long mixWord(long checksum, long word) {
    return Long.rotateLeft((checksum ^ word) * 0x9e3779b97f4a7c15L, 29);
  }
}
