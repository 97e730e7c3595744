package org.nunatak.query.exchange;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;

/**
 * Starts a pipeline with the rows that an earlier stage sent to this node. Rows for lookups are
 * sorted, so that each batch reads a narrow part of the index.
 */
public final class ExchangeStep extends Step {
  /** The rows that a thread sorts at once, which fit its cache. */
  private static final int MAX_RUN_ROW_COUNT = 1 << 15;

  /** The rows that wait for their lookups take at most this part of the task's memory. */
  private static final int SORT_MEMORY_DIVISOR = 4;

  private static final int RANGES_PER_THREAD = 4;

  private static final int SORT_ARRAY_COUNT = 2;

  /** A batch of this size ends with its chunk, because the next chunk is on another replica. */
  private static final int MIN_CHUNK_ROW_COUNT = 1024;

  private final Exchange exchange;
  private final RowFormat format;
  private final Pipeline producer;

  public ExchangeStep(Exchange exchange, RowFormat format, Pipeline producer) {
    this.exchange = exchange;
    this.format = format;
    this.producer = producer;
  }

  public Exchange getExchange() {
    return exchange;
  }

  public boolean isBroadcast() {
    return exchange instanceof Exchange.Broadcast;
  }

  /** Returns whether all tasks that read one row know its key by the same ID. */
  public boolean allowsKeyShares() {
    return exchange instanceof Exchange.ByHash && !format.computedSlots().contains(exchange.slot());
  }

  public RowFormat getFormat() {
    return format;
  }

  /** Returns the pipeline that runs on the sending nodes. */
  public Pipeline getProducer() {
    return producer;
  }

  /**
   * Supplies the rows of this step in {@code execution}, unless it shares them with an earlier one.
   */
  public void setInput(Execution execution, Supplier<StageInput> inputFactory) {
    execution.getSharedValues().getValue(this, StageInput.class, inputFactory);
  }

  private StageInput getInput(Execution execution) {
    return execution
        .getSharedValues()
        .getValue(
            this,
            StageInput.class,
            () -> {
              throw new IllegalStateException("the input of an exchange was not set");
            });
  }

  @Override
  public OptionalLong findRowCount(Execution execution) {
    return OptionalLong.of(getInput(execution).getRowCount());
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Demand.of(SlotSet.EMPTY, false);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return switch (exchange) {
      case Exchange.Gather _ -> "Gather";
      case Exchange.Broadcast _ -> "Broadcast";
      case Exchange.Local _ -> "Exchange within each node";
      case Exchange.ByHash byHash -> "Exchange by hash of " + formatOperand.apply(byHash.slot());
      case Exchange.ByGrid byGrid ->
          "Exchange by grid of "
              + formatOperands(new int[] {byGrid.slot(), byGrid.secondSlot()}, formatOperand);
      case Exchange.ByInterval byInterval ->
          "Exchange by interval of " + formatOperand.apply(byInterval.slot());
      case Exchange.ByTerm byTerm ->
          "Exchange to the lexicon owner of " + formatOperand.apply(byTerm.slot());
      case Exchange.ByOwner byOwner ->
          "Exchange to the %s owner of %s"
              .formatted(byOwner.order(), formatOperand.apply(byOwner.slot()));
    };
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return new Receiver(driver, next);
  }

  private final class Receiver implements Operator {
    private final PipelineDriver driver;
    private final Operator next;
    private final int entryIndex;
    private final StageInput input;
    private final BlockCodec codec;
    private final Batch output;
    private final int[] slots = format.slots();
    private final long[][] runColumns = new long[slots.length][];
    private final long[][] outputColumns = new long[slots.length][];
    private final RunSorter sorter = new RunSorter();
    private final int[] rows;
    private int runRowLimit;

    Receiver(PipelineDriver driver, Operator next) {
      Execution execution = driver.getExecution();
      this.driver = driver;
      this.next = next;
      this.entryIndex = driver.addEntryPoint(this);
      this.input = getInput(execution);
      this.codec =
          new BlockCodec(format, execution.getTerms(), execution.getBindings().constants());
      this.output = execution.createBatch();
      this.rows = new int[(int) Math.min(execution.getBatchRowLimit(), input.getRowCount())];
    }

    @Override
    public boolean pushBatch(Batch unit) {
      if (input.getRouting().chunkBits() > 0) {
        deferRanges();
      } else {
        for (int i = countThreads(); i > 0; i--) {
          driver.deferWork(entryIndex, Receiver.class, Receiver::pushUnsortedRuns);
        }
      }
      return true;
    }

    private int countThreads() {
      return Math.clamp(
          input.getRowCount() / Batch.MAX_ROW_COUNT,
          1,
          Math.min(driver.getParallelism(), Runtime.getRuntime().availableProcessors()));
    }

    private boolean pushUnsortedRuns() {
      for (int count;
          (count = readRun(runColumns, Batch.getRowLimit(slots.length) / 2, driver.getWorker()))
              > 0; ) {
        if (!pushUnsortedRows(count)) {
          return false;
        }
      }
      return true;
    }

    /**
     * Reads as many rows as the memory allows. The task that finishes their last range reads more.
     */
    private void deferRanges() {
      QueryMemory memory = driver.getExecution().getMemory();
      long rowLimit = memory.getHeapByteLimit() / SORT_MEMORY_DIVISOR / Long.BYTES / slots.length;
      int threadCount = countThreads();
      int runRowCount = getRunRowLimit();
      KeyRangeBuffer buffer =
          new KeyRangeBuffer(memory, slots.length, Ints.indexOf(slots, exchange.slot()));
      PipelineRun.runTasks(
          driver.getWorker(),
          threadCount,
          (_, worker) -> {
            long[][] columns = new long[slots.length][];
            for (int count;
                buffer.getRowCount() <= rowLimit
                    && (count = readRun(columns, runRowCount, worker)) > 0; ) {
              buffer.addRows(columns, count);
            }
          });
      if (buffer.getRowCount() == 0) {
        return;
      }
      List<KeyRangeBuffer.Range> ranges =
          buffer.divideRows(
              driver.getWorker(),
              threadCount,
              Math.min(
                  runRowCount / 2,
                  Math.ceilDiv(
                      buffer.getRowCount(),
                      threadCount == 1 ? 1 : RANGES_PER_THREAD * threadCount)));
      AtomicInteger openRangeCount = new AtomicInteger(ranges.size());
      for (KeyRangeBuffer.Range range : ranges) {
        driver.deferWork(
            entryIndex,
            Receiver.class,
            receiver -> {
              if (!buffer.readRange(
                  range,
                  receiver.runColumns,
                  receiver.getRunRowLimit(),
                  receiver::pushSortedRows)) {
                return false;
              }
              if (openRangeCount.decrementAndGet() == 0) {
                buffer.close();
                receiver.deferRanges();
              }
              return true;
            });
      }
    }

    /** Reserves the arrays in which this thread sorts, at the first call. */
    private int getRunRowLimit() {
      if (runRowLimit == 0) {
        int rowCount = Math.clamp(input.getRowCount(), 1, MAX_RUN_ROW_COUNT);
        long byteCount = (long) rowCount * Long.BYTES * (slots.length + SORT_ARRAY_COUNT);
        runRowLimit =
            driver.getExecution().getMemory().tryReserveBytes(2 * byteCount)
                ? rowCount
                : Batch.getRowLimit(slots.length) / 2;
      }
      return runRowLimit;
    }

    /**
     * Decodes blocks to {@code columns} until they reach {@code rowLimit}. Any thread may call it.
     */
    private int readRun(long[][] columns, int rowLimit, Worker worker) {
      int initialCapacity =
          (int) Math.min(input.getRowCount(), rowLimit + Batch.getRowLimit(slots.length));
      int count = 0;
      while (count < rowLimit) {
        StageInput.Block block = input.takeBlock();
        if (block == null) {
          break;
        }
        int endRow = count + BlockCodec.getRowCount(block.page()[block.start()]);
        for (int column = 0; column < slots.length; column++) {
          columns[column] =
              Buffers.ensureLength(columns[column], Math.max(initialCapacity, endRow));
        }
        codec.decodeBlock(block.page(), block.start(), columns, count);
        worker.addWork(endRow - count);
        count =
            input.getKeyShare().equals(KeyShare.ALL)
                ? endRow
                : input
                    .getKeyShare()
                    .selectRows(columns, Ints.indexOf(slots, exchange.slot()), count, endRow);
      }
      return count;
    }

    private boolean pushUnsortedRows(int count) {
      if (count <= rows.length) {
        return pushColumns(runColumns, count);
      }
      for (int start = 0; start < count; start += rows.length) {
        int batchRowCount = Math.min(rows.length, count - start);
        for (int i = 0; i < batchRowCount; i++) {
          rows[i] = start + i;
        }
        if (!pushRows(batchRowCount)) {
          return false;
        }
      }
      return true;
    }

    /** A batch stays within an interval of the routing, so that it spans no key of another node. */
    private boolean pushSortedRows(int count) {
      long[] keys = runColumns[Ints.indexOf(slots, exchange.slot())];
      long[] order = sorter.sortRows(keys, count);
      Routing routing = input.getRouting();
      for (int position = 0; position < count; ) {
        long endKey = routing.findIntervalEnd(keys[(int) order[position]]);
        int limit = Math.min(rows.length, count - position);
        int batchRowCount = 0;
        for (long key; batchRowCount < limit && (key = keys[(int) order[position]]) < endKey; ) {
          rows[batchRowCount++] = (int) order[position++];
          if (batchRowCount == MIN_CHUNK_ROW_COUNT) {
            endKey = Math.min(endKey, (key | ((1L << routing.chunkBits()) - 1)) + 1);
          }
        }
        if (!pushRows(batchRowCount)) {
          return false;
        }
      }
      return true;
    }

    private boolean pushRows(int count) {
      for (int column = 0; column < slots.length; column++) {
        outputColumns[column] = Buffers.ensureLength(outputColumns[column], count);
        Buffers.gatherValues(runColumns[column], rows, count, outputColumns[column], 0);
      }
      return pushColumns(outputColumns, count);
    }

    /** A column without a bound value is absent, as it would be in the sending pipeline. */
    private boolean pushColumns(long[][] columns, int count) {
      for (int column = 0; column < slots.length; column++) {
        long[] values = columns[column];
        output.setColumn(
            slots[column],
            values[0] != 0 || Buffers.countBoundValues(values, count) > 0 ? values : null);
      }
      output.setRowCount(count);
      return next.pushBatch(output);
    }
  }
}
