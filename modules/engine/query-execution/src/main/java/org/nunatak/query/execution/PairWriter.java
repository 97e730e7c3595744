package org.nunatak.query.execution;

import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;

/** Collects matching pairs of left and right rows one at a time, for a {@link BatchWriter}. */
public final class PairWriter {
  private final BatchWriter writer;
  private int[] leftRows = Buffers.NO_INTS;
  private int[] rightRows = Buffers.NO_INTS;
  private int pairCount;

  public PairWriter(BatchWriter writer) {
    this.writer = writer;
  }

  /** Adds a pair. Returns false if no further rows are needed. */
  public boolean addPair(Batch left, int leftRow, Batch right, int rightRow) {
    if (pairCount == leftRows.length) {
      if (pairCount >= writer.getFlushRowCount()) {
        if (!appendPairs(left, right)) {
          return false;
        }
      } else {
        leftRows = Buffers.ensureLength(leftRows, Math.max(16, pairCount + 1));
        rightRows = Buffers.ensureLength(rightRows, leftRows.length);
      }
    }
    leftRows[pairCount] = leftRow;
    rightRows[pairCount++] = rightRow;
    return true;
  }

  /** Pairs {@code rightRow} with each left row of a group. */
  public boolean addGroup(Batch left, KeyGroups groups, int group, Batch right, int rightRow) {
    int[] sortedRows = groups.getSortedRows();
    for (int i = groups.getGroupStart(group), end = groups.getGroupEnd(group); i < end; i++) {
      if (!addPair(left, sortedRows[i], right, rightRow)) {
        return false;
      }
    }
    return true;
  }

  /** Appends the collected pairs to the writer. Must be called before either batch changes. */
  public boolean appendPairs(Batch left, Batch right) {
    int count = pairCount;
    pairCount = 0;
    return writer.appendRows(left, leftRows, right, rightRows, count);
  }

  /** Appends every pair of a row of {@code left} and one of the first rows of {@code right}. */
  public boolean appendProduct(Batch left, Batch right, int rightRowCount) {
    for (int leftRow = 0; leftRow < left.getRowCount(); leftRow++) {
      for (int rightRow = 0; rightRow < rightRowCount; rightRow++) {
        if (!addPair(left, leftRow, right, rightRow)) {
          return false;
        }
      }
    }
    return appendPairs(left, right);
  }
}
