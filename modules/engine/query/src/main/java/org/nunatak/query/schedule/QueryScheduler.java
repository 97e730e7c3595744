package org.nunatak.query.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;

/**
 * Admits queries and divides the cores among the long ones. Thread-safe.
 *
 * <p>Every query starts as a short one and never waits. A query that processes many rows becomes
 * long: it yields after each slice, and it shares a budget of cores with the other long queries.
 * The budget shrinks while short queries arrive.
 */
public final class QueryScheduler implements AutoCloseable {
  private static final int MAX_QUERY_COUNT = 4096;
  private static final int HEAP_BYTES_PER_HELPER = 40 << 20;
  private static final int MAX_LONG_QUERIES_PER_CORE = 16;
  private static final int MIN_LONG_QUERY_LIMIT = 64;
  private static final long REBALANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_COUNTED_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A long query that has been blocked for this time, as by its client, uses no core. */
  private static final long INACTIVITY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The share of the machine that long queries keep, over all nodes on it. */
  private static final double GUARANTEED_CORE_FRACTION = 0.5;

  /** Nodes that share a machine are given up to this many times their share of its cores. */
  private static final int MAX_CORE_OVERSUBSCRIPTION = 3;

  /** A throttled query runs this long between sleeps, because each wakeup is costly. */
  private static final long MIN_THROTTLED_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The threads of a query on remote data mostly wait, so an idle node gives it this many more. */
  private static final int REMOTE_THREAD_COUNT = 32;

  private static final double MIN_REMOTE_THREAD_FRACTION = 0.125;

  private final int coreCount;
  private final IntSupplier colocatedNodeCount;
  private final int longQueryLimit;

  private final ExecutorService helpers;
  private final ExecutorService backgroundRunners;
  private final Set<RunningQuery> queries = ConcurrentHashMap.newKeySet();
  private final Set<RunningQuery> longQueries = ConcurrentHashMap.newKeySet();
  private final OverloadController overloadController;
  private volatile long lastRebalanceNanos = System.nanoTime();

  /** The cores per active long query. */
  private volatile double coreShare;

  private volatile int sharingNodeCount = 1;
  private volatile boolean hasIdleCores;

  /** The additional threads per active long query that reads remote data. */
  private volatile double remoteThreadShare = REMOTE_THREAD_COUNT;

  /**
   * Creates a scheduler.
   *
   * @param heapBytes the heap of the node, which bounds the number of helper threads
   * @param colocatedNodeCount gives the number of nodes on this machine, including this one
   */
  public QueryScheduler(
      int coreCount,
      long heapBytes,
      IntSupplier colocatedNodeCount,
      OverloadController overloadController) {
    this.overloadController = overloadController;
    this.colocatedNodeCount = colocatedNodeCount;
    this.coreCount = coreCount;
    this.coreShare = coreCount;
    this.longQueryLimit = Math.max(MIN_LONG_QUERY_LIMIT, MAX_LONG_QUERIES_PER_CORE * coreCount);

    this.helpers =
        createPool(
            "query-helper-",
            Math.clamp(
                heapBytes / HEAP_BYTES_PER_HELPER, 1, 4 * (coreCount + REMOTE_THREAD_COUNT)));
    this.backgroundRunners = createPool("query-runner-", longQueryLimit);
  }

  private static ExecutorService createPool(String namePrefix, int threadLimit) {
    return new ThreadPoolExecutor(
        0,
        threadLimit,
        60,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        ThreadClass.BACKGROUND.createDaemonFactory(namePrefix));
  }

  /** Admits a query, which the caller must close, or refuses it at once. */
  public RunningQuery admitQuery(Deadline deadline) {
    if (getQueryCount() >= MAX_QUERY_COUNT) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the node is running its limit of %d queries".formatted(MAX_QUERY_COUNT));
    }
    RunningQuery query = new RunningQuery(this, deadline);
    queries.add(query);
    return query;
  }

  public int getQueryCount() {
    return queries.size();
  }

  void admitLongQuery(RunningQuery query) {
    if (longQueries.size() >= longQueryLimit) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the node is running its limit of %d long queries".formatted(longQueryLimit));
    }
    longQueries.add(query);
    rebalanceCores(System.nanoTime());
  }

  void removeQuery(RunningQuery query) {
    queries.remove(query);
    if (query.isLong()) {
      longQueries.remove(query);
      rebalanceCores(System.nanoTime());
    }
  }

  /**
   * A short query gets only the cores that other short ones leave, since it would wait for its
   * helpers.
   */
  int getThreadShare(boolean isLong, boolean isRemote) {
    rebalanceIfDue(System.nanoTime());
    int otherShortQueryCount = queries.size() - longQueries.size() - 1;
    double share =
        isLong
            ? coreShare
            : Math.clamp(coreCount - sharingNodeCount * otherShortQueryCount, 0, coreShare);
    return Math.max(1, (int) Math.round(share + (isRemote ? remoteThreadShare : 0)));
  }

  boolean hasIdleCores() {
    return hasIdleCores;
  }

  /**
   * Runs {@code work} on a thread that gives way to requests, and waits for it. Past the limit on
   * such threads it runs on the calling one.
   */
  public void runInBackground(Runnable work) {
    FutureTask<?> task = new FutureTask<>(work, null);
    if (!tryExecute(backgroundRunners, task)) {
      work.run();
      return;
    }
    try {
      Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
      throw StoreException.from(failure);
    }
  }

  boolean tryStartHelper(Runnable task) {
    return tryExecute(helpers, task);
  }

  private static boolean tryExecute(ExecutorService pool, Runnable task) {
    try {
      pool.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  /**
   * Ends a slice of a long query, and sleeps if the query's share is less than one core.
   *
   * @param runStartNanos the time since which the calling thread has not slept
   * @return the new value of {@code runStartNanos}
   */
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread is not preempted unless it yields.
  long yieldSlice(long runStartNanos, long now) {
    rebalanceIfDue(now);
    double share = coreShare;
    long runNanos = now - runStartNanos;
    if (share < 1 && runNanos >= MIN_THROTTLED_RUN_NANOS) {
      LockSupport.parkNanos((long) (Math.min(runNanos, MAX_COUNTED_SLICE_NANOS) * (1 / share - 1)));
      return System.nanoTime();
    }
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
    return share < 1 ? runStartNanos : now;
  }

  private void rebalanceIfDue(long now) {
    if (now - lastRebalanceNanos > REBALANCE_INTERVAL_NANOS) {
      rebalanceCores(now);
    }
  }

  private void rebalanceCores(long now) {
    lastRebalanceNanos = now;
    long activeCount =
        longQueries.stream().filter(q -> now - q.getLastActiveNanos() < INACTIVITY_NANOS).count();
    double shortQueryLoad = overloadController.getRequestLoad();
    int nodeCount = colocatedNodeCount.getAsInt();
    sharingNodeCount = Math.clamp(nodeCount, 1, MAX_CORE_OVERSUBSCRIPTION);
    double guaranteedFraction = GUARANTEED_CORE_FRACTION / sharingNodeCount;
    // Between nodes on one machine there is no network latency to hide.
    remoteThreadShare =
        REMOTE_THREAD_COUNT
            * Math.max(MIN_REMOTE_THREAD_FRACTION, 1 - shortQueryLoad)
            / ((double) Math.max(1, nodeCount) * Math.max(1, activeCount));
    double coreFraction = 1 - (1 - guaranteedFraction) * shortQueryLoad;
    coreShare = Math.max(1, coreCount * coreFraction) / Math.max(1, activeCount);
    hasIdleCores = shortQueryLoad < 1 && activeCount <= 1;
  }

  @Override
  public void close() {
    queries.forEach(query -> query.getDeadline().cancel());
    helpers.shutdown();
    backgroundRunners.shutdown();
  }
}
