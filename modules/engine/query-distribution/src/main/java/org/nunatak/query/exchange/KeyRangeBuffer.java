package org.nunatak.query.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;

/**
 * Holds received rows, and divides them into ranges of their key. A thread that looks up one range
 * then reads a part of the index that no other thread reads, with as many keys per block as the
 * input has. Threads first add rows at once, and after {@link #divideRows} read at once.
 */
final class KeyRangeBuffer implements AutoCloseable {
  private static final int MAX_BUCKET_BITS = 10;
  private static final int MIN_BUCKET_ROW_BITS = 4;

  /** The buckets from {@code start} to {@code end}, exclusive. */
  record Range(int start, int end) {}

  /** Rows by column, which {@link #divideRows} orders by their buckets. */
  private static final class Run {
    final LongStore values;
    final int rowCount;
    int[] bucketStarts = Buffers.NO_INTS;

    Run(LongStore values, int rowCount) {
      this.values = values;
      this.rowCount = rowCount;
    }
  }

  /** Receives some rows of a range, and returns false if it needs no more. */
  @FunctionalInterface
  interface RowConsumer {
    boolean acceptRows(int rowCount);
  }

  private final QueryMemory memory;
  private final int width;
  private final int keyColumn;
  private final List<Run> runs = new ArrayList<>();
  private long rowCount;
  private long minKey = Long.MAX_VALUE;
  private long maxKey;
  private long bitsInAnyKey;
  private long bitsInAllKeys = -1;

  KeyRangeBuffer(QueryMemory memory, int width, int keyColumn) {
    this.memory = memory;
    this.width = width;
    this.keyColumn = keyColumn;
  }

  synchronized long getRowCount() {
    return rowCount;
  }

  /** Copies the first {@code count} rows of {@code columns}. */
  void addRows(long[][] columns, int count) {
    LongStore values = LongStore.createUninitialized(memory, (long) width * count);
    for (int column = 0; column < width; column++) {
      values.setValues((long) column * count, columns[column], count);
    }
    long[] keys = columns[keyColumn];
    long min = Long.MAX_VALUE;
    long max = 0;
    long anyBits = 0;
    long allBits = -1;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, keys[row]);
      max = Math.max(max, keys[row]);
      anyBits |= keys[row];
      allBits &= keys[row];
    }
    synchronized (this) {
      runs.add(new Run(values, count));
      rowCount += count;
      minKey = Math.min(minKey, min);
      maxKey = Math.max(maxKey, max);
      bitsInAnyKey |= anyBits;
      bitsInAllKeys &= allBits;
    }
  }

  /**
   * Returns ascending ranges with all rows, of about {@code rangeRowCount} each if the keys allow.
   */
  List<Range> divideRows(Worker worker, int threadCount, long rangeRowCount) {
    ColumnCodec.Frame frame =
        ColumnCodec.Frame.fromBounds(minKey, maxKey, bitsInAnyKey & ~bitsInAllKeys);
    int rowCountBits = Long.SIZE - Long.numberOfLeadingZeros(rowCount);
    int bucketBits =
        Math.min(frame.bits(), Math.clamp(rowCountBits - MIN_BUCKET_ROW_BITS, 0, MAX_BUCKET_BITS));
    Queue<Run> unsortedRuns = new ConcurrentLinkedQueue<>(runs);
    PipelineRun.runTasks(
        worker,
        threadCount,
        (_, helper) -> {
          RunDivider divider = new RunDivider(frame, bucketBits);
          for (Run run; (run = unsortedRuns.poll()) != null; helper.addWork(run.rowCount)) {
            divider.divideRun(run);
          }
        });
    List<Range> ranges = new ArrayList<>();
    long count = 0;
    for (int bucket = 0, start = 0; bucket < 1 << bucketBits; bucket++) {
      for (Run run : runs) {
        count += run.bucketStarts[bucket + 1] - run.bucketStarts[bucket];
      }
      if (count >= rangeRowCount || (count > 0 && bucket + 1 == 1 << bucketBits)) {
        ranges.add(new Range(start, bucket + 1));
        start = bucket + 1;
        count = 0;
      }
    }
    return ranges;
  }

  /**
   * Copies the rows of {@code range} to {@code columns}, and calls {@code consumer} whenever those
   * have {@code rowLimit} rows, and at the end. Returns false as soon as the consumer does.
   */
  boolean readRange(Range range, long[][] columns, int rowLimit, RowConsumer consumer) {
    int count = 0;
    for (Run run : runs) {
      for (int row = run.bucketStarts[range.start], end = run.bucketStarts[range.end];
          row < end; ) {
        int length = Math.min(end - row, rowLimit - count);
        for (int column = 0; column < width; column++) {
          columns[column] = Buffers.ensureLength(columns[column], count + length);
          run.values.getValues((long) column * run.rowCount + row, columns[column], count, length);
        }
        row += length;
        count += length;
        if (count == rowLimit) {
          if (!consumer.acceptRows(count)) {
            return false;
          }
          count = 0;
        }
      }
    }
    return count == 0 || consumer.acceptRows(count);
  }

  @Override
  public void close() {
    runs.forEach(run -> run.values.close());
  }

  /** Orders runs by the high bits of their keys, with a counting sort. */
  private final class RunDivider {
    private final ColumnCodec.Frame frame;
    private final int bucketBits;
    private long[] source = Buffers.NO_LONGS;
    private long[] target = Buffers.NO_LONGS;
    private int[] positions = Buffers.NO_INTS;

    RunDivider(ColumnCodec.Frame frame, int bucketBits) {
      this.frame = frame;
      this.bucketBits = bucketBits;
    }

    void divideRun(Run run) {
      int count = run.rowCount;
      source = Buffers.ensureLength(source, count);
      target = Buffers.ensureLength(target, count);
      positions = Buffers.ensureLength(positions, count);
      run.values.getValues((long) keyColumn * count, source, 0, count);
      run.bucketStarts = new int[(1 << bucketBits) + 1];
      // Each element becomes the end of its bucket, which is the start of the next.
      BlockSorter.computePositions(source, count, frame, bucketBits, run.bucketStarts, positions);
      System.arraycopy(run.bucketStarts, 0, run.bucketStarts, 1, 1 << bucketBits);
      run.bucketStarts[0] = 0;
      for (int column = 0; column < width; column++) {
        run.values.getValues((long) column * count, source, 0, count);
        BlockSorter.scatterValues(source, positions, count, target);
        run.values.setValues((long) column * count, target, count);
      }
    }
  }
}
