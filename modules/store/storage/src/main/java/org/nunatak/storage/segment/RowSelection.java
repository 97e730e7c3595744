package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import java.util.Arrays;

/**
 * The rows of a block that have one value in one column, as a bitmap. Other columns are decoded
 * only for those rows. Reusable, and used by one thread at a time.
 */
public final class RowSelection {
  private static final int WORD_COUNT = BLOCK_ROW_COUNT / Long.SIZE;

  /** The last word stays 0, so that 64 bits can be read from any row on. */
  private final long[] words = new long[WORD_COUNT + 1];

  /** The descriptor of the selecting column if its codes were compared, and otherwise 0. */
  private int selectorDescriptor;

  private int selectedCode;

  /** The rows with {@link #selectedCode} before the selected ones. */
  private int earlierRowCount;

  /** Selects the rows in [from, to) with {@code value} in {@code column}; returns their number. */
  public int selectRows(Block block, int column, long value, int from, int to) {
    int descriptor = block.readDescriptor(column);
    byte[] data = block.getData();
    selectorDescriptor = 0;
    Arrays.fill(words, 0);
    if (PackedColumn.hasNarrowCodes(descriptor)) {
      long code = PackedColumn.findCode(data, descriptor, value);
      if (code < 0) {
        return 0;
      }
      PackedColumn.markCodes(data, descriptor, code, to, words);
      selectorDescriptor = descriptor;
      selectedCode = (int) code;
    } else if (block.isConstant(column)) {
      Arrays.fill(words, 0, WORD_COUNT, block.readValue(column, 0) == value ? -1 : 0);
    } else {
      for (int row = from; row < to; row++) {
        words[row >>> 6] |= (block.readValue(column, row) == value ? 1L : 0) << row;
      }
    }
    return clipRows(from, to);
  }

  private int clipRows(int from, int to) {
    int rowCount = 0;
    earlierRowCount = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      long earlierBits = words[word] & getBitsBelow(from, word);
      earlierRowCount += Long.bitCount(earlierBits);
      words[word] = (words[word] ^ earlierBits) & getBitsBelow(to, word);
      rowCount += Long.bitCount(words[word]);
    }
    return rowCount;
  }

  private static long getBitsBelow(int row, int word) {
    return PackedColumn.getMask(Math.min(Math.max(row - word * Long.SIZE, 0), Long.SIZE));
  }

  /** Returns the number within its block of the selected row {@code index}. */
  public int getRow(int index) {
    int word = 0;
    int rank = index;
    for (; rank >= Long.bitCount(words[word]); word++) {
      rank -= Long.bitCount(words[word]);
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << rank, words[word]));
  }

  /**
   * Decodes {@code column} of the first {@code count} selected rows to {@code target[offset...]}.
   */
  public void decodeColumn(Block block, int column, int count, long[] target, int offset) {
    int descriptor = block.readDescriptor(column);
    byte[] data = block.getData();
    if (count == 0) {
      return;
    }
    if ((descriptor & PackedColumn.GROUPED) != 0
        && GroupedColumn.getSelectorDescriptor(data, descriptor) == selectorDescriptor) {
      int group = GroupedColumn.getGroupDescriptor(data, descriptor, selectedCode);
      PackedColumn.decodeValues(data, group, earlierRowCount, count, target, offset);
    } else {
      PackedColumn.decodeMarkedValues(data, descriptor, words, count, target, offset);
    }
  }
}
