package org.nunatak.sequencer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.LeaderMethods;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.Pacing;
import org.nunatak.cluster.ProgressReport;
import org.nunatak.cluster.RelayMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Cancellable;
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
  private final ProgressBuffer reports;
  private @Nullable Cancellable flushTimer;
  private long flushNanos;

  private Relay(EventLoop loop, Transport transport, LeaderTracker leaderTracker, Peer self) {
    this.loop = loop;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    reports = new ProgressBuffer(self.nodeId());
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
    Relay relay = new Relay(loop, transport, leaderTracker, self);
    transport.register(RelayMethods.FORWARD_HEARTBEAT, loop, relay::forwardHeartbeat);
    transport.register(RelayMethods.FORWARD_PROGRESS, loop, relay::addReport);
  }

  private CompletableFuture<Empty> forwardHeartbeat(RelayMethods.GroupHeartbeat group) {
    reports.setMembers(
        group.members().stream()
            .map(Peer::nodeId)
            .filter(nodeId -> !group.heartbeat().suspectedNodeIds().contains(nodeId))
            .collect(Collectors.toSet()));
    for (Peer member : group.members()) {
      transport.send(member, LeaderTracker.HEARTBEAT, group.heartbeat());
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> addReport(ProgressReport report) {
    Duration delay =
        reports.addReport(report, Pacing.getRoundInterval(leaderTracker.getRelayCount()));
    long deadlineNanos = loop.getNanoTime() + delay.toNanos();
    if (delay.isZero()) {
      flushReports();
    } else if (flushTimer == null || deadlineNanos - flushNanos < 0) {
      cancelFlushTimer();
      flushNanos = deadlineNanos;
      flushTimer = loop.schedule(delay, this::flushReports);
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private void flushReports() {
    cancelFlushTimer();
    LeaderMethods.GroupProgress progress = new LeaderMethods.GroupProgress(reports.removeReports());
    Peer leader = leaderTracker.getLeader();
    if (leader != null) {
      transport.send(leader, LeaderMethods.REPORT_GROUP_PROGRESS, progress);
    }
  }

  private void cancelFlushTimer() {
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
  }
}
