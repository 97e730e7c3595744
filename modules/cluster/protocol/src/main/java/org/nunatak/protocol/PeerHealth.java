package org.nunatak.protocol;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * One node's view of the health and latency of all others, by which reads choose replicas, stages
 * choose nodes, and the leader chooses relays. It combines the leader's suspicions, the pings of
 * {@link PeerMonitor} and the outcomes of reads. It does no I/O and never affects safety.
 * Thread-safe.
 */
public final class PeerHealth {
  private static final long SILENCE_LIMIT_NANOS = Duration.ofMillis(100).toNanos();

  /** A round trip is slow beyond this multiple of the usual one plus the margin. */
  private static final int SLOW_ROUND_TRIP_RATIO = 3;

  private static final long SLOW_ROUND_TRIP_MARGIN_NANOS = Duration.ofMillis(5).toNanos();

  /** A peer whose reads take this many times the mean has a penalty for each further time. */
  private static final double SLOW_READ_RATIO = 2;

  private static final int SLOWNESS_PENALTY = 2;
  private static final int LAG_PENALTY = 8;
  private static final int FAILURE_PENALTY = 100;
  private static final int UNRESPONSIVENESS_PENALTY = 10_000;
  private static final int READ_AVERAGE_LENGTH = 64;

  /** Hedging at once is worth its calls only if late reads exceed the mean by this much. */
  private static final long MIN_READ_TAIL_NANOS = Duration.ofMillis(5).toNanos();

  private static final Duration SLOW_START_DURATION = Duration.ofSeconds(30);
  private static final long SLOW_START_CYCLE_MILLIS = 100;

  /** Outweighs the preference for a zone, but no failure of another replica. */
  private static final int SLOW_START_PENALTY = 4;

  private record Suspicions(Set<Long> nodeIds, long expiryNanos) {}

  private final LongSupplier nanoClock;
  private final long creationNanos;
  private final Map<Long, PeerState> statesByNode = new ConcurrentHashMap<>();
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private final HedgeBudget hedgeBudget;
  private volatile Suspicions suspicions = new Suspicions(Set.of(), 0);
  private volatile Set<Long> laggingNodeIds = Set.of();
  private volatile Set<Long> watchedNodeIds = Set.of();
  private volatile boolean isCongested;

  /** A moving average over short remote reads. A lost update does no harm. */
  private volatile long meanReadLatencyNanos;

  public PeerHealth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    creationNanos = nanoClock.getAsLong();
    hedgeBudget = new HedgeBudget(creationNanos);
  }

  public PeerState getPeer(long nodeId) {
    return statesByNode.computeIfAbsent(nodeId, _ -> new PeerState(nanoClock));
  }

  /**
   * Returns whether the leader misses the node. The opinion of a leader that is long gone lapses.
   */
  public boolean isSuspected(long nodeId) {
    Suspicions current = suspicions;
    return current.nodeIds().contains(nodeId) && nanoClock.getAsLong() - current.expiryNanos() <= 0;
  }

  /** Returns whether the node is suspected, or has not answered a ping of this node in time. */
  public boolean isUnresponsive(long nodeId) {
    return isSuspected(nodeId) || getPeer(nodeId).getSilenceNanos() > SILENCE_LIMIT_NANOS;
  }

  /** Returns the expected cost of a read from the node, in units of one pending request. */
  public double getReadCost(long nodeId) {
    PeerState peer = getPeer(nodeId);
    long nowNanos = nanoClock.getAsLong();
    double latencyRatio =
        (double) peer.getReadLatencyNanos(nowNanos) / Math.max(1, meanReadLatencyNanos);
    return peer.getPendingRequestCount()
        + (isSparedAfterStart(nodeId, peer.getUptime()) ? SLOW_START_PENALTY : 0)
        + SLOWNESS_PENALTY * Math.max(0, latencyRatio - SLOW_READ_RATIO)
        + (laggingNodeIds.contains(nodeId) || peer.hasRecentLateReply(nowNanos) ? LAG_PENALTY : 0)
        + (peer.hasRecentFailure(nowNanos) || !peer.isConnected() ? FAILURE_PENALTY : 0)
        + (isUnresponsive(nodeId) ? UNRESPONSIVENESS_PENALTY : 0);
  }

  /**
   * Returns true for a share of the time that falls from 1 to 0 after a node's start, while its
   * code and files are cold. In a large cluster, each node sends it too few reads to notice that.
   */
  private boolean isSparedAfterStart(long nodeId, Duration uptime) {
    if (uptime.compareTo(SLOW_START_DURATION) >= 0) {
      return false;
    }
    long cycleMillis =
        Math.floorMod(
            Duration.ofNanos(nanoClock.getAsLong() - creationNanos).toMillis() + nodeId,
            SLOW_START_CYCLE_MILLIS);
    return cycleMillis * SLOW_START_DURATION.toMillis()
        > uptime.toMillis() * SLOW_START_CYCLE_MILLIS;
  }

  /** Records the latency of a short remote read. */
  public void recordReadLatency(PeerState peer, long latencyNanos) {
    hedgeDelay.recordLatency(latencyNanos);
    long boundedNanos = Math.min(latencyNanos, HedgeDelay.MAXIMUM.toNanos());
    long meanNanos = meanReadLatencyNanos;
    meanReadLatencyNanos = meanNanos + (boundedNanos - meanNanos) / READ_AVERAGE_LENGTH;
    peer.recordReadLatency(boundedNanos);
  }

  /**
   * Returns whether to hedge the {@code callCount} calls of one read without a delay, and if so
   * charges them. That needs a long tail of latencies, no overload, and few such calls.
   */
  public boolean tryReserveImmediateHedges(int callCount) {
    return hedgeDelay.getDelay().toNanos() - meanReadLatencyNanos > MIN_READ_TAIL_NANOS
        && !areReadsOverloaded()
        && hedgeBudget.tryReserveCalls(callCount, nanoClock.getAsLong());
  }

  /** Returns the time after which a short read is late. */
  Duration getHedgeDelay() {
    return hedgeDelay.getDelay();
  }

  /** Returns whether so many reads are late that repeating them would add to an overload. */
  boolean areReadsOverloaded() {
    return hedgeDelay.getDelay().compareTo(HedgeDelay.MAXIMUM) >= 0;
  }

  /** Selects the nodes, beside the other voters of a log voter, whose round trips are measured. */
  public void setWatchedNodes(Collection<Long> nodeIds) {
    watchedNodeIds = Set.copyOf(nodeIds);
  }

  /** Returns those of the measured {@code nodeIds} whose round trips far exceed their median. */
  public List<Long> findSlowNodes(Collection<Long> nodeIds) {
    long usualNanos = findMedianNanos(nodeIds, PeerState::getRoundTripNanos);
    return nodeIds.stream()
        .filter(nodeId -> isSlow(getPeer(nodeId).getRoundTripNanos(), usualNanos))
        .toList();
  }

  /**
   * Returns whether this voter's round trips to {@code voterIds} far exceed those among them, and
   * its own traffic does not explain that.
   */
  public boolean isSlowerThanVoters(Collection<Long> voterIds) {
    return exceedsVoterRoundTrips(voterIds, 1);
  }

  /** Like {@link #isSlowerThanVoters}, by twice the ratio. */
  public boolean isMuchSlowerThanVoters(Collection<Long> voterIds) {
    return exceedsVoterRoundTrips(voterIds, 2);
  }

  private boolean exceedsVoterRoundTrips(Collection<Long> voterIds, int factor) {
    return !isCongested
        && isSlow(
            getMedianRoundTripNanos(voterIds),
            factor * findMedianNanos(voterIds, PeerState::getVoterRoundTripNanos));
  }

  long getMedianRoundTripNanos(Collection<Long> nodeIds) {
    return findMedianNanos(nodeIds, PeerState::getRoundTripNanos);
  }

  void setCongested(boolean isCongested) {
    this.isCongested = isCongested;
  }

  boolean isWatched(long nodeId) {
    return watchedNodeIds.contains(nodeId);
  }

  void setLaggingNodes(List<Long> nodeIds) {
    laggingNodeIds = Set.copyOf(nodeIds);
  }

  void setSuspectedNodes(List<Long> nodeIds, Duration validity) {
    suspicions = new Suspicions(Set.copyOf(nodeIds), nanoClock.getAsLong() + validity.toNanos());
  }

  private static boolean isSlow(long roundTripNanos, long usualNanos) {
    return usualNanos > 0
        && roundTripNanos > SLOW_ROUND_TRIP_RATIO * usualNanos + SLOW_ROUND_TRIP_MARGIN_NANOS;
  }

  /** Returns the lower median over the unsuspected nodes that have a value, or 0. */
  private long findMedianNanos(Collection<Long> nodeIds, ToLongFunction<PeerState> getNanos) {
    long[] sortedNanos =
        nodeIds.stream()
            .filter(nodeId -> !isSuspected(nodeId))
            .map(this::getPeer)
            .mapToLong(getNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    return sortedNanos.length == 0 ? 0 : sortedNanos[(sortedNanos.length - 1) / 2];
  }
}
