package org.nunatak.sequencer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.LogFetch;
import org.nunatak.cluster.LogFetchScheduler;
import org.nunatak.cluster.LogFetchScheduler.Attempt;
import org.nunatak.cluster.RelayMethods;
import org.nunatak.log.LogEntry;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * While this node is a relay, fetches the whole log from a voter and serves each member of its
 * group that member's part. Confined to the control loop, apart from {@link #handleFetch}.
 */
final class LogRelay {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** Long enough to change voter once. After that, the members do better on their own. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(300);

  private final EventLoop loop;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final Peer self;
  private final RelayLog log;
  private final LogServer server;
  private final LogFetchScheduler scheduler;
  private boolean isRunning;
  private volatile long lastResponseNanos;

  LogRelay(
      Environment environment,
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      Supplier<ClusterState> state) {
    this.loop = loop;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    this.self = self;
    log = new RelayLog(state);
    server = new LogServer(loop, environment.getIoExecutor(), log);
    scheduler =
        new LogFetchScheduler(
            loop, environment.getRandom(), leaderTracker, self, false, this::fetchEntries);
    lastResponseNanos = loop.getNanoTime() - STALL_TIMEOUT.toNanos();
    transport.register(RelayMethods.FETCH_LOG, Runnable::run, this::handleFetch);
  }

  /** Starts to relay the log if the last heartbeat made this node a relay. */
  void updateRole() {
    if (!isRunning && isAssigned()) {
      isRunning = true;
      lastResponseNanos = loop.getNanoTime();
      tick();
    }
  }

  private boolean isAssigned() {
    Peer relay = leaderTracker.getRelay();
    // Without a range map, records cannot be indexed.
    return relay != null && relay.nodeId() == self.nodeId() && !log.getState().getNodes().isEmpty();
  }

  private void tick() {
    if (!isAssigned()) {
      isRunning = false;
      log.clearEntries();
      return;
    }
    loop.schedule(TICK_INTERVAL, this::tick);
    scheduler.checkTimeout();
    fetchEntries();
  }

  private CompletableFuture<LogFetch.Response> handleFetch(LogFetch request) {
    return loop.getNanoTime() - lastResponseNanos >= STALL_TIMEOUT.toNanos()
        ? CompletableFuture.completedFuture(new LogFetch.Unavailable())
        : server.handleFetch(request);
  }

  private void fetchEntries() {
    Attempt attempt = isRunning ? scheduler.startAttempt(log.getState()) : null;
    if (attempt == null) {
      return;
    }
    TailServer.Request request = createRequest();
    Futures.onCompletion(
        transport.call(
            attempt.source().peer(), TailServer.METHOD, request, LogFetchScheduler.CALL_TIMEOUT),
        loop,
        response -> handleResponse(attempt, request, response),
        _ -> scheduler.recordFailure(attempt));
  }

  private TailServer.Request createRequest() {
    LogEntry last = log.getLastEntry();
    return last == null
        ? new TailServer.Request(0, 0)
        : new TailServer.Request(last.position(), last.hash());
  }

  private void handleResponse(
      Attempt attempt, TailServer.Request request, TailServer.Response response) {
    scheduler.recordResponse(attempt);
    if (!isRunning || !request.equals(createRequest())) {
      fetchEntries();
    } else if (response.entries().isEmpty()) {
      if (!scheduler.recordIdleResponse(attempt, request.afterPosition())) {
        lastResponseNanos = loop.getNanoTime();
      }
      fetchEntries();
    } else {
      if (!response.isContinuation()) {
        log.clearEntries();
      }
      log.addEntries(response.entries());
      lastResponseNanos = loop.getNanoTime();
      scheduler.recordAdvance(attempt, log.getState());
      fetchEntries();
      server.onCommitted();
    }
  }
}
