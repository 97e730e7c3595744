package org.nunatak.query.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.admission.FairSlots;
import org.nunatak.runtime.admission.UserUsage;

/**
 * Admits queries and divides the cores among the long ones. Thread-safe.
 *
 * <p>Every query starts as a short one, and only a heavy plan waits for its {@link StartPermits}. A
 * query that processes many rows becomes long: it yields after each slice, and runs within its
 * user's {@link CoreShare}. Users with long queries get equal parts of the cores.
 */
public final class QueryScheduler implements AutoCloseable {
  private static final int MAX_QUERY_COUNT = 4096;
  private static final int HEAP_BYTES_PER_HELPER = 40 << 20;
  private static final int MAX_LONG_QUERIES_PER_CORE = 16;
  private static final int MIN_LONG_QUERY_LIMIT = 64;
  private static final long REBALANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A long query that has been blocked for this time, as by its client, uses no core. */
  private static final long INACTIVITY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * So many long queries may fill one core in any case, because their threads give way to requests.
   * More of them would together outweigh a request's thread, and delay each safepoint of the JVM.
   */
  private static final int MAX_QUERIES_ON_FULL_CORE = 6;

  private static final double MIN_FLOOD_FRACTION = 1.0 / 16;

  /** The part of a busy node for a user with more running and waiting queries than that. */
  private static final double MAX_FLOOD_CORE_FRACTION = 0.25;

  /** Nodes that share a machine are given up to this many times their share of its cores. */
  private static final int MAX_CORE_OVERSUBSCRIPTION = 3;

  /** The threads of a query on remote data mostly wait, so an idle node gives it this many more. */
  private static final int REMOTE_THREAD_COUNT = 32;

  private static final double MIN_REMOTE_THREAD_FRACTION = 0.125;

  private final int coreCount;
  private final IntSupplier colocatedNodeCount;
  private final FairSlots longQuerySlots;
  private final StartPermits startPermits;

  private final ExecutorService helpers;
  private final ExecutorService backgroundRunners;
  private final Set<RunningQuery> queries = ConcurrentHashMap.newKeySet();
  private final Map<UserUsage, CoreShare> sharesByUser = new ConcurrentHashMap<>();
  private final OverloadController overloadController;
  private volatile long lastRebalanceNanos = System.nanoTime();

  /** The cores per user who has an active long query. */
  private volatile double coreShare;

  /** The part of a share that a user with many long queries gets. */
  private volatile double floodFraction = 1;

  private volatile long lastAdaptationNanos = System.nanoTime();
  private volatile int sharingNodeCount = 1;
  private volatile boolean hasIdleCores;

  /** The additional threads per such user, for queries that read remote data. */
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
    int longQueryLimit = Math.max(MIN_LONG_QUERY_LIMIT, MAX_LONG_QUERIES_PER_CORE * coreCount);
    this.longQuerySlots = FairSlots.createForLongQueries(longQueryLimit);

    this.startPermits =
        new StartPermits(coreCount, longQuerySlots, overloadController::isServingClients);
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

  StartPermits getStartPermits() {
    return startPermits;
  }

  public int getQueryCount() {
    return queries.size();
  }

  /** Returns the share in which {@code query} runs from now on, or refuses it. */
  CoreShare admitLongQuery(RunningQuery query) {
    longQuerySlots.acquireSlot(query.getUser());
    long now = System.nanoTime();
    CoreShare userShare =
        sharesByUser.compute(
            query.getUser(),
            (user, oldShare) -> {
              CoreShare share = oldShare == null ? new CoreShare(user, now) : oldShare;
              share.queries.add(query);
              return share;
            });
    rebalanceCores(now);
    return userShare;
  }

  /** Returns whether {@code user} has so many long queries that a costly one gets no head start. */
  boolean hasManyLongQueries(UserUsage user) {
    return user.getLongQueryCount() > MAX_QUERIES_ON_FULL_CORE * coreCount;
  }

  void removeQuery(RunningQuery query) {
    queries.remove(query);
    if (query.isLong()) {
      sharesByUser.computeIfPresent(
          query.getUser(),
          (_, share) -> {
            share.queries.remove(query);
            return share.queries.isEmpty() ? null : share;
          });
      longQuerySlots.releaseSlot(query.getUser());
      rebalanceCores(System.nanoTime());
    }
  }

  /**
   * A short query, which has no {@code share}, gets only the cores that other short ones leave,
   * since it would wait for its helpers.
   */
  int getThreadShare(@Nullable CoreShare share, boolean isRemote) {
    rebalanceIfDue(System.nanoTime());
    int otherShortQueryCount = queries.size() - longQuerySlots.getUsedCount() - 1;
    double remoteThreadCount = isRemote ? remoteThreadShare : 0;
    double threadCount =
        share != null
            ? share.getCoresPerQuery() + remoteThreadCount / share.getActiveQueryCount()
            : Math.clamp(coreCount - sharingNodeCount * otherShortQueryCount, 0, coreShare)
                + remoteThreadCount;
    return Math.max(1, (int) Math.round(threadCount));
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

  void rebalanceIfDue(long now) {
    if (now - lastRebalanceNanos > REBALANCE_INTERVAL_NANOS) {
      rebalanceCores(now);
    }
  }

  /** A share does not count the collections and remote reads that it causes, so latency decides. */
  private void adaptFloodFraction(long now) {
    if (now - lastAdaptationNanos >= OverloadController.INTERVAL.toNanos()) {
      lastAdaptationNanos = now;
      double fraction = floodFraction * (overloadController.isUnderPressure() ? 0.5 : 1.1);
      floodFraction = Math.clamp(fraction, MIN_FLOOD_FRACTION, 1);
    }
  }

  private void rebalanceCores(long now) {
    lastRebalanceNanos = now;
    Map<CoreShare, Integer> activeCounts = new HashMap<>();
    for (CoreShare share : sharesByUser.values()) {
      activeCounts.put(
          share,
          (int)
              share.queries.stream()
                  .filter(query ->
                      !query.isWaiting() && now - query.getLastActiveNanos() < INACTIVITY_NANOS)
                  .count());
    }
    long userCount = Math.max(1, activeCounts.values().stream().filter(count -> count > 0).count());
    adaptFloodFraction(now);
    double shortQueryLoad = overloadController.getRequestLoad();
    int nodeCount = colocatedNodeCount.getAsInt();
    sharingNodeCount = Math.clamp(nodeCount, 1, MAX_CORE_OVERSUBSCRIPTION);

    // Between nodes on one machine there is no network latency to hide.
    remoteThreadShare =
        REMOTE_THREAD_COUNT
            * Math.max(MIN_REMOTE_THREAD_FRACTION, 1 - shortQueryLoad)
            / ((double) Math.max(1, nodeCount) * userCount);
    // The threads of long queries give way to requests, so they leave cores only to other nodes.
    double coreFraction = 1 - (1 - 1.0 / sharingNodeCount) * shortQueryLoad;
    int queryCount = activeCounts.values().stream().mapToInt(count -> count).sum();
    double minCoreCount = Math.min(1, MAX_QUERIES_ON_FULL_CORE / (double) Math.max(1, queryCount));
    coreShare = Math.max(minCoreCount, coreCount * coreFraction) / userCount;
    hasIdleCores = shortQueryLoad < 1 && queryCount <= 1;
    int floodQueryCount = MAX_QUERIES_ON_FULL_CORE * coreCount;
    double maxFloodCores = coreCount * (1 - (1 - MAX_FLOOD_CORE_FRACTION) * shortQueryLoad);
    activeCounts.forEach((share, count) -> {
      double userCores = count > floodQueryCount ? coreShare * floodFraction : coreShare;
      boolean isFlood = count + startPermits.getWaitingCount(share.user) > floodQueryCount;
      share.setCores(isFlood ? Math.min(userCores, maxFloodCores) : userCores, count, now);
    });
  }

  @Override
  public void close() {
    queries.forEach(query -> query.getDeadline().cancel());
    helpers.shutdown();
    backgroundRunners.shutdown();
  }
}
