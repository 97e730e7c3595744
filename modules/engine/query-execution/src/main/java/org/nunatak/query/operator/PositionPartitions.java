package org.nunatak.query.operator;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/** The rows of a join table and their key positions, ordered by ranges of positions. */
final class PositionPartitions implements AutoCloseable {
  private static final int PARTITION_ROW_BITS = 13;
  private static final int MAX_PARTITION_BITS = 9;

  private static final int MIN_CHUNK_ROW_COUNT = 8192;
  private static final int MAX_CHUNK_COUNT = 256;

  /** The number of low bits of a position that vary within a partition. */
  private final int offsetBits;

  private final long positionCount;
  private final int[] starts;

  /** The position of each entry. */
  private final LongStore entries;

  /** The columns of each entry that the index stores. */
  private final RowStore rows;

  @FunctionalInterface
  private interface PositionVisitor {
    void visitPositions(int[] nextEntries, int firstRow, long[] positions, int count);
  }

  /** Partitions the positions and the last {@code storedWidth} columns of {@code source}. */
  PositionPartitions(
      QueryMemory memory,
      RowStore source,
      int storedWidth,
      KeyPositions keyPositions,
      Worker worker) {
    int rowCount = source.getRowCount();
    int positionBits = keyPositions.getPositionBits();
    positionCount = keyPositions.getPositionCount();
    int rowCountBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    // A partition consists of whole words of the bitmap.
    int partitionBits =
        Math.clamp(
            Math.min(rowCountBits - PARTITION_ROW_BITS, positionBits - 6), 0, MAX_PARTITION_BITS);
    offsetBits = positionBits - partitionBits;
    starts = new int[(1 << partitionBits) + 1];
    entries = LongStore.createUninitialized(memory, rowCount);
    rows = new RowStore(memory, storedWidth);
    rows.addEmptyRows(rowCount);
    int[][] nextEntries =
        new int[Math.clamp(rowCount / MIN_CHUNK_ROW_COUNT, 1, MAX_CHUNK_COUNT)][getCount()];
    Consumer<PositionVisitor> scanner =
        visitor ->
            PipelineRun.runTasks(
                worker,
                nextEntries.length,
                (chunk, helper) -> {
                  int[] counters = nextEntries[chunk].clone();
                  keyPositions.visitChunk(
                      source,
                      chunk,
                      nextEntries.length,
                      helper,
                      (first, positions, count) ->
                          visitor.visitPositions(counters, first, positions, count));
                  nextEntries[chunk] = counters;
                });
    if (partitionBits > 0 || nextEntries.length > 1) {
      scanner.accept(this::countPositions);
      assignEntries(nextEntries);
    }
    starts[getCount()] = rowCount;
    scanner.accept((counters, firstRow, positions, count) ->
        storeEntries(source, counters, firstRow, positions, count));
  }

  int getCount() {
    return starts.length - 1;
  }

  /** Returns the first entry of {@code partition}, which may be the number of partitions. */
  int getStart(int partition) {
    return starts[partition];
  }

  /** Returns the first word of the bitmap of positions that no earlier partition has. */
  long getFirstWord(int partition) {
    return Math.ceilDiv(Math.min(positionCount, (long) partition << offsetBits), Long.SIZE);
  }

  long getPosition(int entry) {
    return entries.getValue(entry);
  }

  RowStore getRows() {
    return rows;
  }

  /** Applies {@code action} to each partition, on several threads. */
  void visitPartitions(Worker worker, IntConsumer action) {
    int taskCount = Math.min(getCount(), 64);
    PipelineRun.runTasks(
        worker,
        taskCount,
        (task, helper) -> {
          for (int partition = task; partition < getCount(); partition += taskCount) {
            action.accept(partition);
            helper.addWork((starts[partition + 1] - starts[partition]) / 2);
          }
        });
  }

  private void countPositions(int[] counts, int firstRow, long[] positions, int count) {
    for (int i = 0; i < count; i++) {
      counts[(int) (positions[i] >>> offsetBits)]++;
    }
  }

  /** Replaces the row count of each chunk and partition by the first entry of those rows. */
  private void assignEntries(int[][] counts) {
    int entry = 0;
    for (int partition = 0; partition < getCount(); partition++) {
      starts[partition] = entry;
      for (int[] chunkCounts : counts) {
        int count = chunkCounts[partition];
        chunkCounts[partition] = entry;
        entry += count;
      }
    }
  }

  private void storeEntries(
      RowStore source, int[] nextEntries, int firstRow, long[] positions, int count) {
    for (int i = 0; i < count; i++) {
      int entry = nextEntries[(int) (positions[i] >>> offsetBits)]++;
      entries.setValue(entry, positions[i]);
      rows.copyRow(source, firstRow + i, entry);
    }
  }

  @Override
  public void close() {
    entries.close();
    rows.close();
  }
}
