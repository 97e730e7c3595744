package org.nunatak.query.distributed;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.nunatak.query.distributed.StageMessages.CancelRequest;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.table.Buffers;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * A node's side of the stage protocol: its sessions and their leases. Thread-safe; never blocks.
 */
final class SessionTable {
  /** A session ends if its coordinator is silent for this time. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  private static final int MAX_SESSION_COUNT = 256;

  /** The bytes that cost as much as the call that carries a page. */
  private static final int BYTES_PER_CALL = 16_000;

  /** Runs the tasks of one attempt on this node and holds their rows. Thread-safe. */
  interface Session {
    CompletableFuture<TaskResult> startTask(TaskRequest request);

    /** Ends the task early or drops its rows. Its result must not be used afterwards. */
    void cancelTask(TaskId taskId);

    /** Returns no blocks if the session does not have the rows. */
    long[] readPage(PageRequest request, int pageWordCount);

    /** Cancels the running tasks, and releases everything once they have ended. */
    void closeSession();
  }

  private static final class Lease {
    final Session session;

    /**
     * A repeated request gets the first result, since a second run could order its rows
     * differently.
     */
    final Map<TaskId, Supplier<CompletableFuture<TaskResult>>> resultsByTask =
        new ConcurrentHashMap<>();

    volatile long renewalNanos;

    /** Whether a task has left rows in the session or may be followed by later stages. */
    volatile boolean isPersistent;

    /** A node may run several tasks of a session at once. */
    int runningTaskCount;

    Lease(Session session, long renewalNanos) {
      this.session = session;
      this.renewalNanos = renewalNanos;
    }
  }

  private final IntSupplier pageWordCount;
  private final LongUnaryOperator byteCharger;
  private final LongSupplier nanoClock;
  private final Function<TaskRequest, Session> sessionFactory;
  private final Map<Long, Lease> leasesBySession = new ConcurrentHashMap<>();

  /**
   * Creates a table.
   *
   * @param byteCharger accounts for sent bytes, and returns the nanoseconds until they may leave
   * @param sessionFactory is called with the first task of each session
   */
  SessionTable(
      Transport transport,
      IntSupplier pageWordCount,
      LongUnaryOperator byteCharger,
      LongSupplier nanoClock,
      Function<TaskRequest, Session> sessionFactory) {
    this.pageWordCount = pageWordCount;
    this.byteCharger = byteCharger;
    this.nanoClock = nanoClock;
    this.sessionFactory = sessionFactory;
    transport.register(StageMessages.RUN_TASK, Runnable::run, this::startTask);
    transport.register(StageMessages.CANCEL_TASK, Runnable::run, this::cancelTask);
    transport.register(StageMessages.READ_PAGE, Runnable::run, this::readPage);
    transport.register(StageMessages.RENEW_SESSION, Runnable::run, this::renewSession);
    transport.register(StageMessages.CLOSE_SESSION, Runnable::run, this::closeSession);
  }

  int getSessionCount() {
    return leasesBySession.size();
  }

  void closeExpiredSessions() {
    leasesBySession.forEach((sessionId, lease) -> {
      if (nanoClock.getAsLong() - lease.renewalNanos > LEASE.toNanos()) {
        closeSession(sessionId);
      }
    });
  }

  void closeAllSessions() {
    leasesBySession.keySet().forEach(this::closeSession);
  }

  private CompletableFuture<TaskResult> startTask(TaskRequest request) {
    long sessionId = request.context().sessionId();
    if (getSessionCount() >= MAX_SESSION_COUNT && !leasesBySession.containsKey(sessionId)) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE,
              "the node is running stages of its limit of %d queries"
                  .formatted(MAX_SESSION_COUNT)));
    }
    long now = nanoClock.getAsLong();
    Lease lease =
        leasesBySession.compute(
            sessionId,
            (_, existing) -> {
              Lease used =
                  existing == null ? new Lease(sessionFactory.apply(request), now) : existing;
              used.runningTaskCount++;
              return used;
            });
    lease.renewalNanos = now;
    return lease
        .resultsByTask
        .computeIfAbsent(
            request.taskId(), _ -> Suppliers.memoize(() -> lease.session.startTask(request)))
        .get()
        .whenComplete((result, failure) -> {
          if (failure == null && !(request.isOnlyStage() && result.isInline())) {
            lease.isPersistent = true;
          }
          finishTask(sessionId, lease, failure == null);
        });
  }

  /** The last task of a session without rows closes it. After a failure, the coordinator does. */
  private void finishTask(long sessionId, Lease lease, boolean hasSucceeded) {
    AtomicBoolean isRemoved = new AtomicBoolean();
    leasesBySession.computeIfPresent(
        sessionId,
        (_, current) -> {
          isRemoved.set(
              current == lease
                  && --lease.runningTaskCount == 0
                  && hasSucceeded
                  && !lease.isPersistent);
          return isRemoved.get() ? null : current;
        });
    if (isRemoved.get()) {
      lease.session.closeSession();
    }
  }

  private CompletableFuture<Empty> cancelTask(CancelRequest request) {
    Lease lease = leasesBySession.get(request.sessionId());
    if (lease != null) {
      lease.session.cancelTask(request.taskId());
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<long[]> readPage(PageRequest request) {
    Lease lease = leasesBySession.get(request.sessionId());
    if (lease == null) {
      return CompletableFuture.completedFuture(Buffers.NO_LONGS);
    }
    long[] page =
        lease.session.readPage(
            request, Math.min(request.pageWordCount(), pageWordCount.getAsInt()));
    long delayNanos = byteCharger.applyAsLong((long) Long.BYTES * page.length + BYTES_PER_CALL);
    return delayNanos == 0
        ? CompletableFuture.completedFuture(page)
        : new CompletableFuture<long[]>().completeOnTimeout(page, delayNanos, TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<Empty> renewSession(Long sessionId) {
    Lease lease = leasesBySession.get(sessionId);
    if (lease != null) {
      lease.renewalNanos = nanoClock.getAsLong();
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> closeSession(Long sessionId) {
    Lease lease = leasesBySession.remove(sessionId);
    if (lease != null) {
      lease.session.closeSession();
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }
}
