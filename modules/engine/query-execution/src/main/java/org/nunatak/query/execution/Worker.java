package org.nunatak.query.execution;

import org.jspecify.annotations.Nullable;

/** One thread's part in a query. It counts the thread's work and ends its time slices. */
public final class Worker {
  private static final int SLICE_ROW_COUNT = 16_384;

  private final Execution execution;
  private @Nullable TaskScope scope;
  private long sliceRowCount;
  private long sliceStartNanos = System.nanoTime();

  public Worker(Execution execution) {
    this.execution = execution;
  }

  public Execution getExecution() {
    return execution;
  }

  /**
   * Returns a worker for the same thread and scope in {@code other}, which has the same threads.
   */
  public Worker enterExecution(Execution other) {
    if (other == execution) {
      return this;
    }
    Worker worker = new Worker(other);
    worker.scope = scope;
    return worker;
  }

  /** Returns the innermost scope that the worker is in. */
  @Nullable TaskScope getScope() {
    return scope;
  }

  void setScope(@Nullable TaskScope newScope) {
    scope = newScope;
  }

  /** Records work equal to scanning {@code rowCount} rows. May yield, or throw at the deadline. */
  public void addWork(long rowCount) {
    sliceRowCount += rowCount;
    if (sliceRowCount >= SLICE_ROW_COUNT) {
      sliceStartNanos = execution.finishSlice(sliceRowCount, sliceStartNanos);
      sliceRowCount = 0;
    }
  }
}
