package org.nunatak.storage.read;

import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.MemtableRun;
import org.nunatak.storage.row.VersionFilter;

/**
 * The versions in a key range of one memtable run. It never holds the run, which may be spilled.
 */
final class ArraySource extends RowSource {
  private final MemtableReference memtable;
  private final int runIndex;

  /** The first row of the last range, or -1. */
  private int startRow = -1;

  private int nextRow;
  private int endRow;

  ArraySource(VersionFilter filter, MemtableReference memtable, int runIndex) {
    super(filter);
    this.memtable = memtable;
    this.runIndex = runIndex;
  }

  /** Positions the source as {@link SegmentSource#seek} does. */
  boolean seek(KeyRange range, boolean isAhead) {
    MemtableRun run = memtable.getRun(runIndex);
    startRow =
        isAhead && startRow >= 0
            ? run.findRowAhead(range.start, startRow)
            : run.findRow(range.start);
    nextRow = startRow;
    endRow = run.findRowAhead(range.end, startRow);
    resetBuffer();
    return nextRow < endRow;
  }

  @Override
  boolean fillBuffer() {
    while (nextRow < endRow) {
      int rowCount = prepareBuffer(endRow - nextRow);
      memtable.getRun(runIndex).copyRows(nextRow, rowCount, rows);
      nextRow += rowCount;
      if (filterRows(rowCount)) {
        return true;
      }
    }
    return false;
  }
}
