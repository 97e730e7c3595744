package org.nunatak.storage;

import static org.nunatak.storage.Segment.GROUP_SHIFT;
import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;

/**
 * Finds keys in segments. Each method returns the first row in [fromRow, toRow) whose key is at
 * least {@code key}, or {@code toRow}; they differ in where they expect it.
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
    int blockStart = block << BLOCK_SHIFT;
    if (blockStart + BLOCK_ROW_COUNT < toRow && segment.isFirstKeyBelow(block + 1, key)) {
      return searchBlocks(segment, key, block + 1, fromRow, toRow);
    }
    int blockOffset = segment.openBlock(block);
    int low = fromRow - blockStart;
    int high = Math.min(toRow - blockStart, BLOCK_ROW_COUNT);
    if (low + NEAR_ROW_COUNT < high
        && !isRowBelow(segment, blockOffset, low + NEAR_ROW_COUNT, key)) {
      high = low + NEAR_ROW_COUNT;
    }
    return blockStart + searchBlock(segment, blockOffset, key, low, high);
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

  /** Searches the last block from {@code firstBlock} on that can hold a key below {@code key}. */
  private int searchBlocks(Segment segment, long[] key, int firstBlock, int fromRow, int toRow) {
    int lastBlock = (toRow - 1) >>> BLOCK_SHIFT;
    int group = firstBlock >>> GROUP_SHIFT;
    for (int highGroup = lastBlock >>> GROUP_SHIFT; group < highGroup; ) {
      int middle = (group + highGroup + 1) >>> 1;
      if (segment.isGroupKeyBelow(middle, key)) {
        group = middle;
      } else {
        highGroup = middle - 1;
      }
    }
    int block = Math.max(firstBlock, group << GROUP_SHIFT);
    int highBlock = Math.min(lastBlock, ((group + 1) << GROUP_SHIFT) - 1);
    prefetchSum += segment.prefetchIndex(block, highBlock);
    while (block < highBlock) {
      int middle = (block + highBlock + 1) >>> 1;
      if (segment.isFirstKeyBelow(middle, key)) {
        block = middle;
      } else {
        highBlock = middle - 1;
      }
    }
    prefetchSum += segment.prefetchBlock(block);
    int blockStart = block << BLOCK_SHIFT;
    int low = Math.max(fromRow - blockStart, 0);
    int high = Math.min(toRow - blockStart, BLOCK_ROW_COUNT);
    return blockStart + searchBlock(segment, segment.openBlock(block), key, low, high);
  }

  private static int searchBlock(Segment segment, int blockOffset, long[] key, int from, int to) {
    int low = segment.findPair(blockOffset, 0, key[0], key[1], from, to);
    if ((key[2] | key[3]) == 0 || key[1] == Long.MAX_VALUE) {
      return low;
    }
    int high = segment.findPair(blockOffset, 0, key[0], key[1] + 1, low, to);
    return segment.findPair(blockOffset, 2, key[2], key[3], low, high);
  }

  private static boolean isRowBelow(Segment segment, int blockOffset, int blockRow, long[] key) {
    long first = segment.readValue(blockOffset, 0, blockRow);
    if (first != key[0]) {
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
