package org.nunatak.query.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/**
 * A concise hash table. A bitmap marks the key positions that have rows, the number of marked
 * positions before one is its rank, and the rows are stored in rank order. A key without a match
 * usually costs one access to the bitmap, which is small enough to stay in the cache.
 *
 * <p>Threads build it in partitions of the positions, each of which fits the cache of a core. The
 * ranks of a partition start at the index of its first row, so no partition waits for another.
 */
final class JoinIndex implements AutoCloseable {
  static final int UNSORTED = -1;

  private static final int BLOCK_ROW_COUNT = 1024;

  private final KeyPositions keyPositions;

  /** For each 64 positions, their bits and then the rank of the first. */
  private final LongStore words;

  /** The index of the first row of each rank, and of the end; null if each rank has one row. */
  private final @Nullable LongStore starts;

  private final RowStore rows;
  private final int omittedColumnCount;

  /**
   * Indexes {@code source}, without its first {@code omittedColumnCount} columns, which the
   * positions imply.
   *
   * @param sortColumn the column by which the rows of each rank are sorted, or {@link #UNSORTED}
   */
  JoinIndex(
      QueryMemory memory,
      RowStore source,
      int width,
      KeyPositions positions,
      int omittedColumnCount,
      int sortColumn,
      Worker worker) {
    int rowCount = source.getRowCount();
    long lastWord = Math.ceilDiv(positions.getPositionCount(), Long.SIZE);
    this.keyPositions = positions;
    this.words = LongStore.createUninitialized(memory, 2 * (lastWord + 1));
    this.omittedColumnCount = omittedColumnCount;
    int storedWidth = width - omittedColumnCount;
    this.rows = new RowStore(memory, storedWidth);
    words.clearValues(2 * lastWord, 2 * (lastWord + 1));
    try (PositionPartitions partitions =
        new PositionPartitions(memory, source, storedWidth, positions, worker)) {
      int[] rankCounts = new int[partitions.getCount()];
      partitions.visitPartitions(
          worker, partition -> rankCounts[partition] = markPositions(partitions, partition));
      boolean isUnique = Arrays.stream(rankCounts).sum() == rowCount;
      this.starts = isUnique ? null : LongStore.createUninitialized(memory, rowCount + 1L);
      rows.addEmptyRows(rowCount);
      if (storedWidth > 0 || !isUnique) {
        partitions.visitPartitions(
            worker,
            partition -> {
              assignRows(partitions, partition, rankCounts[partition]);
              if (sortColumn != UNSORTED && !isUnique) {
                sortRanks(partitions, partition, rankCounts[partition], sortColumn);
              }
            });
      }
    }
  }

  KeyPositions getKeyPositions() {
    return keyPositions;
  }

  long getValue(int row, int column) {
    return rows.getValue(row, column - omittedColumnCount);
  }

  /** Copies one column of {@code rowIndexes[0..count)} to {@code target}. */
  void gatherColumn(int column, int[] rowIndexes, int count, long[] target) {
    rows.gatherColumn(column - omittedColumnCount, rowIndexes, count, target);
  }

  /** Returns whether the rank of a key is the index of its only row. */
  boolean isUnique() {
    return starts == null;
  }

  /** Returns the index of the first row of {@code rank}, or the end of the rank before it. */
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

  private int getRank(long position) {
    long offset = (position >>> 6) << 1;
    return (int) words.getValue(offset + 1)
        + Long.bitCount(words.getValue(offset) & ~(-1L << position));
  }

  /** Fills the bitmap of a partition and returns the number of its ranks. */
  private int markPositions(PositionPartitions partitions, int partition) {
    long firstWord = partitions.getFirstWord(partition);
    long endWord = partitions.getFirstWord(partition + 1);
    int start = partitions.getStart(partition);
    int end = partitions.getStart(partition + 1);
    words.clearValues(2 * firstWord, 2 * endWord);
    for (int entry = start; entry < end; entry++) {
      long position = partitions.getPosition(entry);
      long offset = (position >>> 6) << 1;
      words.setValue(offset, words.getValue(offset) | 1L << position);
    }
    int rank = start;
    for (long word = firstWord; word < endWord && start < end; word++) {
      words.setValue(2 * word + 1, rank);
      rank += Long.bitCount(words.getValue(2 * word));
    }
    return rank - start;
  }

  /** Orders the rows of a partition by rank, with a counting sort. */
  private void assignRows(PositionPartitions partitions, int partition, int rankCount) {
    int start = partitions.getStart(partition);
    int end = partitions.getStart(partition + 1);
    LongStore ends = starts;
    if (ends != null) {
      // Each rank gets the end of its rows, which moves to their start as they are stored.
      ends.clearValues(start, (long) start + rankCount);
      for (int entry = start; entry < end; entry++) {
        int rank = getRank(partitions.getPosition(entry));
        ends.setValue(rank, ends.getValue(rank) + 1);
      }
      long rowIndex = start;
      for (int rank = start; rank < start + rankCount; rank++) {
        rowIndex += ends.getValue(rank);
        ends.setValue(rank, rowIndex);
      }
      // Otherwise the end is the first start of a later partition, which its thread sets.
      if (start + rankCount < end || end == partitions.getStart(partitions.getCount())) {
        ends.setValue((long) start + rankCount, end);
      }
    }
    int[] sourceRows = new int[Math.min(BLOCK_ROW_COUNT, end - start)];
    int[] targetRows = new int[sourceRows.length];
    for (int blockEnd = end; blockEnd > start; blockEnd -= BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, blockEnd - start);
      for (int i = 0; i < count; i++) {
        int entry = blockEnd - 1 - i;
        int target = getRank(partitions.getPosition(entry));
        if (ends != null) {
          int rank = target;
          target = (int) ends.getValue(rank) - 1;
          ends.setValue(rank, target);
        }
        sourceRows[i] = entry;
        targetRows[i] = target;
      }
      rows.copyRows(partitions.getRows(), sourceRows, targetRows, count);
    }
  }

  private void sortRanks(PositionPartitions partitions, int partition, int rankCount, int column) {
    int firstRank = partitions.getStart(partition);
    int end = partitions.getStart(partition + 1);
    for (int rank = firstRank + rankCount - 1; rank >= firstRank; rank--) {
      int start = getStart(rank);
      if (end - start > 1) {
        rows.sortRows(start, end, column - omittedColumnCount);
      }
      end = start;
    }
  }

  @Override
  public void close() {
    words.close();
    rows.close();
    if (starts != null) {
      starts.close();
    }
  }
}
