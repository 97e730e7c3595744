package org.nunatak.query.operator;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/**
 * A concise hash table. A bitmap marks the key positions that have rows, the number of marked
 * positions before one is its rank, and the rows are stored in rank order. A key without a match
 * usually costs one access to the bitmap, which is small enough to stay in the cache.
 */
final class JoinIndex {
  private static final int BLOCK_ROW_COUNT = 1024;

  private final KeyPositions keyPositions;

  /** For each 64 positions, their bits and then the rank of the first. */
  private final LongStore words;

  /** The index of the first row of each rank, and of the end; null if each rank has one row. */
  private final @Nullable LongStore starts;

  private final RowStore rows;

  /** Indexes {@code source}. Unless {@code needsRows}, the ranks answer every probe. */
  JoinIndex(
      QueryMemory memory,
      RowStore source,
      int width,
      KeyPositions positions,
      boolean needsRows,
      Worker worker) {
    int rowCount = source.getRowCount();
    long wordCount = positions.getPositionCount() / Long.SIZE + 1;
    this.keyPositions = positions;
    this.words = new LongStore(memory, 2 * wordCount);
    this.rows = new RowStore(memory, width);
    try (LongStore destinations = new LongStore(memory, rowCount)) {
      computePositions(source, width, destinations, worker);
      long rankCount = markPositions(destinations, rowCount, wordCount);
      this.starts = rankCount == rowCount ? null : new LongStore(memory, rankCount + 2);
      if (starts != null) {
        PipelineRun.runChunks(
            worker,
            rowCount,
            (start, end) -> {
              for (int row = start; row < end; row++) {
                destinations.setValue(row, getRank(destinations.getValue(row)));
              }
            });
        assignRows(destinations, rowCount, starts, rankCount);
      }
      if (needsRows) {
        copyRows(source, destinations, worker);
      }
    }
  }

  /** Stores each row at its destination, which is still a position if keys are unique. */
  private void copyRows(RowStore source, LongStore destinations, Worker worker) {
    rows.addEmptyRows(source.getRowCount());
    PipelineRun.runChunks(
        worker,
        source.getRowCount(),
        (start, end) -> {
          for (int row = start; row < end; row++) {
            long destination = destinations.getValue(row);
            rows.copyRow(source, row, (int) (starts == null ? getRank(destination) : destination));
          }
        });
  }

  KeyPositions getKeyPositions() {
    return keyPositions;
  }

  RowStore getRows() {
    return rows;
  }

  /** Returns whether the rank of a key is the index of its only row. */
  boolean isUnique() {
    return starts == null;
  }

  /** Returns the index of the first row of {@code rank}, which may be the number of ranks. */
  int getStart(int rank) {
    return starts == null ? rank : (int) starts.getValue(rank);
  }

  /** Stores the indexes and ranks of the {@code positions} that have rows; returns their number. */
  int findRanks(long[] positions, int count, int[] foundIndexes, int[] ranks) {
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      long position = positions[i];
      long offset = (position >>> 6) << 1;
      long bits = words.getValue(offset);
      foundIndexes[foundCount] = i;
      ranks[foundCount] =
          (int) words.getValue(offset + 1) + Long.bitCount(bits & ~(-1L << position));
      foundCount += (int) (bits >>> position) & 1;
    }
    return foundCount;
  }

  private long getRank(long position) {
    long offset = (position >>> 6) << 1;
    return words.getValue(offset + 1) + Long.bitCount(words.getValue(offset) & ~(-1L << position));
  }

  private void computePositions(RowStore source, int width, LongStore target, Worker worker) {
    PipelineRun.runChunks(
        worker,
        source.getRowCount(),
        (start, end) -> {
          long[][] columns = new long[width][];
          long[] positions = Buffers.NO_LONGS;
          for (int first = start; first < end; first += BLOCK_ROW_COUNT) {
            int count = Math.min(BLOCK_ROW_COUNT, end - first);
            source.readRows(first, count, columns);
            positions = keyPositions.computePositions(columns, count, positions);
            for (int i = 0; i < count; i++) {
              target.setValue((long) first + i, positions[i]);
            }
          }
        });
  }

  /** Fills the bitmap and returns the number of ranks. */
  private long markPositions(LongStore positions, int rowCount, long wordCount) {
    for (int row = 0; row < rowCount; row++) {
      long position = positions.getValue(row);
      long offset = (position >>> 6) << 1;
      words.setValue(offset, words.getValue(offset) | 1L << position);
    }
    long rankCount = 0;
    for (long word = 0; word < wordCount; word++) {
      words.setValue(2 * word + 1, rankCount);
      rankCount += Long.bitCount(words.getValue(2 * word));
    }
    return rankCount;
  }

  /** Replaces each rank by a row index of its own, with a counting sort. */
  private static void assignRows(LongStore ranks, int rowCount, LongStore starts, long rankCount) {
    for (int row = 0; row < rowCount; row++) {
      long index = ranks.getValue(row) + 2;
      starts.setValue(index, starts.getValue(index) + 1);
    }
    for (long index = 2; index < rankCount + 2; index++) {
      starts.setValue(index, starts.getValue(index) + starts.getValue(index - 1));
    }
    for (int row = 0; row < rowCount; row++) {
      long index = ranks.getValue(row) + 1;
      long destination = starts.getValue(index);
      starts.setValue(index, destination + 1);
      ranks.setValue(row, destination);
    }
  }
}
