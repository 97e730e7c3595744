package org.nunatak.query.operator.sort;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;

/**
 * Sorts any number of rows. It stores them, divides them into partitions of the order by a sample,
 * and sorts the partitions on several threads. Only the partitions being sorted cannot spill.
 */
final class SampleSorter implements Sorter {
  private static final int PARTITION_ROW_COUNT = 8192;
  private static final int MAX_SPLITTER_COUNT = 8192;
  private static final int SAMPLE_ROWS_PER_SPLITTER = 12;
  private static final int BLOCK_ROW_COUNT = 4096;
  private static final int COPY_ROW_COUNT = 32_768;

  /** The number of partitions that are sorted before their rows are passed on. */
  private static final int WAVE_PARTITION_COUNT = 64;

  /** The work of decoding and comparing the keys of one row, in scanned rows. */
  private static final int ROW_WORK = 8;

  /** A partition of this size is sorted even while rows that could spill fill the query pool. */
  private static final long UNRESERVED_BYTES = 2 << 20;

  private final QueryTerms terms;
  private final QueryMemory memory;
  private final List<Pattern.SortKey> keys;
  private final int[] slots;
  private RowStore rows;

  SampleSorter(QueryTerms terms, QueryMemory memory, List<Pattern.SortKey> keys, int[] slots) {
    this.terms = terms;
    this.memory = memory;
    this.keys = keys;
    this.slots = slots;
    this.rows = new RowStore(memory, slots.length);
  }

  @Override
  public SerialOperator createBuffer(Worker worker) {
    return batch -> {
      addRows(batch.getColumns(slots, new long[slots.length][]), batch.getRowCount());
      return true;
    };
  }

  @Override
  public void emitRows(Worker worker, RowWindow window) {
    emitRows(new SortThread.OfQuery(worker), window);
  }

  void emitRows(SortThread thread, RowWindow window) {
    if (rows.getRowCount() < 2 * PARTITION_ROW_COUNT) {
      sortRange(
          0,
          rows.getRowCount(),
          thread,
          columns -> SortedColumns.readRows(columns, rows.getRowCount(), window::pushRows));
      return;
    }
    int[] starts = partitionRows(thread, chooseSplitters());
    long[][] columns = new long[slots.length][];
    for (int next = 0; next < starts.length - 1; next += WAVE_PARTITION_COUNT) {
      int first = next;
      int count = Math.min(WAVE_PARTITION_COUNT, starts.length - 1 - first);
      thread.runTasks(count, (helper, index) -> sortPartition(first + index, starts, helper));
      for (int start = starts[first]; start < starts[first + count]; start += Batch.MAX_ROW_COUNT) {
        int rowCount = Math.min(Batch.MAX_ROW_COUNT, starts[first + count] - start);
        rows.readRows(start, rowCount, columns);
        thread.addWork(rowCount);
        if (!window.pushRows(columns, rowCount)) {
          return;
        }
      }
    }
  }

  synchronized void addRows(long[][] columns, int rowCount) {
    rows.appendRows(columns, Batch.ALL_ROWS, rowCount);
  }

  private Splitters chooseSplitters() {
    int count = Math.min(MAX_SPLITTER_COUNT, rows.getRowCount() / PARTITION_ROW_COUNT);
    int[] sampledRows =
        new SplittableRandom(0)
            .ints((count + 1L) * SAMPLE_ROWS_PER_SPLITTER, 0, rows.getRowCount())
            .toArray();
    long[][] sample = new long[keys.size()][sampledRows.length];
    for (int key = 0; key < sample.length; key++) {
      rows.gatherColumn(key, sampledRows, sampledRows.length, sample[key]);
    }
    return new Splitters(terms, memory, keys, sample, count);
  }

  /** Orders the rows by partition. Returns the first row of each, and then the row count. */
  private int[] partitionRows(SortThread thread, Splitters splitters) {
    int rowCount = rows.getRowCount();
    RowStore source = rows;
    try (LongStore destinations = new LongStore(memory, rowCount)) {
      thread.runTasks(
          Math.ceilDiv(rowCount, BLOCK_ROW_COUNT),
          (helper, block) -> {
            int start = block * BLOCK_ROW_COUNT;
            int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
            long[][] columns = new long[slots.length][];
            source.readRows(start, count, columns);
            int[] partitions = splitters.findPartitions(columns, count);
            for (int i = 0; i < count; i++) {
              destinations.setValue((long) start + i, partitions[i]);
            }
            helper.addWork((long) ROW_WORK * count);
          });
      int[] starts = assignRows(destinations, rowCount, splitters.getPartitionCount());
      rows = new RowStore(memory, slots.length);
      rows.addEmptyRows(rowCount);
      thread.runTasks(
          Math.ceilDiv(rowCount, COPY_ROW_COUNT),
          (helper, chunk) -> {
            int start = chunk * COPY_ROW_COUNT;
            int end = start + Math.min(COPY_ROW_COUNT, rowCount - start);
            helper.addWork((end - start) / 2);
            for (int row = start; row < end; row++) {
              rows.copyRow(source, row, (int) destinations.getValue(row));
            }
          });
      source.close();
      return starts;
    }
  }

  /** Replaces the partition of each row by its new index, and returns the partitions' starts. */
  private static int[] assignRows(LongStore partitions, int rowCount, int partitionCount) {
    int[] starts = new int[partitionCount + 1];
    for (int row = 0; row < rowCount; row++) {
      starts[(int) partitions.getValue(row) + 1]++;
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      starts[partition + 1] += starts[partition];
    }
    int[] nextRows = starts.clone();
    for (int row = 0; row < rowCount; row++) {
      partitions.setValue(row, nextRows[(int) partitions.getValue(row)]++);
    }
    return starts;
  }

  private void sortPartition(int partition, int[] starts, SortThread thread) {
    int count = starts[partition + 1] - starts[partition];
    if (partition % 2 == 0 && count > 1) {
      int[] order = IntStream.range(0, count).toArray();
      sortRange(
          starts[partition],
          count,
          thread,
          columns -> rows.writeRows(starts[partition], columns, order, count));
    }
  }

  private void sortRange(int start, int count, SortThread thread, Consumer<long[][]> consumer) {
    thread.addWork((long) ROW_WORK * count);
    long reservedBytes = (long) Long.BYTES * slots.length * count - UNRESERVED_BYTES;
    if (reservedBytes > 0) {
      memory.reserveBytes(reservedBytes);
    }
    long[][] columns = new long[slots.length][];
    rows.readRows(start, count, columns);
    SortedColumns.sortColumns(terms, keys, columns, count, count);
    consumer.accept(columns);
    if (reservedBytes > 0) {
      memory.releaseBytes(reservedBytes);
    }
  }

  @Override
  public void close() {
    rows.close();
  }
}
