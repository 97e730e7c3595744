package org.nunatak.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;

/**
 * Decides when and from which node a subscriber of the log fetches next: one request at a time,
 * paced, and from another source when one is slow or behind. Confined to the subscriber's loop.
 */
public final class LogFetchScheduler {
  /** A late response is still used, so that a large batch on a slow link makes progress. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** Longer than a server holds an idle request. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(120);

  /** How long a source that failed or lagged is avoided. */
  private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(2);

  /** A server of the log, in its role as a relay or as a voter. */
  public record Source(Peer peer, boolean isRelay) {}

  /**
   * One request.
   *
   * @param leaderPosition a position that was committed before the request began
   */
  public record Attempt(long number, Source source, long startNanos, long leaderPosition) {}

  private final EventLoop loop;
  private final RandomGenerator random;
  private final LeaderTracker leaderTracker;
  private final Peer self;
  private final boolean isRelaySubscriber;
  private final Runnable fetchTask;
  private final Map<Source, Long> failureNanosBySource = new HashMap<>();
  private @Nullable Attempt awaitedAttempt;
  private @Nullable Peer lastLeader;
  private long attemptCount;
  private boolean isPacing;
  private int timeoutCount;

  /**
   * Creates a scheduler.
   *
   * @param isRelaySubscriber true for a replica; false for a relay, which fetches from voters only
   * @param fetchTask runs when the pacing interval has passed
   */
  public LogFetchScheduler(
      EventLoop loop,
      RandomGenerator random,
      LeaderTracker leaderTracker,
      Peer self,
      boolean isRelaySubscriber,
      Runnable fetchTask) {
    this.loop = loop;
    this.random = random;
    this.leaderTracker = leaderTracker;
    this.self = self;
    this.isRelaySubscriber = isRelaySubscriber;
    this.fetchTask = fetchTask;
  }

  /** Begins the next request, or returns null if none is due or no source is known. */
  public @Nullable Attempt startAttempt(ClusterState cluster) {
    Source source = awaitedAttempt != null || isPacing ? null : chooseSource(cluster);
    if (source == null) {
      return null;
    }
    awaitedAttempt =
        new Attempt(
            ++attemptCount, source, loop.getNanoTime(), leaderTracker.getCommittedPosition());
    return awaitedAttempt;
  }

  /** Abandons the awaited request if its response is overdue. */
  public void checkTimeout() {
    long timeoutNanos = RESPONSE_TIMEOUT.toNanos() << Math.min(timeoutCount, 4);
    if (awaitedAttempt != null && loop.getNanoTime() - awaitedAttempt.startNanos() > timeoutNanos) {
      timeoutCount++;
      recordFailure(awaitedAttempt);
    }
  }

  /** Records any response. Only that of the newest request allows the next one. */
  public void recordResponse(Attempt attempt) {
    if (attempt.number() == attemptCount) {
      awaitedAttempt = null;
      timeoutCount = 0;
    }
  }

  public void recordFailure(Attempt attempt) {
    if (attempt.number() == attemptCount) {
      awaitedAttempt = null;
      failureNanosBySource.put(attempt.source(), loop.getNanoTime());
    }
  }

  /** Records that the source had nothing after {@code position}, and returns whether it lags. */
  public boolean recordIdleResponse(Attempt attempt, long position) {
    // A node that was removed gets no heartbeats, and must learn of that from another voter. A
    // relay that lags is changing its own source, and refuses requests if that takes too long.
    boolean isLagging =
        leaderTracker.isCutOff()
            || (attempt.leaderPosition() > position && !attempt.source().isRelay());
    if (isLagging) {
      recordFailure(attempt);
    }
    return isLagging;
  }

  /** Records that the subscriber advanced, which makes any awaited request obsolete. */
  public void recordAdvance(Attempt attempt, ClusterState cluster) {
    awaitedAttempt = null;
    Source source = attempt.source();
    int relayCount = leaderTracker.getRelayCount();
    Duration interval =
        isRelaySubscriber && !source.isRelay() && !source.peer().equals(self)
            ? Pacing.getBypassInterval(relayCount, cluster)
            : Pacing.getInterval(relayCount);
    Duration delay = interval.minusNanos(loop.getNanoTime() - attempt.startNanos());
    if (delay.isPositive() && !isPacing) {
      isPacing = true;
      loop.schedule(
          delay,
          () -> {
            isPacing = false;
            fetchTask.run();
          });
    }
  }

  /** Returns the first usable source in order of preference, or else the one that failed first. */
  private @Nullable Source chooseSource(ClusterState cluster) {
    long nowNanos = loop.getNanoTime();
    failureNanosBySource
        .values()
        .removeIf(nanos -> nowNanos - nanos > AVOIDANCE_DURATION.toNanos());
    Peer leader = leaderTracker.getLeader();
    if (lastLeader != null && !lastLeader.equals(leader) && !lastLeader.equals(self)) {
      // It has probably failed, and its successor does not suspect it yet.
      failureNanosBySource.put(new Source(lastLeader, false), nowNanos);
    }
    lastLeader = leader;
    Peer relay = isRelaySubscriber ? leaderTracker.getRelay() : null;
    if (relay != null && !failureNanosBySource.containsKey(new Source(relay, true))) {
      return new Source(relay, true);
    }
    return listVoters(cluster).stream()
        .map(peer -> new Source(peer, false))
        .min(
            Comparator.comparing(
                failureNanosBySource::get, Comparator.<Long>nullsFirst(Comparator.naturalOrder())))
        .orElse(null);
  }

  private List<Peer> listVoters(ClusterState cluster) {
    Peer leader = leaderTracker.getLeader();
    List<Peer> voters = new ArrayList<>();
    for (long nodeId : cluster.getLogVoters()) {
      NodeInfo voter = cluster.findNode(nodeId);
      if (voter != null
          && nodeId != self.nodeId()
          && (leader == null || nodeId != leader.nodeId())
          && !leaderTracker.isSuspected(nodeId)) {
        voters.add(voter.peer());
      }
    }
    Collections.rotate(voters, Long.hashCode(self.nodeId()));
    // A range has one replica per zone, so this also makes its replicas depend on different voters.
    voters.sort(Comparator.comparing(voter -> !isInOwnZone(voter, cluster)));
    if (leader != null) {
      // The leader has each entry one message earlier, but in a large cluster it is the bottleneck.
      voters.add(leaderTracker.getRelayCount() == 0 ? 0 : voters.size(), leader);
    }
    if (cluster.getLogVoters().contains(self.nodeId())) {
      voters.addFirst(self);
    }
    List<NodeInfo> nodes = cluster.getNodes();
    if (leaderTracker.isCutOff() && !nodes.isEmpty()) {
      // All voters that this node knows may have been replaced.
      voters.add(nodes.get(random.nextInt(nodes.size())).peer());
    }
    return voters;
  }

  private boolean isInOwnZone(Peer peer, ClusterState cluster) {
    NodeInfo own = cluster.findNode(self.nodeId());
    NodeInfo other = cluster.findNode(peer.nodeId());
    return own != null && other != null && own.zone().equals(other.zone());
  }
}
