package org.nunatak.query.schedule;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.runtime.admission.UserUsage;

/**
 * One user's part of the cores for long queries. All threads of those queries charge their CPU time
 * here, so the part does not grow with their number. Thread-safe, and without a lock, because those
 * threads have a low priority.
 */
final class CoreShare {
  /** Idle time earns the right to run this much ahead. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final Set<RunningQuery> queries = ConcurrentHashMap.newKeySet();

  final UserUsage user;

  /** The time at which the share has paid for all charged CPU time. */
  private final AtomicLong paidNanos;

  private final AtomicLong measuredCpuNanos = new AtomicLong();
  private volatile long measurementStartNanos;
  private volatile double coreCount = 1;
  private volatile int activeQueryCount = 1;

  CoreShare(UserUsage user, long nowNanos) {
    this.user = user;
    paidNanos = new AtomicLong(nowNanos - MAX_CREDIT_NANOS);
    measurementStartNanos = nowNanos;
  }

  /** Divides {@code fairCoreCount}, or the user's lower limit, among {@code queryCount} queries. */
  void setCores(double fairCoreCount, int queryCount, long nowNanos) {
    coreCount = Math.min(fairCoreCount, user.getLimits().coreCount());
    activeQueryCount = Math.max(1, queryCount);
    long elapsedNanos = nowNanos - measurementStartNanos;
    if (elapsedNanos >= MEASUREMENT_INTERVAL_NANOS) {
      measurementStartNanos = nowNanos;
      user.setBusyCoreCount((double) measuredCpuNanos.getAndSet(0) / elapsedNanos);
    }
  }

  double getCoresPerQuery() {
    return coreCount / activeQueryCount;
  }

  int getActiveQueryCount() {
    return activeQueryCount;
  }

  /** Charges {@code cpuNanos}, and returns how long the calling thread must sleep for them. */
  long chargeCpuTime(long cpuNanos, long nowNanos) {
    measuredCpuNanos.addAndGet(cpuNanos);
    // With a core or more each, queries keep to their share by their number of threads.
    if (getCoresPerQuery() >= 1 && coreCount < user.getLimits().coreCount()) {
      return 0;
    }
    long costNanos = (long) (cpuNanos / coreCount);
    return Math.max(
        0,
        paidNanos.updateAndGet(
                paid -> nowNanos + Math.max(paid - nowNanos, -MAX_CREDIT_NANOS) + costNanos)
            - nowNanos);
  }
}
