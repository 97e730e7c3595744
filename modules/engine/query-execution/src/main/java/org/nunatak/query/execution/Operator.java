package org.nunatak.query.execution;

import org.nunatak.query.table.Batch;

/** Consumes batches and pushes its own to the next operator. Used by one thread at a time. */
@FunctionalInterface
public interface Operator {
  /**
   * Processes a batch that has at least one row. The operator retains no output when it returns.
   *
   * @return false if no further input is needed
   */
  boolean pushBatch(Batch batch);
}
