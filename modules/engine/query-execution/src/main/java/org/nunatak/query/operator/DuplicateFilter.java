package org.nunatak.query.operator;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.SharedValues;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.DistinctRows;

/**
 * Drops repeated rows before further joins multiply them, where the result ignores duplicates. It
 * is optional, and turns itself off if it finds few.
 */
final class DuplicateFilter implements Operator {
  /** The first rows pass unfiltered, so that a small query needs no set. */
  private static final int MIN_ROW_COUNT = 64;

  private static final int TRIAL_ROW_COUNT = 16_384;
  private static final double MAX_USEFUL_PASS_SHARE = 0.8;

  private final PipelineDriver driver;
  private final Step step;
  private final int[] slots;
  private final Operator next;
  private final DistinctRows.Selector selector = new DistinctRows.Selector();
  private @Nullable BatchWriter writer;

  /** In a nested pipeline, whose row numbers change their meaning with each seed batch. */
  private @Nullable DistinctRows seedRows;

  private int seedRowCount;
  private int unfilteredRowCount;
  private long inputRowCount;
  private long outputRowCount;

  /** Filters the output of {@code step}, of which later steps read {@code slots}. */
  DuplicateFilter(PipelineDriver driver, Step step, int[] slots, Operator next) {
    this.driver = driver;
    this.step = step;
    this.slots = slots;
    this.next = next;
    if (driver.findRunValues() == null) {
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
    if (inputRowCount > TRIAL_ROW_COUNT && outputRowCount > inputRowCount * MAX_USEFUL_PASS_SHARE) {
      return next.pushBatch(batch);
    }
    long[][] columns = batch.getColumns(slots, new long[slots.length][]);
    SharedValues runValues = driver.findRunValues();
    int count;
    if (runValues != null) {
      count =
          runValues
              .getValue(step, DistinctRows.class, this::createRows)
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

  private void releaseSeedRows() {
    if (seedRows != null) {
      seedRows.close();
      seedRows = null;
      seedRowCount = 0;
    }
  }

  private DistinctRows createRows() {
    return new DistinctRows(driver.getExecution().getMemory(), slots.length);
  }
}
