package org.nunatak.runtime;

import java.util.function.IntToLongFunction;

/**
 * A Bloom filter in {@link CheckedLines}, with a false positive rate of about 1%. All bits of a
 * hash are in one word, so a test costs one cache miss. Hashes must be uniform in all 64 bits but
 * the lowest.
 */
public record BloomFilter(CheckedLines lines) {
  /** The number of distinct hashes for which a word is sized. */
  public static final int HASHES_PER_WORD = 5;

  public static int getLineCount(int hashCount) {
    return hashCount / (HASHES_PER_WORD * CheckedLines.WORD_COUNT) + 1;
  }

  /** Returns the lines of a filter for the hashes of the indexes below {@code hashCount}. */
  public static long[] createLines(int hashCount, IntToLongFunction hashes) {
    int lineCount = getLineCount(hashCount);
    long[] lines = new long[lineCount * CheckedLines.STRIDE];
    for (int i = 0; i < hashCount; i++) {
      long hash = hashes.applyAsLong(i);
      int word = getWordIndex(hash, lineCount * CheckedLines.WORD_COUNT);
      lines[word + word / CheckedLines.WORD_COUNT] |= getBits(hash);
    }
    return CheckedLines.addChecksums(lines);
  }

  public static int getWordIndex(long hash, int wordCount) {
    return (int) (((hash >>> 32) * wordCount) >>> 32);
  }

  /** Returns the bits that {@code hash} sets in its word. */
  public static long getBits(long hash) {
    return 1L << (hash >>> 1)
        | 1L << (hash >>> 7)
        | 1L << (hash >>> 13)
        | 1L << (hash >>> 19)
        | 1L << (hash >>> 25);
  }

  public int getWordCount() {
    return lines.getLineCount() * CheckedLines.WORD_COUNT;
  }

  /** Copies the verified words to {@code target[offset...]}. */
  public void copyWords(long[] target, int offset) {
    for (int line = 0; line < lines.getLineCount(); line++) {
      lines.readLine(line, target, offset + line * CheckedLines.WORD_COUNT);
    }
  }

  public boolean mayContain(long hash) {
    int word = getWordIndex(hash, getWordCount());
    long bits = lines.readWord(word / CheckedLines.WORD_COUNT, word % CheckedLines.WORD_COUNT);
    return (getBits(hash) & ~bits) == 0;
  }

  /** Calls {@link CheckedLines#touchLine} for the line that {@link #mayContain} will read. */
  public int touchLine(long hash) {
    return lines.touchLine(getWordIndex(hash, lines.getLineCount()));
  }
}
