package org.nunatak.storage.read;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.SegmentFormat;

/**
 * Merges a large clean run, the base, with the few rows that other sources lay over it. Blocks of
 * the base without such a row are decoded straight to the output. In the others, one pass over the
 * decoded keys selects the output rows, and one pass per column gathers them.
 */
final class OverlayMerger {
  private static final int MAX_BASE_ROW_COUNT = SegmentFormat.BLOCK_ROW_COUNT;

  private final SourceHeap overlay;

  /** The key columns of the decoded base rows, and after them those of selected overlay rows. */
  private final long[][] keys;

  /** The index in {@link #keys} of each output row. */
  private final int[] selection;

  private final int baseCapacity;

  /** The part of the block that the decoded rows are from. */
  private int firstBlockRow;

  private int blockRowLimit;

  private int nextIndex;
  private int decodedCount;

  /** Creates a merger for bases of up to {@code baseRowCount} rows. */
  OverlayMerger(SourceHeap overlay, int baseRowCount) {
    this.overlay = overlay;
    baseCapacity = Math.min(baseRowCount, MAX_BASE_ROW_COUNT);
    keys = new long[Rows.KEY_WIDTH][baseCapacity + baseCapacity / 2];
    selection = new int[keys[0].length];
  }

  /** Prepares for a new base, or returns false if its {@code rowCount} exceeds the capacity. */
  boolean tryReset(int rowCount) {
    nextIndex = 0;
    decodedCount = 0;
    return Math.min(rowCount, MAX_BASE_ROW_COUNT) <= baseCapacity;
  }

  /**
   * Consumes at least one row of the non-empty {@code base} or of the overlay, copies up to {@code
   * limit} rows to {@code columns}, and returns their count.
   */
  int mergeRows(SegmentSource base, long[] @Nullable [] columns, int offset, int limit) {
    if (overlay.getSize() == 0) {
      return base.readUnbuffered(columns, offset, limit);
    }
    if (nextIndex == decodedCount) {
      if (!base.skipZones()) {
        return 0;
      }
      Block block = base.loadBlock();
      RowSource first = overlay.getFirst();
      firstBlockRow = base.getBlockRow();
      blockRowLimit = firstBlockRow + base.getBlockRowCount();
      if (block.isRowBelow(blockRowLimit - 1, first.rows, first.offset)) {
        return base.readBlock(columns, offset, limit);
      }
      decodeKeys(base, block);
    }
    int rowCount = selectRows(base, Math.min(limit, selection.length));
    for (int column = 0; column < columns.length; column++) {
      long[] target = columns[column];
      if (target != null) {
        long[] source = keys[column];
        for (int i = 0; i < rowCount; i++) {
          target[offset + i] = source[selection[i]];
        }
      }
    }
    return rowCount;
  }

  private void decodeKeys(SegmentSource base, Block block) {
    nextIndex = 0;
    if (base.hasSelection()) {
      decodedCount = base.selectBlockRows();
      for (int column = 0; column < Rows.KEY_WIDTH; column++) {
        base.getSelection().decodeColumn(block, column, decodedCount, keys[column], 0);
      }
    } else {
      decodedCount = blockRowLimit - firstBlockRow;
      for (int column = 0; column < Rows.KEY_WIDTH; column++) {
        block.decodeColumn(column, firstBlockRow, decodedCount, keys[column], 0);
      }
    }
  }

  /** Returns the number within its block of the decoded row at {@code index}, or the limit. */
  private int getBlockRow(SegmentSource base, int index) {
    if (index == decodedCount) {
      return blockRowLimit;
    }
    return base.hasSelection() ? base.getSelection().getRow(index) : firstBlockRow + index;
  }

  /** Fills {@link #selection} and returns its length. */
  private int selectRows(SegmentSource base, int limit) {
    long[] firstValues = keys[0];
    long[] secondValues = keys[1];
    long[] thirdValues = keys[2];
    long[] fourthValues = keys[3];
    int index = nextIndex;
    int overlayIndex = baseCapacity;
    int rowCount = 0;
    while (overlayIndex < selection.length && overlay.getSize() > 0) {
      RowSource source = overlay.getFirst();
      long first = source.rows[source.offset];
      long second = source.rows[source.offset + 1];
      long third = source.rows[source.offset + 2];
      long fourth = source.rows[source.offset + 3];
      int indexLimit = Math.min(decodedCount, index + limit - rowCount);
      for (; index < indexLimit; index++) {
        // A subtraction with borrows compares four columns with one branch.
        long difference = thirdValues[index] - third + ((fourthValues[index] - fourth) >> 63);
        difference = secondValues[index] - second + (difference >> 63);
        if (firstValues[index] - first + (difference >> 63) >= 0) {
          break;
        }
        selection[rowCount++] = index;
      }
      if (index == indexLimit) {
        break;
      }
      long version = source.getVersion();
      if (((thirdValues[index] ^ third)
              | (firstValues[index] ^ first)
              | (secondValues[index] ^ second)
              | (fourthValues[index] ^ fourth))
          == 0) {
        version = Math.max(version, base.readVersion(getBlockRow(base, index++)));
      }
      firstValues[overlayIndex] = first;
      secondValues[overlayIndex] = second;
      thirdValues[overlayIndex] = third;
      fourthValues[overlayIndex] = fourth;
      selection[rowCount] = overlayIndex;
      int visibleCount = Rows.isRetraction(version) ? 0 : 1;
      rowCount += visibleCount;
      overlayIndex += visibleCount;
      overlay.skipKey();
    }
    base.skipRows(getBlockRow(base, index) - base.getBlockRow());
    nextIndex = index;
    return rowCount;
  }
}
