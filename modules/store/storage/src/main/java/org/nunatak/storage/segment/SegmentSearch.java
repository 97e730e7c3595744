package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.Segment.GROUP_SHIFT;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

/**
 * Finds keys in segments. The methods that find a row return the first one in [fromRow, toRow)
 * whose key is at least {@code key}, or {@code toRow}; they differ in where they expect it.
 *
 * <p>Dependent cache misses dominate a search. It therefore bisects the group prefixes on the heap,
 * fetches the index entries of one group at once, and then copies one block. The index only guides
 * it: verified rows on both sides of the result prove that it is right.
 */
public final class SegmentSearch {
  private static final int NEAR_ROW_COUNT = 31;

  /** The block that was read last, which is usually that of the last result. */
  public final Block block = new Block();

  /** Keeps the prefetching loads from being removed as dead code. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  public int findRow(Segment segment, long[] key, int fromRow, int toRow) {
    return fromRow >= toRow
        ? toRow
        : searchBlocks(segment, key, fromRow >>> BLOCK_SHIFT, fromRow, toRow);
  }

  /** Expects a row in the block of {@code fromRow}. */
  public int findRowAhead(Segment segment, long[] key, int fromRow, int toRow) {
    if (fromRow >= toRow) {
      return toRow;
    }
    int index = fromRow >>> BLOCK_SHIFT;
    if ((index + 1) << BLOCK_SHIFT < toRow && segment.compareFirstKey(index + 1, key) < 0) {
      return segment.isLastKeyBelow(key)
          ? toRow
          : searchBlocks(segment, key, index + 1, fromRow, toRow);
    }
    return findBlockRow(segment, key, index, fromRow, toRow, true);
  }

  /** Expects {@code fromRow} or the row after it. */
  public int findAdjacentRow(Segment segment, long[] key, int fromRow, int toRow) {
    int row = fromRow;
    for (int scanEnd = Math.min(toRow, fromRow + 2); row < scanEnd; row++) {
      if (!block.isRowBelow(block.loadRow(segment, row), key, 0)) {
        return row;
      }
    }
    return findRowAhead(segment, key, row, toRow);
  }

  /** Returns the last block in (first, last] that starts below {@code key}, or else first. */
  public int findBlock(Segment segment, long[] key, int first, int last) {
    int group = first >>> GROUP_SHIFT;
    for (int length = (last >>> GROUP_SHIFT) - group + 1; length > 1; ) {
      int half = length >>> 1;
      group += half & segment.compareGroupKey(group + half, key);
      length -= half;
    }
    int low = Math.max(first, group << GROUP_SHIFT);
    int high = Math.min(last, ((group + 1) << GROUP_SHIFT) - 1);
    prefetchSum += segment.touchIndex(low, high);
    for (int length = high - low + 1; length > 1; ) {
      int half = length >>> 1;
      low += half & segment.compareFirstKey(low + half, key);
      length -= half;
    }
    return low;
  }

  private int searchBlocks(Segment segment, long[] key, int firstBlock, int fromRow, int toRow) {
    try {
      int index = findBlock(segment, key, firstBlock, (toRow - 1) >>> BLOCK_SHIFT);
      return findBlockRow(segment, key, index, fromRow, toRow, false);
    } catch (InternalError failure) {
      throw segment.reportUnreadablePage(failure);
    }
  }

  /**
   * Finds a row that is in block {@code index} or directly after it.
   *
   * @param isNear whether to expect it shortly after {@code fromRow}
   */
  private int findBlockRow(
      Segment segment, long[] key, int index, int fromRow, int toRow, boolean isNear) {
    block.load(segment, index);
    int blockStart = index << BLOCK_SHIFT;
    int from = Math.max(fromRow - blockStart, 0);
    int to = Math.min(toRow - blockStart, BLOCK_ROW_COUNT);
    if (isNear && from + NEAR_ROW_COUNT < to && !block.isRowBelow(from + NEAR_ROW_COUNT, key, 0)) {
      to = from + NEAR_ROW_COUNT;
    }
    int row = blockStart + block.findRow(key, from, to);
    if ((row & BLOCK_MASK) == 0
        && row > fromRow
        && row < toRow
        && (row == blockStart || block.isRowBelow(block.loadRow(segment, row), key, 0))) {
      throw segment.reportCorruption("the index contradicts block %d".formatted(index));
    }
    return row;
  }
}
