package org.nunatak.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.cluster.Range;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * Assigns spans to replicas: the local one, else a node that the read already uses, else the least
 * busy one. Unanswered requests count as load, so a stalled node is soon avoided. Thread-safe.
 */
final class ReplicaChooser {
  /** How many more unanswered requests a node may have before a further message is worthwhile. */
  private static final int REUSE_BONUS = 4;

  private static final int FAILURE_PENALTY = 100;
  private static final int SUSPICION_PENALTY = 10_000;
  private static final Duration FAILURE_MEMORY = Duration.ofMillis(500);

  private static final Duration MINIMUM_HEDGE_DELAY = Duration.ofMillis(15);
  private static final Duration MAXIMUM_HEDGE_DELAY = Duration.ofMillis(100);
  private static final int HEDGE_DELAY_PER_MEAN_LATENCY = 5;
  private static final int LATENCY_AVERAGE_LENGTH = 64;

  /** The recent behaviour of one node. */
  static final class NodeLoad {
    final AtomicInteger unansweredCount = new AtomicInteger();
    final AtomicLong answerCount = new AtomicLong();
    volatile @Nullable Long lastFailureNanos;
  }

  private final GatewayContext context;
  private final Map<Long, NodeLoad> loadsByNode = new ConcurrentHashMap<>();
  private final AtomicLong choiceCount = new AtomicLong();

  /** A moving average over short remote reads. A lost update does no harm. */
  private volatile long meanLatencyNanos;

  ReplicaChooser(GatewayContext context) {
    this.context = context;
  }

  void recordLatency(long latencyNanos) {
    long mean = meanLatencyNanos;
    meanLatencyNanos =
        mean
            + (Math.min(latencyNanos, MAXIMUM_HEDGE_DELAY.toNanos()) - mean)
                / LATENCY_AVERAGE_LENGTH;
  }

  /** Returns the time after which a short read is unusually late on this network. */
  Duration getHedgeDelay() {
    return Duration.ofNanos(
        Math.clamp(
            HEDGE_DELAY_PER_MEAN_LATENCY * meanLatencyNanos,
            MINIMUM_HEDGE_DELAY.toNanos(),
            MAXIMUM_HEDGE_DELAY.toNanos()));
  }

  NodeLoad getLoad(long nodeId) {
    return loadsByNode.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }

  /**
   * Cuts {@code spans} at range boundaries and groups them by node.
   *
   * @throws StoreException if every replica of some range is in {@code excludedNodeIds}
   */
  Map<Peer, List<Span>> assignSpans(List<Span> spans, long snapshot, Set<Long> excludedNodeIds) {
    ClusterState state = context.getState();
    boolean isLocalUsable =
        snapshot <= context.replica().getAppliedPosition()
            && !excludedNodeIds.contains(context.self().nodeId());
    SpanSet localSpans = isLocalUsable ? context.replica().getServedSpans() : SpanSet.EMPTY;
    long seed = choiceCount.incrementAndGet();
    Map<Peer, List<Span>> spansByPeer = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Range range : state.getRangeMap().findRanges(span)) {
        Span part = span.intersect(range.span());
        Peer peer =
            localSpans.contains(part)
                ? context.self()
                : chooseReplica(range, state, excludedNodeIds, spansByPeer.keySet(), seed);
        spansByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(part);
      }
    }
    return spansByPeer;
  }

  private Peer chooseReplica(
      Range range, ClusterState state, Set<Long> excludedNodeIds, Set<Peer> usedPeers, long seed) {
    Peer best = null;
    double bestCost = Double.MAX_VALUE;
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = state.findNode(nodeId);
      if (node != null && !excludedNodeIds.contains(nodeId)) {
        double tieBreaker = (HashCommon.murmurHash3(seed ^ nodeId) >>> 11) * 0x1p-53;
        double cost =
            getCost(nodeId) + tieBreaker - (usedPeers.contains(node.peer()) ? REUSE_BONUS : 0);
        if (cost < bestCost) {
          best = node.peer();
          bestCost = cost;
        }
      }
    }
    if (best == null) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "no replica of a %s range is reachable and up to date"
              .formatted(range.span().keyspace()));
    }
    return best;
  }

  private int getCost(long nodeId) {
    NodeLoad load = getLoad(nodeId);
    Long failureNanos = load.lastFailureNanos;
    // The local replica is considered here only if it cannot serve the read at once.
    boolean isDoubtful =
        nodeId == context.self().nodeId()
            || (failureNanos != null
                && context.loop().getNanoTime() - failureNanos < FAILURE_MEMORY.toNanos());
    return load.unansweredCount.get()
        + (isDoubtful ? FAILURE_PENALTY : 0)
        + (context.leaderTracker().isSuspected(nodeId) ? SUSPICION_PENALTY : 0);
  }
}
