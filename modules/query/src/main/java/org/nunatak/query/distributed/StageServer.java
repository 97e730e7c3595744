package org.nunatak.query.distributed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.nunatak.expression.Deadline;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.table.Buffers;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;

/** Runs the stages that coordinators assign to this node, and serves their rows. Thread-safe. */
public final class StageServer implements AutoCloseable {
  /** A session ends if its coordinator is silent for this time. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  private static final int MAX_SESSION_COUNT = 256;
  private static final int PLAN_CACHE_BYTES = 2 << 20;
  private static final int MIN_PLAN_BYTES = 8192;

  private final NodeServices services;
  private final Map<Long, StageSession> sessions = new ConcurrentHashMap<>();
  private final Cache<ByteBuffer, StagedPlan> plans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(PLAN_CACHE_BYTES)
          .weigher(
              (ByteBuffer description, StagedPlan _) -> MIN_PLAN_BYTES + description.capacity())
          .build();
  private final ExecutorService taskThreads =
      Executors.newCachedThreadPool(ThreadClass.BACKGROUND.createDaemonFactory("query-stage-"));
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("query-leases").daemon().factory());

  public StageServer(NodeServices services) {
    this.services = services;
    Transport transport = services.gateway().getTransport();
    transport.register(StageMessages.RUN_TASK, Runnable::run, this::startTask);
    transport.register(StageMessages.READ_PAGE, Runnable::run, this::readPage);
    transport.register(StageMessages.RENEW_SESSION, Runnable::run, this::renewSession);
    transport.register(StageMessages.CLOSE_SESSION, Runnable::run, this::closeSession);
    timer.scheduleWithFixedDelay(this::closeExpiredSessions, 1, 1, TimeUnit.SECONDS);
  }

  private CompletableFuture<TaskResult> startTask(TaskRequest request) {
    long sessionId = request.context().sessionId();
    if (sessions.size() >= MAX_SESSION_COUNT && !sessions.containsKey(sessionId)) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE,
              "the node is running stages of its limit of %d queries"
                  .formatted(MAX_SESSION_COUNT)));
    }
    StageSession session =
        sessions.computeIfAbsent(
            sessionId,
            _ -> new StageSession(services, request.context().snapshot(), request.timeout()));
    session.renewLease();
    return CompletableFuture.supplyAsync(
        () -> session.runTask(getPlan(request.context().plan(), session.getDeadline()), request),
        taskThreads);
  }

  private StagedPlan getPlan(byte[] description, Deadline deadline) {
    return plans.get(
        ByteBuffer.wrap(description),
        _ -> PlanDescription.CODEC.decode(description).derivePlan(deadline));
  }

  private CompletableFuture<long[]> readPage(PageRequest request) {
    StageSession session = sessions.get(request.partition().sessionId());
    if (session == null) {
      return CompletableFuture.completedFuture(Buffers.NO_LONGS);
    }
    int pageWordCount = Math.min(request.pageWordCount(), services.pacer().getPageWordCount());
    long[] page = session.readPage(request.partition(), request.offset(), pageWordCount);
    long delayNanos = services.pacer().reserveSendDelayNanos(page.length);
    return delayNanos == 0
        ? CompletableFuture.completedFuture(page)
        : new CompletableFuture<long[]>().completeOnTimeout(page, delayNanos, TimeUnit.NANOSECONDS);
  }

  private CompletableFuture<Empty> renewSession(Long sessionId) {
    StageSession session = sessions.get(sessionId);
    if (session != null) {
      session.renewLease();
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> closeSession(Long sessionId) {
    StageSession session = sessions.remove(sessionId);
    if (session != null) {
      session.closeSession();
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private void closeExpiredSessions() {
    sessions.forEach((sessionId, session) -> {
      if (session.isExpired(LEASE)) {
        closeSession(sessionId);
      }
    });
  }

  @Override
  public void close() {
    timer.shutdown();
    taskThreads.shutdown();
    sessions.keySet().forEach(this::closeSession);
  }
}
