package org.nunatak.query.operator;

import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.table.Batch;

/** Pushes the results of a blocking step, each joined with the step's seed if that is one row. */
public final class ResultEmitter {
  private final BatchWriter writer;
  private final Batch seed;
  private final Batch results;

  public ResultEmitter(PipelineDriver driver, BatchWriter writer, Batch seed) {
    this.writer = writer;
    this.seed = seed.getRowCount() == 1 ? seed : driver.getExecution().createBatch();
    this.results = driver.getExecution().createBatch();
  }

  /** Appends {@code count} rows to a larger batch. Returns false if no further rows are needed. */
  public boolean appendRows(int[] slots, long[][] columns, int count) {
    results.setColumns(slots, columns);
    return writer.appendRows(seed, Batch.FIRST_ROW, results, Batch.ALL_ROWS, count);
  }

  /** Pushes the appended rows. Returns false if no further rows are needed. */
  public boolean flushRows() {
    return writer.flushRows();
  }

  /** Pushes {@code count} rows. Returns false if no further rows are needed. */
  public boolean emitRows(int[] slots, long[][] columns, int count) {
    results.setColumns(slots, columns);
    return writer.pushRows(seed, Batch.FIRST_ROW, results, Batch.ALL_ROWS, count);
  }
}
