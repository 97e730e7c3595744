package org.nunatak.query.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.SharedValues;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.DistinctRows;
import org.nunatak.query.table.RowTable;
import org.nunatak.query.table.SlotSet;

/**
 * Drops repeated rows before further joins multiply them, where the result ignores duplicates. It
 * is optional, and turns itself off if it finds few.
 */
final class DuplicateFilter implements Operator {
  /** The first rows pass unfiltered, so that a small query needs no set. */
  private static final int MIN_ROW_COUNT = 64;

  private static final int TRIAL_ROW_COUNT = 16_384;
  private static final double MAX_USEFUL_PASS_SHARE = 0.8;

  /** The owner of a set that the threads of a run share. */
  private record SetKey(Step step, SlotSet keySlots) {}

  private final PipelineDriver driver;
  private final Step step;
  private final int[] slots;
  private final Operator next;
  private final DistinctRows.Selector selector = new DistinctRows.Selector();
  private @Nullable BatchWriter writer;

  /** In a nested pipeline, whose row numbers change their meaning with each seed batch. */
  private @Nullable DistinctRows seedRows;

  /** The variables that have a column in the last batch. The others are unbound in all its rows. */
  private SlotSet keySlots = SlotSet.EMPTY;

  private int seedRowCount;
  private int unfilteredRowCount;
  private boolean hasDuplicates;
  private long inputRowCount;
  private long outputRowCount;

  /** Filters the output of {@code step}, of which later steps read {@code slots}. */
  DuplicateFilter(PipelineDriver driver, Step step, int[] slots, Operator next) {
    this.driver = driver;
    this.step = step;
    this.slots = slots;
    this.next = next;
    if (driver.findRunValues() == null) {
      // The set of a seed is small enough without a detector.
      hasDuplicates = true;
      driver.addSeedEndAction(() -> {
        releaseSeedRows();
        unfilteredRowCount = 0;
      });
    }
  }

  @Override
  public boolean pushBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    if (unfilteredRowCount + rowCount < MIN_ROW_COUNT) {
      unfilteredRowCount += rowCount;
      return next.pushBatch(batch);
    }
    if (inputRowCount > TRIAL_ROW_COUNT
        && (!hasDuplicates || outputRowCount > inputRowCount * MAX_USEFUL_PASS_SHARE)) {
      return next.pushBatch(batch);
    }
    long[][] columns = selectKeyColumns(batch);
    SharedValues runValues = driver.findRunValues();
    if (runValues != null && !hasDuplicates && !detectDuplicates(runValues, columns, rowCount)) {
      return next.pushBatch(batch);
    }
    int count;
    if (runValues != null) {
      count =
          runValues
              .getValue(new SetKey(step, keySlots), DistinctRows.class, this::createRows)
              .addRows(columns, rowCount, selector);
    } else {
      seedRows = seedRows == null ? createRows() : seedRows;
      count = seedRows.addRows(columns, rowCount, selector);
      seedRowCount += count;
      // Each thread has a set for each step, so it keeps no more rows than a full batch has.
      if (seedRowCount >= driver.getExecution().getBatchRowLimit()) {
        releaseSeedRows();
      }
    }
    inputRowCount += rowCount;
    outputRowCount += count;
    writer = writer == null ? new BatchWriter(driver, slots, next) : writer;
    return writer.pushRows(batch, selector.getSelectedRows(), count);
  }

  /**
   * Omits the variables that only later steps bind, which in a long join are most of {@code slots}.
   */
  private long[][] selectKeyColumns(Batch batch) {
    int[] presentSlots =
        Arrays.stream(slots).filter(slot -> batch.findColumn(slot) != null).toArray();
    SlotSet newKeySlots = SlotSet.of(presentSlots);
    if (!newKeySlots.equals(keySlots)) {
      releaseSeedRows();
      keySlots = newKeySlots;
    }
    return batch.getColumns(presentSlots, new long[presentSlots.length][]);
  }

  /** Once duplicates are detected, the set starts a trial of its own. */
  private boolean detectDuplicates(SharedValues runValues, long[][] columns, int rowCount) {
    double distinctShare =
        runValues
            .getValue(step, DuplicateDetector.class, DuplicateDetector::new)
            .addRows(RowTable.hashRows(columns, rowCount, Buffers.NO_LONGS), rowCount);
    hasDuplicates = distinctShare <= MAX_USEFUL_PASS_SHARE;
    inputRowCount = hasDuplicates ? 0 : inputRowCount + rowCount;
    return hasDuplicates;
  }

  private void releaseSeedRows() {
    if (seedRows != null) {
      seedRows.close();
      seedRows = null;
      seedRowCount = 0;
    }
  }

  private DistinctRows createRows() {
    return new DistinctRows(driver.getExecution().getMemory(), keySlots.toArray().length);
  }
}
