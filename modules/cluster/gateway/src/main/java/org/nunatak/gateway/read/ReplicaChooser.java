package org.nunatak.gateway.read;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * Assigns spans to replicas: the local one, else a node that the read already uses, else the one
 * with the lowest {@link PeerHealth#getReadCost}, preferably in the same zone. Thread-safe.
 */
final class ReplicaChooser {
  /** How many more unanswered requests a node may have before a further message is worthwhile. */
  private static final int REUSE_BONUS = 4;

  /** Keeps reads on a third of the connections, where they share packets, and within the zone. */
  private static final int ZONE_BONUS = 2;

  private record Candidate(Peer target, int bonus) {}

  private final GatewayContext context;
  private final PeerHealth health;
  private final Function<Range, List<Long>> preferredNodeIds;
  private final AtomicLong choiceCount = new AtomicLong();

  ReplicaChooser(GatewayContext context) {
    this(context, _ -> List.of());
  }

  /** The responsive replicas among {@code preferredNodeIds} precede all others, in that order. */
  ReplicaChooser(GatewayContext context, Function<Range, List<Long>> preferredNodeIds) {
    this.preferredNodeIds = preferredNodeIds;
    this.context = context;
    health = context.peers().getHealth();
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
    Map<Peer, List<Span>> spansByTarget = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Range range : state.getRangeMap().findRanges(span)) {
        Span part = span.intersect(range.span());
        Peer target = findPreferredTarget(range, state, excludedNodeIds);
        if (target == null) {
          target =
              localSpans.contains(part)
                  ? context.self()
                  : chooseTarget(
                      listCandidates(range, state),
                      range,
                      excludedNodeIds,
                      spansByTarget.keySet(),
                      seed);
        }
        spansByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(part);
      }
    }
    return spansByTarget;
  }

  private @Nullable Peer findPreferredTarget(
      Range range, ClusterState state, Set<Long> excludedNodeIds) {
    for (long nodeId : preferredNodeIds.apply(range)) {
      NodeInfo node = state.findNode(nodeId);
      if (node != null
          && range.getFilledReplicas().contains(nodeId)
          && !excludedNodeIds.contains(nodeId)
          && !health.isUnresponsive(nodeId)) {
        return nodeId == context.self().nodeId() ? context.self() : node.peer();
      }
    }
    return null;
  }

  private List<Candidate> listCandidates(Range range, ClusterState state) {
    List<Candidate> candidates = new ArrayList<>();
    NodeInfo self = state.findNode(context.self().nodeId());
    // Read replicas must share the load of a hot range evenly, whatever their zones.
    String preferredZone = self != null && range.nonVoters().isEmpty() ? self.zone() : null;
    for (long nodeId : range.getFilledReplicas()) {
      NodeInfo node = state.findNode(nodeId);
      if (node != null) {
        candidates.add(
            new Candidate(node.peer(), node.zone().equals(preferredZone) ? ZONE_BONUS : 0));
      }
    }

    return candidates;
  }

  private Peer chooseTarget(
      List<Candidate> candidates,
      Range range,
      Set<Long> excludedNodeIds,
      Set<Peer> usedTargets,
      long seed) {
    Peer best = null;
    double bestCost = Double.MAX_VALUE;
    for (Candidate candidate : candidates) {
      long nodeId = candidate.target().nodeId();
      double tieBreaker = (HashCommon.murmurHash3(seed ^ nodeId) >>> 11) * 0x1p-53;
      // This node never counts as connected, and is a candidate only if it cannot answer at once.
      double cost =
          health.getReadCost(nodeId)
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
}
