package org.nunatak.storage;

/** The versions in a key range of one memtable run. */
final class ArraySource extends RowSource {
  private final long[] run;

  /** The first row of the last range, or -1. */
  private int startRow = -1;

  private int nextRow;
  private int endRow;

  ArraySource(VersionFilter filter, long[] run) {
    super(filter);
    this.run = run;
  }

  /** Positions the source as {@link SegmentSource#seek} does. */
  boolean seek(KeyRange range, boolean isAhead) {
    startRow =
        isAhead && startRow >= 0
            ? SortedRows.findRowAhead(run, range.start, startRow)
            : SortedRows.findRow(run, range.start, 0, SortedRows.getRowCount(run));
    nextRow = startRow;
    endRow = SortedRows.findRowAhead(run, range.end, startRow);
    resetBuffer();
    return nextRow < endRow;
  }

  @Override
  boolean fillBuffer() {
    while (nextRow < endRow) {
      for (int fillEnd = nextRow + prepareBuffer(endRow - nextRow); nextRow < fillEnd; nextRow++) {
        offerRow(run, nextRow * Rows.WIDTH);
      }
      if (limit > 0) {
        return true;
      }
    }
    return false;
  }
}
