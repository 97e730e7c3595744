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
 * busy and not unusually slow one, preferably in the same zone. Unanswered requests count as load,
 * so a stalled node is soon avoided. Thread-safe.
 */
final class ReplicaChooser {
  /** How many more unanswered requests a node may have before a further message is worthwhile. */
  private static final int REUSE_BONUS = 4;

  private static final int FAILURE_PENALTY = 100;
  private static final int SUSPICION_PENALTY = 10_000;
  private static final Duration FAILURE_MEMORY = Duration.ofMillis(500);

  /** Keeps reads on a third of the connections, where they share packets, and within the zone. */
  private static final int ZONE_BONUS = 2;

  /** A node that is this many times slower than the mean gets a penalty for each further time. */
  private static final double SLOW_LATENCY_RATIO = 2;

  private static final int SLOWNESS_PENALTY = 2;

  /** The penalty of a node that is not used fades at this rate, so that it is tried again. */
  private static final Duration SLOWNESS_HALF_LIFE = Duration.ofMillis(250);

  private static final int NODE_AVERAGE_LENGTH = 4;
  private static final int CLUSTER_AVERAGE_LENGTH = 64;

  /** A member of the cell holds more than a replica does, so later spans are likely to reuse it. */
  private static final int CELL_BONUS = ZONE_BONUS + 1;

  /** A node's replicas, or its copies of statements, which one read cannot combine with them. */
  record Target(Peer peer, boolean isCopy) {}

  private record Candidate(Target target, int bonus) {}

  /** The recent behaviour of one node. A lost update of a latency does no harm. */
  static final class NodeLoad {
    final AtomicInteger unansweredCount = new AtomicInteger();
    final AtomicLong answerCount = new AtomicLong();
    volatile @Nullable Long lastFailureNanos;
    private volatile long meanLatencyNanos;
    private volatile long lastLatencyTimeNanos;
  }

  private final GatewayContext context;
  private final Map<Long, NodeLoad> loadsByNode = new ConcurrentHashMap<>();
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private final AtomicLong choiceCount = new AtomicLong();

  /** A moving average over short remote reads. A lost update does no harm. */
  private volatile long meanLatencyNanos;

  ReplicaChooser(GatewayContext context) {
    this.context = context;
  }

  /** Records the answer to a short read that was sent at {@code sendNanos}. */
  void recordLatency(NodeLoad load, long sendNanos) {
    long nowNanos = context.loop().getNanoTime();
    long latencyNanos = Math.min(nowNanos - sendNanos, HedgeDelay.MAXIMUM.toNanos());
    hedgeDelay.recordLatency(nowNanos - sendNanos);
    long mean = meanLatencyNanos;
    meanLatencyNanos = mean + (latencyNanos - mean) / CLUSTER_AVERAGE_LENGTH;
    long nodeMean = load.meanLatencyNanos;
    load.meanLatencyNanos = nodeMean + (latencyNanos - nodeMean) / NODE_AVERAGE_LENGTH;
    load.lastLatencyTimeNanos = nowNanos;
  }

  Duration getHedgeDelay() {
    return hedgeDelay.getDelay();
  }

  NodeLoad getLoad(long nodeId) {
    return loadsByNode.computeIfAbsent(nodeId, _ -> new NodeLoad());
  }

  /**
   * Cuts {@code spans} at range boundaries and groups them by node.
   *
   * @throws StoreException if every replica of some range is in {@code excludedNodeIds}
   */
  Map<Target, List<Span>> assignSpans(
      List<Span> spans, long snapshot, Set<Long> excludedNodeIds, boolean usesCopies) {
    List<ReadCopies.CellMember> members =
        usesCopies ? context.getCopies().getCellMembers() : List.of();
    ClusterState state = context.getState();
    boolean isLocalUsable =
        snapshot <= context.replica().getAppliedPosition()
            && !excludedNodeIds.contains(context.self().nodeId());
    SpanSet localSpans = isLocalUsable ? context.replica().getServedSpans() : SpanSet.EMPTY;
    long seed = choiceCount.incrementAndGet();
    Map<Target, List<Span>> spansByTarget = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Range range : state.getRangeMap().findRanges(span)) {
        Span part = span.intersect(range.span());
        Target target =
            localSpans.contains(part)
                ? new Target(context.self(), false)
                : chooseTarget(
                    listCandidates(range, part, state, members),
                    range,
                    excludedNodeIds,
                    spansByTarget.keySet(),
                    seed);
        spansByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(part);
      }
    }
    return spansByTarget;
  }

  private List<Candidate> listCandidates(
      Range range, Span part, ClusterState state, List<ReadCopies.CellMember> members) {
    List<Candidate> candidates = new ArrayList<>();
    NodeInfo self = state.findNode(context.self().nodeId());
    // Read replicas must share the load of a hot range evenly, whatever their zones.
    String preferredZone = self != null && range.nonVoters().isEmpty() ? self.zone() : null;
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = state.findNode(nodeId);
      if (node != null) {
        candidates.add(
            new Candidate(
                new Target(node.peer(), false),
                node.zone().equals(preferredZone) ? ZONE_BONUS : 0));
      }
    }
    for (ReadCopies.CellMember member : members) {
      if (member.served().contains(part)) {
        candidates.add(
            new Candidate(new Target(member.node().peer(), !part.isLexicon()), CELL_BONUS));
      }
    }
    return candidates;
  }

  private Target chooseTarget(
      List<Candidate> candidates,
      Range range,
      Set<Long> excludedNodeIds,
      Set<Target> usedTargets,
      long seed) {
    Target best = null;
    double bestCost = Double.MAX_VALUE;
    for (Candidate candidate : candidates) {
      long nodeId = candidate.target().peer().nodeId();
      double tieBreaker = (HashCommon.murmurHash3(seed ^ nodeId) >>> 11) * 0x1p-53;
      double cost =
          getCost(nodeId)
              + tieBreaker
              - candidate.bonus()
              - (usedTargets.contains(candidate.target()) ? REUSE_BONUS : 0);
      if (cost < bestCost && !excludedNodeIds.contains(nodeId)) {
        best = candidate.target();
        bestCost = cost;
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

  private double getSlownessPenalty(NodeLoad load) {
    double excess =
        (double) load.meanLatencyNanos / Math.max(1, meanLatencyNanos) - SLOW_LATENCY_RATIO;
    if (excess <= 0) {
      return 0;
    }
    long halfLifeCount =
        (context.loop().getNanoTime() - load.lastLatencyTimeNanos) / SLOWNESS_HALF_LIFE.toNanos();
    return Math.scalb(SLOWNESS_PENALTY * excess, (int) -Math.min(halfLifeCount, Long.SIZE));
  }

  private double getCost(long nodeId) {
    NodeLoad load = getLoad(nodeId);
    Long failureNanos = load.lastFailureNanos;
    // The local replica is considered here only if it cannot serve the read at once.
    boolean isDoubtful =
        nodeId == context.self().nodeId()
            || (failureNanos != null
                && context.loop().getNanoTime() - failureNanos < FAILURE_MEMORY.toNanos());
    return load.unansweredCount.get()
        + getSlownessPenalty(load)
        + (isDoubtful ? FAILURE_PENALTY : 0)
        + (context.leaderTracker().isSuspected(nodeId) ? SUSPICION_PENALTY : 0);
  }
}
