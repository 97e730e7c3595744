package org.nunatak.query.execution;

/** One thread's part in a query. It counts the thread's work and ends its time slices. */
public final class Worker {
  private static final int SLICE_ROW_COUNT = 16_384;

  private final Execution execution;
  private long sliceRowCount;
  private long sliceStartNanos = System.nanoTime();

  public Worker(Execution execution) {
    this.execution = execution;
  }

  public Execution getExecution() {
    return execution;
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
