package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import org.nunatak.runtime.CheckedLines;

/**
 * The hash table of a {@link SegmentRun}: 32-bit slots in {@link CheckedLines}, probed line by
 * line. A slot holds low hash bits above the term's offset + 1, and 0 is an empty slot.
 */
final class SlotTable {
  private static final int SLOTS_PER_LINE = 2 * CheckedLines.WORD_COUNT;
  private static final int MEAN_TERMS_PER_LINE = 11;

  private final CheckedLines lines;
  private final int offsetBits;

  SlotTable(CheckedLines lines, int termCount) {
    this.lines = lines;
    offsetBits = getOffsetBits(termCount);
  }

  static int getLineCount(int termCount) {
    return termCount / MEAN_TERMS_PER_LINE + 1;
  }

  /** Returns the lines for the terms with {@code hashes}. */
  static long[] createLines(IntArrayList hashes) {
    int lineCount = getLineCount(hashes.size());
    long[] words = new long[lineCount * CheckedLines.STRIDE];
    byte[] usedSlotCounts = new byte[lineCount];
    int offsetBits = getOffsetBits(hashes.size());
    for (int offset = 0; offset < hashes.size(); offset++) {
      int hash = hashes.getInt(offset);
      int line = getHomeLine(hash, lineCount);
      while (usedSlotCounts[line] == SLOTS_PER_LINE) {
        line = (line + 1) % lineCount;
      }
      int index = usedSlotCounts[line]++;
      words[line * CheckedLines.STRIDE + index / 2] |=
          Integer.toUnsignedLong(hash << offsetBits | (offset + 1)) << (index % 2 * Integer.SIZE);
    }
    return CheckedLines.addChecksums(words);
  }

  /** Returns the first offset with the hash bits of {@code hash} that is accepted, or -1. */
  int findOffset(int hash, long[] words, IntPredicate isAccepted) {
    int tag = hash << offsetBits;
    int lineCount = lines.getLineCount();
    for (int line = getHomeLine(hash, lineCount); ; line = (line + 1) % lineCount) {
      lines.readLine(line, words, 0);
      for (int index = 0; index < SLOTS_PER_LINE; index++) {
        int slot = (int) (words[index >>> 1] >>> ((index & 1) * Integer.SIZE));
        if (slot == 0) {
          return -1;
        }
        if ((slot ^ tag) >>> offsetBits == 0 && isAccepted.test((slot ^ tag) - 1)) {
          return (slot ^ tag) - 1;
        }
      }
    }
  }

  void verifyLines() {
    lines.verifyLines();
  }

  int touchSlots(int hash) {
    return lines.touchLine(getHomeLine(hash, lines.getLineCount()));
  }

  void prefetchSlots(int hash) {
    lines.prefetchLine(getHomeLine(hash, lines.getLineCount()));
  }

  private static int getOffsetBits(int termCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(termCount);
  }

  /** Uses the high hash bits, which are independent of the low ones that a slot stores. */
  private static int getHomeLine(int hash, int lineCount) {
    return (int) ((Integer.toUnsignedLong(hash) * lineCount) >>> Integer.SIZE);
  }
}
