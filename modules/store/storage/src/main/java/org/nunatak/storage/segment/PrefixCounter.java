package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

/** Counts distinct key prefixes in a segment, reading only the blocks at the ends of a range. */
public final class PrefixCounter {
  private PrefixCounter() {}

  /** Counts the distinct prefixes of one or two columns in the rows [fromRow, toRow). */
  public static int countPrefixes(Segment segment, int fromRow, int toRow, int prefixLength) {
    int firstWholeBlock = SegmentFormat.getBlockCount(fromRow + 1);
    int lastBlock = toRow >>> BLOCK_SHIFT;
    if (firstWholeBlock >= lastBlock) {
      return fromRow == toRow ? 0 : 1 + countChanges(segment, fromRow + 1, toRow, prefixLength);
    }
    long indexedCount =
        (long) segment.getPrefixCountBefore(lastBlock, prefixLength)
            - segment.getPrefixCountBefore(firstWholeBlock, prefixLength);
    return 1
        + countChanges(segment, fromRow + 1, firstWholeBlock << BLOCK_SHIFT, prefixLength)
        + Math.clamp(indexedCount, 0, toRow - fromRow)
        + countChanges(segment, lastBlock << BLOCK_SHIFT, toRow, prefixLength);
  }

  /** Counts the rows in [fromRow, toRow) whose prefix differs from that of the preceding row. */
  private static int countChanges(Segment segment, int fromRow, int toRow, int prefixLength) {
    Block block = new Block();
    int changeCount = 0;
    long previousFirst = 0;
    long previousSecond = 0;
    for (int row = fromRow - 1; row < toRow; row++) {
      int blockRow = block.loadRow(segment, row);
      long first = block.readValue(0, blockRow);
      long second = prefixLength > 1 ? block.readValue(1, blockRow) : 0;
      if (row >= fromRow && (first != previousFirst || second != previousSecond)) {
        changeCount++;
      }
      previousFirst = first;
      previousSecond = second;
    }
    return changeCount;
  }
}
