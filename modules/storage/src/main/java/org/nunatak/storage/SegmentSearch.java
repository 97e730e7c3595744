package org.nunatak.storage;

import static org.nunatak.storage.Segment.GROUP_SHIFT;
import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;

/**
 * Finds keys in segments. The methods that find a row return the first one in [fromRow, toRow)
 * whose key is at least {@code key}, or {@code toRow}; they differ in where they expect it.
 *
 * <p>Dependent cache misses dominate a search. It therefore bisects the group prefixes on the heap,
 * fetches the index entries of one group at once, and then fetches one block at once.
 */
final class SegmentSearch {
  private static final int NEAR_ROW_COUNT = 31;

  /** Keeps the prefetching loads from being removed as dead code. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  int findRow(Segment segment, long[] key, int fromRow, int toRow) {
    return fromRow >= toRow
        ? toRow
        : searchBlocks(segment, key, fromRow >>> BLOCK_SHIFT, fromRow, toRow);
  }

  /** Expects a row in the block of {@code fromRow}. */
  int findRowAhead(Segment segment, long[] key, int fromRow, int toRow) {
    if (fromRow >= toRow) {
      return toRow;
    }
    int block = fromRow >>> BLOCK_SHIFT;
    if ((block + 1) << BLOCK_SHIFT < toRow && segment.isFirstKeyBelow(block + 1, key)) {
      return searchBlocks(segment, key, block + 1, fromRow, toRow);
    }
    return findBlockRow(segment, key, block, fromRow, toRow, true);
  }

  /** Expects {@code fromRow} or the row after it. */
  int findAdjacentRow(Segment segment, long[] key, int fromRow, int toRow) {
    int row = fromRow;
    for (int scanEnd = Math.min(toRow, fromRow + 2); row < scanEnd; row++) {
      if (!isRowBelow(segment, segment.openBlock(row >>> BLOCK_SHIFT), row & BLOCK_MASK, key)) {
        return row;
      }
    }
    return findRowAhead(segment, key, row, toRow);
  }

  /** Returns the last group in (first, last] that starts below {@code key}, or else first. */
  private static int findGroup(Segment segment, long[] key, int first, int last) {
    int low = first;
    for (int length = last - first + 1; length > 1; ) {
      int half = length >>> 1;
      low += half & segment.compareGroupKey(low + half, key);
      length -= half;
    }
    return low;
  }

  /** Returns the last block in (first, last] that starts below {@code key}, or else first. */
  private static int findBlock(Segment segment, long[] key, int first, int last) {
    int low = first;
    for (int length = last - first + 1; length > 1; ) {
      int half = length >>> 1;
      low += half & segment.compareFirstKey(low + half, key);
      length -= half;
    }
    return low;
  }

  /**
   * Finds a row that is in {@code block} or directly after it.
   *
   * @param isNear whether to expect it shortly after {@code fromRow}
   */
  private static int findBlockRow(
      Segment segment, long[] key, int block, int fromRow, int toRow, boolean isNear) {
    int blockStart = block << BLOCK_SHIFT;
    int blockOffset = segment.openBlock(block);
    int from = Math.max(fromRow - blockStart, 0);
    int to = Math.min(toRow - blockStart, BLOCK_ROW_COUNT);
    if (isNear
        && from + NEAR_ROW_COUNT < to
        && !isRowBelow(segment, blockOffset, from + NEAR_ROW_COUNT, key)) {
      to = from + NEAR_ROW_COUNT;
    }
    int low = segment.findPair(blockOffset, 0, key[0], key[1], from, to);
    if ((key[2] | key[3]) == 0 || key[1] == Long.MAX_VALUE) {
      return blockStart + low;
    }
    int high = segment.findPair(blockOffset, 0, key[0], key[1] + 1, low, to);
    return blockStart + segment.findPair(blockOffset, 2, key[2], key[3], low, high);
  }

  private int searchBlocks(Segment segment, long[] key, int firstBlock, int fromRow, int toRow) {
    int lastBlock = (toRow - 1) >>> BLOCK_SHIFT;
    int group = findGroup(segment, key, firstBlock >>> GROUP_SHIFT, lastBlock >>> GROUP_SHIFT);
    int lowBlock = Math.max(firstBlock, group << GROUP_SHIFT);
    int highBlock = Math.min(lastBlock, ((group + 1) << GROUP_SHIFT) - 1);
    prefetchSum += segment.prefetchIndex(lowBlock, highBlock);
    int block = findBlock(segment, key, lowBlock, highBlock);
    prefetchSum += segment.prefetchBlock(block);
    return findBlockRow(segment, key, block, fromRow, toRow, false);
  }

  private static boolean isRowBelow(Segment segment, int blockOffset, int blockRow, long[] key) {
    long first = segment.readValue(blockOffset, 0, blockRow);
    if (first != key[0] || (key[1] | key[2] | key[3]) == 0) {
      return first < key[0];
    }
    long second = segment.readValue(blockOffset, 1, blockRow);
    if (second != key[1] || (key[2] | key[3]) == 0) {
      return second < key[1];
    }
    long third = segment.readValue(blockOffset, 2, blockRow);
    return third != key[2] ? third < key[2] : segment.readValue(blockOffset, 3, blockRow) < key[3];
  }
}
