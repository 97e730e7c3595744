package org.nunatak.query.exchange;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.StoreException;

/** The rows that one task produces, divided by the partitions of the next stage. */
public final class StageOutput implements AutoCloseable {
  /**
   * The values that one thread buffers for all destinations together. Four times as many rows in a
   * block save two bits of each key, and most of the header's three.
   */
  private static final int MIN_BUFFERED_VALUE_COUNT = 1 << 18;

  private static final int MAX_BUFFERED_VALUE_COUNT = 1 << 20;
  private static final int HEAP_LIMIT_BYTES_PER_VALUE = 512;

  private static final int MIN_BLOCK_ROW_COUNT = 256;

  private final RowFormat format;
  private final Exchange exchange;
  private final Routing routing;
  private final BlockBuffer buffer;
  private final int destinationCount;
  private final int blockRowCount;
  private final AtomicLong missingRowCount;
  private final Queue<Writer> writers = new ConcurrentLinkedQueue<>();

  /**
   * Creates an empty output.
   *
   * @param rowLimit the number of rows after which the stage may stop
   */
  public StageOutput(
      QueryMemory memory, RowFormat format, Exchange exchange, Routing routing, long rowLimit) {
    this.format = format;
    this.exchange = exchange;
    this.routing = routing;
    this.buffer = new BlockBuffer(memory);
    this.destinationCount = routing.getDestinationLimit();
    int bufferedValueCount =
        Math.clamp(
            memory.getHeapByteLimit() / HEAP_LIMIT_BYTES_PER_VALUE,
            MIN_BUFFERED_VALUE_COUNT,
            MAX_BUFFERED_VALUE_COUNT);
    this.blockRowCount =
        Math.clamp(
            bufferedValueCount / routing.countDestinations() / Math.max(1, format.slots().length),
            Math.min(MIN_BLOCK_ROW_COUNT, Batch.getRowLimit(format.slots().length) / 2),
            Batch.MAX_ROW_COUNT / 2);
    this.missingRowCount = new AtomicLong(rowLimit);
  }

  public BlockBuffer getBuffer() {
    return buffer;
  }

  /** Returns the terminal of one thread. */
  public Operator createWriter(Worker worker) {
    Writer writer = new Writer(worker);
    writers.add(writer);
    return writer;
  }

  /** Writes the rows that the terminals hold, after their threads have finished. */
  public void flushWriters(Worker worker) {
    List<Writer> finished = List.copyOf(writers);
    writers.clear();
    PipelineRun.runTasks(
        worker,
        finished.size(),
        (index, _) -> {
          for (int destination = 0; destination < destinationCount; destination++) {
            finished.get(index).flushRows(destination);
          }
        });
  }

  @Override
  public void close() {
    buffer.close();
  }

  private final class Writer implements SerialOperator {
    private final Worker worker;
    private final BlockCodec codec;
    private final BlockSorter sorter = new BlockSorter();

    /** The buffered values by column and destination. */
    private final long[][][] pendingValues = new long[format.slots().length][destinationCount][];

    private final int[] pendingCounts = new int[destinationCount];
    private final int[] batchCounts = new int[destinationCount];

    /** The destinations of the current batch, which may be far fewer than all. */
    private final int[] usedDestinations = new int[destinationCount + 1];

    private int[] destinations = Buffers.NO_INTS;
    private int[] positions = Buffers.NO_INTS;
    private long columnBytes;
    private long reservedBytes;

    Writer(Worker worker) {
      this.worker = worker;
      this.codec =
          new BlockCodec(
              format,
              worker.getExecution().getTerms(),
              worker.getExecution().getBindings().constants());
    }

    @Override
    public boolean pushBatch(Batch batch) {
      int rowCount = batch.getRowCount();
      worker.addWork(rowCount);
      destinations = Buffers.ensureLength(destinations, rowCount);
      positions = Buffers.ensureLength(positions, rowCount);
      routing.findDestinations(getRoutingKeys(batch), rowCount, destinations);
      if (exchange instanceof Exchange.ByGrid byGrid) {
        routing.subdivideDestinations(batch.getColumn(byGrid.secondSlot()), rowCount, destinations);
      }
      int usedCount = 0;
      for (int row = 0; row < rowCount; row++) {
        usedDestinations[usedCount] = destinations[row];
        usedCount += (batchCounts[destinations[row]]++ - 1) >>> 31;
      }
      reserveRows(usedCount);
      for (int row = 0; row < rowCount; row++) {
        positions[row] = pendingCounts[destinations[row]]++;
      }
      int[] slots = format.slots();
      for (int column = 0; column < slots.length; column++) {
        long[] ids = batch.getColumn(slots[column]);
        long[][] values = pendingValues[column];
        for (int row = 0; row < rowCount; row++) {
          values[destinations[row]][positions[row]] = ids[row];
        }
      }
      for (int index = 0; index < usedCount; index++) {
        int destination = usedDestinations[index];
        batchCounts[destination] = 0;
        if (pendingCounts[destination] >= blockRowCount) {
          flushRows(destination);
        }
      }
      return missingRowCount.addAndGet(-rowCount) > 0;
    }

    private long[] getRoutingKeys(Batch batch) {
      long[] ids = batch.getColumn(exchange.slot());
      if (!(exchange instanceof Exchange.ByTerm byTerm)) {
        return ids;
      }
      return byTerm.isComputed()
          ? ShardKeys.computeTermKeys(ids, batch.getRowCount(), worker.getExecution().getTerms())
          : ShardKeys.computeStoredKeys(ids, batch.getRowCount());
    }

    private void reserveRows(int usedCount) {
      for (int index = 0; index < usedCount; index++) {
        int destination = usedDestinations[index];
        if (pendingCounts[destination] + batchCounts[destination] > Batch.MAX_ROW_COUNT) {
          flushRows(destination);
        }
        for (long[][] values : pendingValues) {
          long[] oldValues = values[destination];
          values[destination] =
              Buffers.ensureLength(
                  oldValues, pendingCounts[destination] + batchCounts[destination]);
          columnBytes +=
              (long) Long.BYTES
                  * (values[destination].length - (oldValues == null ? 0 : oldValues.length));
        }
      }
      reserveBuffers();
    }

    private void reserveBuffers() {
      long byteCount = columnBytes + codec.getBufferBytes() + sorter.getBufferBytes();
      if (byteCount > reservedBytes) {
        worker
            .getExecution()
            .getMemory()
            .getResidentAccount()
            .reserveBytes(byteCount - reservedBytes);
        reservedBytes = byteCount;
      }
    }

    void flushRows(int destination) {
      if (pendingCounts[destination] > 0) {
        long[][] columns = new long[pendingValues.length][];
        Arrays.setAll(columns, column -> pendingValues[column][destination]);
        int keyColumn = Ints.indexOf(format.slots(), exchange.slot());
        if (keyColumn >= 0) {
          sorter.sortRows(columns, keyColumn, pendingCounts[destination]);
        }
        writeRows(destination, columns, pendingCounts[destination]);
        pendingCounts[destination] = 0;
      }
    }

    /** Rows that exceed one block are written in halves. A single such row fails the stage. */
    private void writeRows(int destination, long[][] columns, int rowCount) {
      long[] block;
      try {
        block = codec.encodeBlock(columns, rowCount, destination);
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED || rowCount == 1) {
          throw failure;
        }
        int half = rowCount / 2;
        long[][] laterRows = new long[columns.length][];
        Arrays.setAll(laterRows, column -> Arrays.copyOfRange(columns[column], half, rowCount));
        writeRows(destination, columns, half);
        writeRows(destination, laterRows, rowCount - half);
        return;
      }
      reserveBuffers();
      buffer.appendBlocks(block, BlockCodec.getWordCount(block[0]));
    }
  }
}
