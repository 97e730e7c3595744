package org.nunatak.protocol;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * One node's view of the health and speed of all nodes, by which every kind of request chooses
 * among them. It combines the leader's heartbeats, the pings of {@link PeerMonitor} and the
 * outcomes of reads. It does no I/O and never affects safety. Thread-safe.
 *
 * <p>Each node measures its {@linkplain #getOwnDelay own delay} and reports it to the leader, whose
 * heartbeats name the slow nodes. So a node knows them without sending them a request.
 */
public final class PeerHealth {
  private static final long SILENCE_LIMIT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * The cost of a node of speed 0. From a speed of 0.8, it outweighs the zone and a pending read.
   */
  private static final int SPEED_PENALTY = 16;

  /** All slow nodes together must get under 1% of the clients, or they set the p99. */
  private static final int WEIGHT_EXPONENT = 4;

  /** A peer whose reads take this many times the mean has a penalty for each further time. */
  private static final double SLOW_READ_RATIO = 2;

  private static final int SLOWNESS_PENALTY = 2;
  private static final int LAG_PENALTY = 8;
  private static final int FAILURE_PENALTY = 100;
  private static final int UNRESPONSIVENESS_PENALTY = 10_000;
  private static final int READ_AVERAGE_LENGTH = 64;

  /** Hedging at once is worth its calls only if late reads exceed the mean by this much. */
  private static final long MIN_READ_TAIL_NANOS = Duration.ofMillis(5).toNanos();

  private record Suspicions(Set<Long> nodeIds, long expiryNanos) {}

  private final LongSupplier nanoClock;

  private final Map<Long, PeerState> statesByNode = new ConcurrentHashMap<>();
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private final HedgeBudget hedgeBudget;
  private volatile Suspicions suspicions = new Suspicions(Set.of(), 0);
  private volatile Set<Long> laggingNodeIds = Set.of();
  private volatile Map<Long, Double> speedsBySlowNode = Map.of();
  private volatile Duration ownDelay = Duration.ZERO;

  /** A moving average over short remote reads. A lost update does no harm. */
  private volatile long meanReadLatencyNanos;

  public PeerHealth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    hedgeBudget = new HedgeBudget(nanoClock.getAsLong());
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

  /** Returns whether the leader names the node, which may be this one, as slow or warming up. */
  public boolean isSlow(long nodeId) {
    return speedsBySlowNode.containsKey(nodeId);
  }

  /** Returns 1 unless the node is slow, and else its speed relative to the median node, above 0. */
  public double getSpeed(long nodeId) {
    return speedsBySlowNode.getOrDefault(nodeId, 1.0);
  }

  /** Returns the node's share of the clients. It is at least 1, in case the faster nodes fail. */
  public int computeWeightPercent(long nodeId, double remainingWarmUp) {
    double speed = Math.min(getSpeed(nodeId), 1 - remainingWarmUp);
    return Math.max(1, (int) (100 * Math.pow(speed, WEIGHT_EXPONENT)));
  }

  /** Returns the speed of each slow node. */
  public Map<Long, Double> getSlowNodes() {
    return speedsBySlowNode;
  }

  /**
   * Returns the mean time until this node reacts to a message from a nearby node: its wake-up
   * delay, plus half of its shortest recent round trip.
   */
  public Duration getOwnDelay() {
    return ownDelay;
  }

  /** Returns the expected cost of a read from the node, in units of one pending request. */
  public double getReadCost(long nodeId) {
    PeerState peer = getPeer(nodeId);
    long nowNanos = nanoClock.getAsLong();
    double latencyRatio =
        (double) peer.getReadLatencyNanos(nowNanos) / Math.max(1, meanReadLatencyNanos);
    return peer.getPendingRequestCount()
        + SPEED_PENALTY * (1 - getSpeed(nodeId))
        + SLOWNESS_PENALTY * Math.max(0, latencyRatio - SLOW_READ_RATIO)
        + (laggingNodeIds.contains(nodeId) || peer.hasRecentLateReply(nowNanos) ? LAG_PENALTY : 0)
        + (peer.hasRecentFailure(nowNanos) || !peer.isConnected() ? FAILURE_PENALTY : 0)
        + (isUnresponsive(nodeId) ? UNRESPONSIVENESS_PENALTY : 0);
  }

  /** Records the latency of a short remote read. */
  public void recordReadLatency(PeerState peer, long latencyNanos) {
    hedgeDelay.recordLatency(latencyNanos);
    recordPeerLatency(peer, latencyNanos);
  }

  /** Like {@link #recordReadLatency}, for a kind of request that has its own {@link HedgeDelay}. */
  public void recordPeerLatency(PeerState peer, long latencyNanos) {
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

  void setOwnDelay(Duration delay) {
    ownDelay = delay;
  }

  void setSlowNodes(Map<Long, Double> speedsByNode) {
    speedsBySlowNode = speedsByNode;
  }

  void setLaggingNodes(List<Long> nodeIds) {
    laggingNodeIds = Set.copyOf(nodeIds);
  }

  void setSuspectedNodes(List<Long> nodeIds, Duration validity) {
    suspicions = new Suspicions(Set.copyOf(nodeIds), nanoClock.getAsLong() + validity.toNanos());
  }
}
