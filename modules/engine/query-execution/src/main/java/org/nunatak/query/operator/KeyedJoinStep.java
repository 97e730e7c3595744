package org.nunatak.query.operator;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.RowBuffer;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowTable;
import org.nunatak.query.table.SlotSet;

/**
 * Joins rows with the output of a pipeline that depends on some of their variables, the key. All
 * rows with one key get the same output, even if the pipeline is not repeatable.
 */
public final class KeyedJoinStep extends Step {
  private final Pipeline pipeline;
  private final int[] keySlots;
  private final SlotSet outputSlots;
  private final int[] sharedSlots;
  private int[] tableSlots = Buffers.NO_INTS;

  /**
   * Creates a step.
   *
   * @param keySlots the variables that the pipeline sees
   * @param outputSlots the variables that it may bind
   * @param sharedSlots those of {@code outputSlots} that the input may also bind
   */
  public KeyedJoinStep(
      Pipeline pipeline, SlotSet keySlots, SlotSet outputSlots, SlotSet sharedSlots) {
    this.pipeline = pipeline;
    this.keySlots = keySlots.toArray();
    this.outputSlots = outputSlots;
    this.sharedSlots = sharedSlots.toArray();
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    SlotSet newSlots = demand.slots().intersect(outputSlots).subtract(SlotSet.of(sharedSlots));
    tableSlots = Ints.concat(sharedSlots, newSlots.toArray());
    pipeline.applyDemand(Demand.of(SlotSet.of(tableSlots), demand.ignoresDuplicates()));
    return new Demand(
        demand.slots().add(keySlots).add(sharedSlots),
        demand.ignoresDuplicates(),
        Demand.NO_SLOT,
        true);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "KeyedJoin by " + formatOperands(keySlots, formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    KeyGroups groups = new KeyGroups();
    return batch -> {
      groups.groupRows(getKeyColumns(batch), batch.getRowCount());
      for (int group = 0; group < groups.getGroupCount(); group++) {
        int[] rows =
            Arrays.copyOfRange(
                groups.getSortedRows(), groups.getGroupStart(group), groups.getGroupEnd(group));
        if (!joinRows(driver, batch.selectRows(rows, rows.length), writer)) {
          return false;
        }
      }
      return true;
    };
  }

  private long[][] getKeyColumns(Batch batch) {
    return batch.getColumns(keySlots, new long[keySlots.length][]);
  }

  /** Joins {@code rows}, which have one key. Returns false if no further rows are needed. */
  private boolean joinRows(PipelineDriver driver, Batch rows, BatchWriter writer) {
    Execution execution = driver.getExecution();
    QueryMemory memory = execution.getMemory();
    FirstResults results =
        execution
            .getSharedValues()
            .getValue(this, FirstResults.class, () -> new FirstResults(memory));
    long[][] key = getKeyColumns(rows);
    if (results.findKey(key) == RowTable.ABSENT) {
      Batch seed = execution.createUnitBatch();
      seed.setColumns(keySlots, key);
      try (RowBuffer result = new RowBuffer(memory, tableSlots.length)) {
        Operator terminal = new RowWindow(0, Long.MAX_VALUE, result).createTerminal(tableSlots);
        PipelineRun.runPipeline(pipeline, seed, driver.getWorker(), Long.MAX_VALUE, _ -> terminal);
        results.addIfAbsent(key, result);
      }
    }
    try (JoinTable table = new JoinTable(memory, tableSlots, sharedSlots.length, 0)) {
      Batch part = execution.createBatch();
      results.replayResult(
          key,
          (columns, rowCount) -> {
            part.setColumns(tableSlots, columns);
            part.setRowCount(rowCount);
            return table.addRows(part);
          });
      driver.getWorker().addWork(table.getRowCount());
      return new JoinProbe(driver, table, tableSlots, writer, null, false, false).pushBatch(rows);
    }
  }

  /**
   * The first complete result for each key, which is passed as the first row of its columns. Lives
   * until the query's memory is closed. Thread-safe.
   */
  private final class FirstResults {
    private final RowTable keys;
    private final RowBuffer solutions;

    /** The index in {@link #solutions} of the first row of each key, and then their count. */
    private final LongStore startIndexes;

    FirstResults(QueryMemory memory) {
      keys = new RowTable(memory, keySlots.length);
      solutions = new RowBuffer(memory, tableSlots.length);
      startIndexes = new LongStore(memory, 1);
    }

    synchronized int findKey(long[][] key) {
      return keys.findRow(key, 0, hashKey(key));
    }

    synchronized void addIfAbsent(long[][] key, RowBuffer result) {
      keys.reserveRows(1);
      if (keys.addRow(key, 0, hashKey(key))) {
        startIndexes.ensureCapacity(keys.getRowCount() + 1L);
        result.replayRows(solutions);
        startIndexes.setValue(keys.getRowCount(), solutions.getRowCount());
      }
    }

    synchronized void replayResult(long[][] key, RowWindow.RowConsumer consumer) {
      int index = findKey(key);
      solutions.replayRows(
          (int) startIndexes.getValue(index), (int) startIndexes.getValue(index + 1L), consumer);
    }

    private static long hashKey(long[][] key) {
      return RowTable.hashRows(key, 1, Buffers.NO_LONGS)[0];
    }
  }
}
