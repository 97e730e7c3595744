package org.nunatak.node;

import java.time.Duration;
import org.nunatak.gateway.NodeGateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.runtime.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a member cannot serve. Runs on the control loop. */
final class WaitReporter {
  static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(WaitReporter.class);

  private final EventLoop loop;
  private final NodeGateway gateway;
  private final LeaderTracker leaderTracker;
  private final InitialReplication initialReplication;
  private long lastWarningNanos;

  WaitReporter(
      EventLoop loop,
      NodeGateway gateway,
      LeaderTracker leaderTracker,
      InitialReplication initialReplication) {
    this.loop = loop;
    this.gateway = gateway;
    this.leaderTracker = leaderTracker;
    this.initialReplication = initialReplication;
    lastWarningNanos = loop.getNanoTime();
  }

  /** Logs what the node waits for, once per {@link #WARNING_INTERVAL} in which it cannot serve. */
  void reportWait(ClusterState state, boolean hasLeader, String joinRefusal) {
    boolean isReplicated = initialReplication.isComplete(state);
    long nowNanos = loop.getNanoTime();
    boolean isLeaderUnreachable = hasLeader && gateway.getLeaderClient().isLeaderUnreachable();
    if (hasLeader && isReplicated && !isLeaderUnreachable) {
      lastWarningNanos = nowNanos;
    } else if (nowNanos - lastWarningNanos > WARNING_INTERVAL.toNanos()) {
      lastWarningNanos = nowNanos;
      if (isLeaderUnreachable) {
        LOGGER.warn(
            "waiting for the leader {}: its heartbeats arrive, but it answers no call of this node",
            leaderTracker.getLeader());
      } else if (hasLeader) {
        LOGGER.warn("accepting no writes: {}", initialReplication.describeWait(state));
      } else if (!joinRefusal.isEmpty()) {
        LOGGER.warn("the leader refuses this node: {}", joinRefusal);
      } else if (state.getNodes().isEmpty()) {
        LOGGER.warn(
            "finding no leader of cluster {} to join; if that cluster is gone, start this node with a new data directory",
            Long.toHexString(gateway.getClusterId()));
      } else {
        LOGGER.warn("finding no leader; the log voters were {}", state.getLogVoters());
      }
    }
  }
}
