package org.nunatak.sequencer;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.Pacing;
import org.nunatak.cluster.ProgressReport;
import org.nunatak.cluster.RelayMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * The relay role of one node. It forwards the leader's heartbeats and the log to a group of nodes,
 * and their progress reports to the leader. Confined to the control loop.
 */
public final class Relay {
  private final EventLoop loop;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final Map<Long, ProgressReport> unsentReportsByNode = new LinkedHashMap<>();
  private long lastFlushNanos;

  private Relay(EventLoop loop, Transport transport, LeaderTracker leaderTracker) {
    this.loop = loop;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    lastFlushNanos = loop.getNanoTime();
  }

  /** Registers the role, which is passive until the leader assigns it. */
  public static void registerHandlers(
      Environment environment,
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      Supplier<ClusterState> state) {
    LogRelay logRelay = new LogRelay(environment, loop, transport, leaderTracker, self, state);
    leaderTracker.addListener(_ -> logRelay.updateRole());
    Relay relay = new Relay(loop, transport, leaderTracker);
    transport.register(RelayMethods.FORWARD_HEARTBEAT, loop, relay::forwardHeartbeat);
    transport.register(RelayMethods.FORWARD_PROGRESS, loop, relay::addReport);
  }

  private CompletableFuture<Empty> forwardHeartbeat(RelayMethods.GroupHeartbeat group) {
    for (Peer member : group.members()) {
      transport.send(member, LeaderTracker.HEARTBEAT, group.heartbeat());
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> addReport(ProgressReport report) {
    if (unsentReportsByNode.isEmpty()) {
      Duration delay =
          Pacing.getInterval(leaderTracker.getRelayCount())
              .minusNanos(loop.getNanoTime() - lastFlushNanos);
      if (delay.isPositive()) {
        loop.schedule(delay, this::flushReports);
      } else {
        loop.execute(this::flushReports);
      }
    }
    unsentReportsByNode.merge(
        report.nodeId(), report, (previous, next) -> next.supersedes(previous) ? next : previous);
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  /** Sends each report once, so that the leader hears only of nodes that are alive. */
  private void flushReports() {
    lastFlushNanos = loop.getNanoTime();
    Peer leader = leaderTracker.getLeader();
    if (leader != null) {
      transport.send(
          leader,
          LeaderMethods.REPORT_GROUP_PROGRESS,
          new LeaderMethods.GroupProgress(List.copyOf(unsentReportsByNode.values())));
    }
    unsentReportsByNode.clear();
  }
}
