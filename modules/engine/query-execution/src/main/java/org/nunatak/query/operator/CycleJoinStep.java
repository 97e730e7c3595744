package org.nunatak.query.operator;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;

/**
 * Joins rows with two tables that close a cycle: each table shares one key with the rows, and both
 * bind one further variable. For each row it intersects the sorted matches of its two keys, in the
 * time of the shorter list. So it never lists the paths that do not close, and its time is within
 * the largest output that tables of these sizes can have.
 */
public final class CycleJoinStep extends Step {

  private static final int KEY_COLUMN = 0;
  private static final int CLOSING_COLUMN = 1;

  /**
   * One of the tables.
   *
   * @param pipeline is finished, and binds the first two of {@code slots} in every row
   * @param slots its key, the variable that it shares with the other table, and any others
   */
  public record Table(Pipeline pipeline, int[] slots) {}

  private final Table firstTable;
  private final Table secondTable;

  /** Every input row must bind the keys of both tables, and no other variable of theirs. */
  public CycleJoinStep(Table firstTable, Table secondTable) {
    this.firstTable = firstTable;
    this.secondTable = secondTable;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(firstTable.slots[KEY_COLUMN], secondTable.slots[KEY_COLUMN]));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "CycleJoin of %s and %s on %s"
        .formatted(
            formatOperand.apply(firstTable.slots[KEY_COLUMN]),
            formatOperand.apply(secondTable.slots[KEY_COLUMN]),
            formatOperand.apply(firstTable.slots[CLOSING_COLUMN]));
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(firstTable.pipeline, secondTable.pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    Supplier<Intersector> intersector = Suppliers.memoize(() -> new Intersector(driver, writer));
    return batch -> intersector.get().pushBatch(batch);
  }

  private static JoinIndex getIndex(Table table, Worker worker) {
    Execution execution = worker.getExecution();
    return execution
        .getSharedValues()
        .computeValue(
            table,
            JoinIndex.class,
            worker,
            () -> {
              JoinTable rows =
                  new JoinTable(
                      execution.getMemory(),
                      table.slots,
                      1,
                      (int)
                          Math.min(
                              HashJoinStep.MAX_PREALLOCATED_ROW_COUNT,
                              table.pipeline.findRowCount(execution).orElse(0)));
              SerialOperator terminal = rows::addRows;
              PipelineRun.runPipeline(
                  table.pipeline,
                  execution.createUnitBatch(),
                  worker,
                  Long.MAX_VALUE,
                  _ -> terminal);
              return rows.convertToSortedIndex(worker);
            });
  }

  /** One thread's view of a table. */
  private final class Side {
    final int[] slots;
    final JoinIndex index;

    /** Whether all rows of a rank have the key that was looked up. */
    final boolean isExact;

    /** The table row of each buffered match. */
    final int[] matchedRows;

    final long[][] matchedColumns;
    long[] keys = Buffers.NO_LONGS;

    /** The table rows for each input row. */
    int[] starts = Buffers.NO_INTS;

    int[] ends = Buffers.NO_INTS;
    private long[] positions = Buffers.NO_LONGS;
    private int[] foundRows = Buffers.NO_INTS;
    private int[] ranks = Buffers.NO_INTS;

    Side(Table table, Worker worker, int matchLimit) {
      slots = table.slots;
      index = getIndex(table, worker);
      isExact = index.getKeyPositions().isExact(1);
      matchedRows = new int[matchLimit];
      matchedColumns = new long[slots.length][];
    }

    void findRanges(Batch batch) {
      int rowCount = batch.getRowCount();
      keys = batch.getColumn(slots[KEY_COLUMN]);
      positions =
          index.getKeyPositions().computePositions(new long[][] {keys}, rowCount, positions);
      foundRows = Buffers.ensureLength(foundRows, rowCount);
      ranks = Buffers.ensureLength(ranks, rowCount);
      starts = Buffers.ensureLength(starts, rowCount);
      ends = Buffers.ensureLength(ends, rowCount);
      Arrays.fill(starts, 0, rowCount, 0);
      Arrays.fill(ends, 0, rowCount, 0);
      int foundCount = index.findRanks(positions, rowCount, foundRows, ranks);
      for (int i = 0; i < foundCount; i++) {
        starts[foundRows[i]] = index.getStart(ranks[i]);
        ends[foundRows[i]] = index.getStart(ranks[i] + 1);
      }
    }

    boolean hasKey(int tableRow, int inputRow) {
      return isExact || index.getValue(tableRow, KEY_COLUMN) == keys[inputRow];
    }

    long getValue(int tableRow) {
      return index.getValue(tableRow, CLOSING_COLUMN);
    }

    /**
     * Returns the first row from {@code start} to {@code end} whose value is not below {@code
     * value}.
     */
    int findCeiling(long value, int start, int end) {
      int low = start;
      int high = start;
      for (long step = 1; high < end && getValue(high) < value; step *= 2) {
        low = high + 1;
        high = (int) Math.min(end, high + step);
      }
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getValue(middle) < value) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    void gatherMatches(Batch matches, int count) {
      for (int column = CLOSING_COLUMN; column < slots.length; column++) {
        if (Ints.contains(getLiveSlots(), slots[column])) {
          matchedColumns[column] = Buffers.ensureLength(matchedColumns[column], count);
          index.gatherColumn(column, matchedRows, count, matchedColumns[column]);
          matches.setColumn(slots[column], matchedColumns[column]);
        }
      }
    }
  }

  private final class Intersector implements Operator {
    private final Worker worker;
    private final BatchWriter writer;
    private final Batch matches;
    private final int[] inputRows;
    private final Side first;
    private final Side second;
    private int matchCount;

    Intersector(PipelineDriver driver, BatchWriter writer) {
      this.worker = driver.getWorker();
      this.writer = writer;
      this.matches = driver.getExecution().createBatch();
      this.inputRows = new int[driver.getExecution().getBatchRowLimit()];
      this.first = new Side(firstTable, worker, inputRows.length);
      this.second = new Side(secondTable, worker, inputRows.length);
    }

    @Override
    public boolean pushBatch(Batch batch) {
      first.findRanges(batch);
      second.findRanges(batch);
      for (int row = 0; row < batch.getRowCount(); row++) {
        int firstCount = first.ends[row] - first.starts[row];
        int secondCount = second.ends[row] - second.starts[row];
        if (firstCount > 0
            && secondCount > 0
            && !(firstCount <= secondCount
                ? intersectMatches(batch, row, first, second)
                : intersectMatches(batch, row, second, first))) {
          return false;
        }
      }
      return writeMatches(batch) && writer.flushRows();
    }

    private boolean intersectMatches(Batch batch, int row, Side shorter, Side longer) {
      int position = longer.starts[row];
      int end = longer.ends[row];
      worker.addWork((long) shorter.ends[row] - shorter.starts[row]);
      for (int shorterRow = shorter.starts[row];
          shorterRow < shorter.ends[row] && position < end;
          shorterRow++) {
        long value = shorter.getValue(shorterRow);
        position = longer.findCeiling(value, position, end);
        for (int longerRow = position;
            longerRow < end && longer.getValue(longerRow) == value;
            longerRow++) {
          if (shorter.hasKey(shorterRow, row) && longer.hasKey(longerRow, row)) {
            inputRows[matchCount] = row;
            shorter.matchedRows[matchCount] = shorterRow;
            longer.matchedRows[matchCount] = longerRow;
            if (++matchCount == inputRows.length && !writeMatches(batch)) {
              return false;
            }
          }
        }
      }
      return true;
    }

    private boolean writeMatches(Batch batch) {
      int count = matchCount;
      matchCount = 0;
      first.gatherMatches(matches, count);
      second.gatherMatches(matches, count);
      return writer.appendRows(batch, inputRows, matches, Batch.ALL_ROWS, count);
    }
  }
}
