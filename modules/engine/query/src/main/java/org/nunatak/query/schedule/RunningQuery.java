package org.nunatak.query.schedule;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;

/** The scheduling state of one admitted query. Thread-safe. */
public final class RunningQuery implements AutoCloseable {
  /** The processed rows, about 5 ms of work, after which a query yields to shorter ones. */
  private static final long LONG_QUERY_ROW_COUNT = 250_000;

  private final QueryScheduler scheduler;
  private final Deadline deadline;
  private final MemoryAccount operatorAccount;
  private final long startNanos = System.nanoTime();
  private final AtomicLong processedRowCount = new AtomicLong();
  private final AtomicBoolean isLong = new AtomicBoolean();
  private volatile long lastActiveNanos;
  private volatile boolean isRemote;

  RunningQuery(QueryScheduler scheduler, Deadline deadline) {
    this.scheduler = scheduler;
    this.deadline = deadline;
    this.operatorAccount = deadline.getMemory().openChild("its operators");
  }

  /** Reserves {@code byteCount} of operator memory until the query ends, or fails the query. */
  public void reserveOperators(long byteCount) {
    operatorAccount.reserveBytes(byteCount);
  }

  /** Returns an account for growing batches, which the caller must close. */
  public MemoryAccount openBatchAccount() {
    return operatorAccount.openChild("its batches");
  }

  public Deadline getDeadline() {
    return deadline;
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  public long getProcessedRowCount() {
    return processedRowCount.get();
  }

  public boolean isLong() {
    return isLong.get();
  }

  /** Returns the number of threads that the query may use now. */
  public int getThreadShare() {
    return scheduler.getThreadShare(isLong(), isRemote);
  }

  /** Returns whether the query's threads may spin while they wait for each other. */
  public boolean hasIdleCores() {
    return !isRemote && scheduler.hasIdleCores();
  }

  /** Records that the query reads from other nodes. */
  public void markRemote() {
    isRemote = true;
  }

  /** Counts the query as long from now on, however few rows this node processes for it. */
  public void markLong() {
    if (!isLong.get() && isLong.compareAndSet(false, true)) {
      deadline.markLongRequest();
      scheduler.admitLongQuery(this);
    }
  }

  /** Runs {@code task} on a helper thread and returns true, unless none is available. */
  public boolean tryStartHelper(Runnable task) {
    return scheduler.tryStartHelper(task);
  }

  /**
   * Records a slice of work by the calling thread, checks the deadline and, in a long query, lets
   * other queries run.
   *
   * @param sliceStartNanos the result of the previous call on this thread
   * @return the time from which the thread's work counts toward its next sleep
   */
  public long finishSlice(long rowCount, long sliceStartNanos) {
    deadline.checkActive();
    long now = System.nanoTime();
    if (processedRowCount.addAndGet(rowCount) < LONG_QUERY_ROW_COUNT && !isLong.get()) {
      return now;
    }
    lastActiveNanos = now;
    markLong();
    return scheduler.yieldSlice(sliceStartNanos, now);
  }

  long getLastActiveNanos() {
    return lastActiveNanos;
  }

  @Override
  public void close() {
    operatorAccount.close();
    scheduler.removeQuery(this);
  }
}
