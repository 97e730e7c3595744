package org.nunatak.sequencer.relay;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.LogSubscription;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.sequencer.delivery.LogServer;
import org.nunatak.sequencer.delivery.LogStreamServer;
import org.nunatak.sequencer.delivery.StreamCursor;

/**
 * While this node is a relay, fetches the whole log from the leader and serves each member of its
 * group that member's part. Confined to the control loop.
 */
final class LogRelay {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** Long enough to change voter once. After that, the members do better on their own. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(300);

  /** A former relay keeps serving for this long, until the streams of its members have ended. */
  private static final Duration DRAIN_DURATION = Duration.ofMillis(400);

  private final EventLoop loop;

  private final LeaderTracker leaderTracker;
  private final Peer self;
  private final RelayLog log;
  private final LogServer server;
  private final LogSubscription subscription;
  private final RelayTimer timer;
  private boolean isRunning;
  private long lastResponseNanos;
  private long lastAssignedNanos;

  LogRelay(
      Environment environment,
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      Supplier<ClusterState> state,
      RelayTimer timer) {
    this.timer = timer;
    this.loop = loop;

    this.leaderTracker = leaderTracker;
    this.self = self;
    log =
        new RelayLog(
            environment.getMemory().getSystemAccount().openChild("the relayed log"), state);
    server = new LogServer(environment, loop, log, transport.getClusterVersion());
    subscription =
        new LogSubscription(
            loop,
            environment.getRandom(),
            transport,
            leaderTracker,
            self,
            LogStream.TO_RELAY,
            new RelaySubscriber());
    lastResponseNanos = loop.getNanoTime() - STALL_TIMEOUT.toNanos();

    LogStreamServer.register(loop, transport, LogStream.TO_REPLICA, this::continueStream);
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
    Peer relay = leaderTracker.getLogRelay();
    // Without a range map, records cannot be indexed.
    return relay != null && relay.nodeId() == self.nodeId() && !log.getState().getNodes().isEmpty();
  }

  private void tick() {
    if (isAssigned()) {
      lastAssignedNanos = loop.getNanoTime();
    } else if (loop.getNanoTime() - lastAssignedNanos > DRAIN_DURATION.toNanos()) {
      isRunning = false;
      log.clearEntries();
      return;
    }
    loop.schedule(TICK_INTERVAL, this::tick);
    subscription.tick();
  }

  private CompletableFuture<LogFetch.Response> continueStream(StreamCursor cursor) {
    return loop.getNanoTime() - lastResponseNanos >= STALL_TIMEOUT.toNanos()
        ? CompletableFuture.completedFuture(new LogFetch.Unavailable())
        : server.continueStream(cursor);
  }

  private final class RelaySubscriber implements LogSubscription.Subscriber {
    @Override
    public ClusterState getClusterState() {
      return log.getState();
    }

    @Override
    public boolean isReady() {
      return isRunning;
    }

    @Override
    public boolean isAt(long position, long hash) {
      LogEntry last = log.getLastReceivedEntry();
      return last == null ? position == 0 : last.position() == position && last.hash() == hash;
    }

    @Override
    public LogFetch createRequest(LogSubscription.Source source) {
      log.clearUncommittedEntries();
      LogEntry last = log.getLastCommittedEntry();
      return last == null
          ? new LogFetch(self.nodeId(), 0, 0, Lineage.UNKNOWN_LEADERSHIP, 0, null)
          : new LogFetch(
              self.nodeId(), last.position(), last.hash(), Lineage.UNKNOWN_LEADERSHIP, 0, null);
    }

    @Override
    public void handleResponse(LogFetch.Response response, long filterVersion) {
      if (!isRunning) {
        return;
      }
      lastResponseNanos = loop.getNanoTime();
      if (response instanceof LogFetch.Tail tail) {
        if (!tail.isContinuation()) {
          log.clearEntries();
        }
        log.addEntries(convertEntries(tail.entries()));
      } else if (response instanceof LogFetch.TentativeTail tail) {

        log.addEntries(convertEntries(tail.entries()), tail.committedPosition());
      }
      server.answerRequests();
      LogEntry last = log.getLastReceivedEntry();
      if (last != null) {
        timer.recordBatch(last.position(), lastResponseNanos);
      }
    }

    private static List<LogEntry> convertEntries(List<LogFetch.HashedEntry> entries) {
      return entries.stream()
          .map(entry -> new LogEntry(entry.position(), entry.hash(), entry.payload()))
          .toList();
    }
  }
}
