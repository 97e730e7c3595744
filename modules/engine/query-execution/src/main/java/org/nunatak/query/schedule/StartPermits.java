package org.nunatak.query.schedule;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.admission.FairSlots;
import org.nunatak.runtime.admission.UserUsage;

/**
 * Lets each user compute only a few heavy queries at once, in the order of their arrival. More
 * would finish no sooner, while their tables and threads lengthen the pauses of the whole JVM. A
 * query holds its permit until its first row, so a client that reads slowly holds none.
 * Thread-safe.
 */
final class StartPermits {
  private final int permitCount;
  private final FairSlots longQuerySlots;
  private final BooleanSupplier isEnforced;

  /** The first {@link #permitCount} queries of a user hold the permits. Each has its thread. */
  private final Map<UserUsage, SequencedMap<RunningQuery, Thread>> queuesByUser = new HashMap<>();

  StartPermits(int permitCount, FairSlots longQuerySlots, BooleanSupplier isEnforced) {
    this.longQuerySlots = longQuerySlots;
    this.permitCount = permitCount;
    this.isEnforced = isEnforced;
  }

  /** Waits until {@code query} may start. The caller releases the permit even if this throws. */
  void acquirePermit(RunningQuery query) {
    synchronized (this) {
      SequencedMap<RunningQuery, Thread> queue =
          queuesByUser.computeIfAbsent(query.getUser(), _ -> new LinkedHashMap<>());
      queue.put(query, Thread.currentThread());
      // A query that would get no slot is refused now, and not after its wait.
      String refusal =
          longQuerySlots.findRefusal(
              query.getUser(),
              (int) queue.keySet().stream().filter(queued -> !queued.isLong()).count());
      if (refusal != null) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, refusal);
      }
    }
    while ((isEnforced.getAsBoolean() && !hasPermit(query)) || lacksSlot(query)) {
      query.getDeadline().markLongRequest();
      query.getDeadline().checkActive();
      LockSupport.parkNanos(Deadline.CHECK_INTERVAL.toNanos());
    }
  }

  private boolean lacksSlot(RunningQuery query) {
    return !query.isLong() && longQuerySlots.findRefusal(query.getUser(), 1) != null;
  }

  synchronized void releasePermit(RunningQuery query) {
    queuesByUser.computeIfPresent(
        query.getUser(),
        (_, queue) -> {
          queue.remove(query);
          Iterables.limit(queue.values(), permitCount).forEach(LockSupport::unpark);
          return queue.isEmpty() ? null : queue;
        });
  }

  synchronized int getWaitingCount(UserUsage user) {
    SequencedMap<RunningQuery, Thread> queue = queuesByUser.get(user);
    return queue == null || !isEnforced.getAsBoolean()
        ? 0
        : Math.max(0, queue.size() - permitCount);
  }

  private synchronized boolean hasPermit(RunningQuery query) {
    SequencedMap<RunningQuery, Thread> queue = queuesByUser.get(query.getUser());
    return queue != null && Iterables.contains(Iterables.limit(queue.keySet(), permitCount), query);
  }
}
