package org.nunatak.protocol;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;

/**
 * Pings the leader. Its heartbeats do not show that this node can call it, because they may come
 * through a relay, or over a link that works in one direction. Thread-safe.
 */
public final class LeaderMonitor {
  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Transport transport;
  private volatile PeerState leaderState;

  // Confined to the event loop.
  private long term;
  private Duration pingDelay = PING_INTERVAL;
  private long lastHeartbeatNanos;

  public LeaderMonitor(
      EventLoop loop, RandomGenerator random, Transport transport, LeaderTracker leaderTracker) {
    this.loop = loop;
    this.random = random;
    this.transport = transport;
    leaderState = new PeerState(loop::getNanoTime);
    leaderTracker.addListener(this::handleHeartbeat);
  }

  /** Returns the age of the first ping since the leader's last answer, or 0. */
  public long getSilenceNanos() {
    return leaderState.getSilenceNanos();
  }

  /** Returns whether the leader has answered no ping within {@link #ANSWER_TIMEOUT}. */
  public boolean isLeaderUnreachable() {
    return getSilenceNanos() > ANSWER_TIMEOUT.toNanos();
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    long nowNanos = loop.getNanoTime();
    // A pause or a partition that also stopped the heartbeats explains the unanswered pings.
    if (heartbeat.term() != term || nowNanos - lastHeartbeatNanos > PING_INTERVAL.toNanos()) {
      term = heartbeat.term();
      // All nodes get this heartbeat at once, and would ping in bursts that delay commits.
      pingDelay = Duration.ofNanos(random.nextLong(PING_INTERVAL.toNanos()));
      leaderState = new PeerState(loop::getNanoTime);
    }
    lastHeartbeatNanos = nowNanos;
    PeerState state = leaderState;
    if (state.isPingDue(state.getSilenceNanos() > 0 ? RETRY_INTERVAL : pingDelay)) {
      pingDelay = PING_INTERVAL;
      state.recordPing();
      transport
          .call(heartbeat.leader(), PeerMonitor.CONTROL_PING, Empty.INSTANCE, ANSWER_TIMEOUT)
          .thenRun(state::recordAnswer);
    }
  }
}
