package org.nunatak.query.schedule;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.admission.UserUsage;
import org.nunatak.runtime.memory.MemoryAccount;

/** The scheduling state of one admitted query. Thread-safe. */
public final class RunningQuery implements AutoCloseable {
  /** The processed rows, about 5 ms of work, after which a query yields to shorter ones. */
  private static final long LONG_QUERY_ROW_COUNT = 250_000;

  /** A virtual thread has no CPU clock, and the elapsed time of its slice includes its waits. */
  private static final long MAX_ESTIMATED_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A shorter sleep is postponed, because each wakeup is costly. */
  private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The many short arrays and buffers of a long query, which are not reserved one by one. */
  private static final long LONG_QUERY_BYTES = 192 << 10;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The CPU time of a platform thread that needs no further charge. */
  private static final ThreadLocal<long[]> CHARGED_CPU_NANOS =
      ThreadLocal.withInitial(() -> new long[1]);

  private final QueryScheduler scheduler;
  private final Deadline deadline;
  private final MemoryAccount operatorAccount;
  private final long startNanos = System.nanoTime();
  private final AtomicLong processedRowCount = new AtomicLong();

  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong sleptNanos = new AtomicLong();

  /** Null until the query is long. */
  private volatile @Nullable CoreShare coreShare;

  private volatile long lastActiveNanos;
  private volatile boolean isWaiting;
  private volatile boolean isRemote;
  private volatile boolean hasStartPermit;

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

  /** Returns the CPU time of the slices that have ended since the query became long. */
  public long getCpuNanos() {
    return cpuNanos.get();
  }

  /** Returns the time that the threads have slept to keep to the core share. */
  public long getSleepNanos() {
    return sleptNanos.get();
  }

  public boolean isLong() {
    return coreShare != null;
  }

  /** Returns the number of threads that the query may use now. */
  public int getThreadShare() {
    return scheduler.getThreadShare(coreShare, isRemote);
  }

  /** Returns whether the query's threads may spin while they wait for each other. */
  public boolean hasIdleCores() {
    return !isRemote && scheduler.hasIdleCores();
  }

  /** Records that the query reads from other nodes. */
  public void markRemote() {
    isRemote = true;
  }

  /** Leaves the query's part of the cores to others, until one of its threads ends a slice. */
  public void markWaiting() {
    isWaiting = true;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  /** Counts the query as long from now on, however few rows this node processes for it. */
  public void markLong() {
    if (!isLong()) {
      admitAsLong();
    }
  }

  private synchronized void admitAsLong() {
    if (!isLong()) {
      deadline.markLongRequest();
      operatorAccount.reserveBytes(LONG_QUERY_BYTES);
      lastActiveNanos = System.nanoTime();
      coreShare = scheduler.admitLongQuery(this);
    }
  }

  /** Waits behind the user's other heavy queries; see {@link StartPermits}. */
  public void acquireStartPermit() {
    hasStartPermit = true;
    scheduler.getStartPermits().acquirePermit(this);
    if (scheduler.hasManyLongQueries(getUser())) {
      // Slices are charged afterwards, so the first ones of many queries would all run at once.
      markLong();
      long now = System.nanoTime();
      sleepUntil(now + requireNonNull(coreShare).chargeCpuTime(MAX_ESTIMATED_SLICE_NANOS, now));
    }
  }

  /** Records that the query returns rows, whose pace its client sets. */
  public void releaseStartPermit() {
    if (hasStartPermit) {
      hasStartPermit = false;
      scheduler.getStartPermits().releasePermit(this);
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
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is not preempted unless it yields.
  public long finishSlice(long rowCount, long sliceStartNanos) {
    deadline.checkActive();
    long now = System.nanoTime();
    if (processedRowCount.addAndGet(rowCount) < LONG_QUERY_ROW_COUNT
        && !isLong()
        && !(ThreadClass.isCurrentThreadBackground() && scheduler.hasManyLongQueries(getUser()))) {
      return now;
    }
    lastActiveNanos = now;
    isWaiting = false;
    markLong();
    scheduler.rebalanceIfDue(now);
    long sliceCpuNanos = measureCpuNanos(now - sliceStartNanos);
    cpuNanos.addAndGet(sliceCpuNanos);
    long sleepNanos = requireNonNull(coreShare).chargeCpuTime(sliceCpuNanos, now);
    if (sleepNanos >= MIN_SLEEP_NANOS) {
      sleptNanos.addAndGet(sleepNanos);
      sleepUntil(now + sleepNanos);
    } else if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
    return System.nanoTime();
  }

  /** Returns the calling thread's CPU time in a slice that has lasted {@code elapsedNanos}. */
  private static long measureCpuNanos(long elapsedNanos) {
    if (Thread.currentThread().isVirtual()) {
      return Math.min(elapsedNanos, MAX_ESTIMATED_SLICE_NANOS);
    }
    long[] chargedNanos = CHARGED_CPU_NANOS.get();
    long previousNanos = chargedNanos[0];
    chargedNanos[0] = THREADS.getCurrentThreadCpuTime();
    return Math.min(elapsedNanos, chargedNanos[0] - previousNanos);
  }

  private void sleepUntil(long endNanos) {
    for (long now = System.nanoTime(); now - endNanos < 0; now = System.nanoTime()) {
      lastActiveNanos = now;
      LockSupport.parkNanos(Math.min(endNanos - now, Deadline.CHECK_INTERVAL.toNanos()));
      deadline.checkActive();
    }
  }

  UserUsage getUser() {
    return deadline.getMemory().getUser();
  }

  long getLastActiveNanos() {
    return lastActiveNanos;
  }

  @Override
  public void close() {
    releaseStartPermit();
    operatorAccount.close();
    scheduler.removeQuery(this);
  }
}
