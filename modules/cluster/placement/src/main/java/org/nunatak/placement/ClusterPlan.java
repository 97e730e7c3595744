package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/** The working copy of the cluster on which the policies of one round record their decisions. */
final class ClusterPlan {
  /**
   * Below this many seeks per second and node, read load is ignored. Read copies leave the owners a
   * residue of sporadic reads, whose distribution is noise.
   */
  private static final double MIN_MEAN_WORK = 100;

  /** A node's data is cut into at least this many ranges, so that moves can even out sizes. */
  private static final int MIN_RANGES_PER_NODE = 10;

  private static final long MIN_RANGE_BYTE_LIMIT = 512 << 10;

  final long nowNanos;
  final int replicationFactor;
  final List<RangePlan> ranges = new ArrayList<>();
  final List<NodePlan> eligibleNodes;
  final List<NodePlan> dedicatedVoters;

  /** The size above which a range splits. */
  final long rangeByteLimit;

  final int subjectStripeCount;

  /** The mean read work of a node, or 0 if there is too little to balance. */
  final double meanWork;

  /** Null if the nodes do not divide into disjoint replica groups. */
  final @Nullable ReplicaGroups groups;

  private final Map<Long, NodePlan> nodesById = new LinkedHashMap<>();
  private final List<PlacementAction> reshapingActions = new ArrayList<>();

  ClusterPlan(
      ClusterObservation observation,
      ClusterSettings settings,
      List<RangeEstimate> estimates,
      List<KeySample> loadSamples) {
    ClusterState state = observation.getState();
    nowNanos = observation.getNanoTime();
    replicationFactor = state.getReplicationFactor();
    Set<Long> dedicatedIds = DedicatedVoterPolicy.chooseVoters(observation, settings);
    for (NodeInfo node : state.getNodes()) {
      NodeRole role =
          dedicatedIds.contains(node.getNodeId())
              ? NodeRole.DEDICATED_VOTER
              : NodeRole.classifyNode(node, observation, settings);
      nodesById.put(node.getNodeId(), new NodePlan(node, role, observation));
    }
    dedicatedVoters =
        nodesById.values().stream().filter(node -> node.role == NodeRole.DEDICATED_VOTER).toList();
    eligibleNodes = nodesById.values().stream().filter(NodePlan::isEligible).toList();
    RangeMap rangeMap = state.getRangeMap();
    Map<Integer, List<KeySample>> samplesByIndex =
        loadSamples.stream()
            .collect(
                Collectors.groupingBy(
                    sample -> rangeMap.findIndex(sample.keyspace(), sample.key())));
    long shardBytes =
        IntStream.range(0, estimates.size())
                .filter(index -> rangeMap.getRanges().get(index).span().isLexicon())
                .mapToLong(index -> estimates.get(index).byteCount)
                .sum()
            / TermIds.SHARD_COUNT;
    for (int index = 0; index < estimates.size(); index++) {
      addRange(
          new RangePlan(
              rangeMap.getRanges().get(index),
              estimates.get(index),
              samplesByIndex.getOrDefault(index, List.of()),
              shardBytes));
    }
    int nodeCount = Math.max(1, eligibleNodes.size());
    double totalWork = ranges.stream().mapToDouble(range -> range.readWork).sum();
    meanWork = totalWork < MIN_MEAN_WORK * nodeCount ? 0 : totalWork / nodeCount;
    long totalBytes = ranges.stream().mapToLong(RangePlan::getExpectedBytes).sum();
    long bytesPerNode = totalBytes * replicationFactor / nodeCount;
    rangeByteLimit =
        Math.min(
            settings.rangeByteLimit(),
            Math.max(MIN_RANGE_BYTE_LIMIT, bytesPerNode / MIN_RANGES_PER_NODE));
    subjectStripeCount = settings.subjectStripeCount();
    groups = ReplicaGroups.findGroups(this);
  }

  NodePlan getNode(long nodeId) {
    return requireNonNull(nodesById.get(nodeId));
  }

  List<RangePlan> getRanges(Keyspace keyspace) {
    return ranges.stream().filter(range -> range.getSpan().keyspace() == keyspace).toList();
  }

  /** Returns the number of members that are neither leaving nor dedicated voters. */
  int getRemainingNodeCount() {
    return (int) nodesById.values().stream().filter(node -> node.role != NodeRole.LEAVING).count()
        - dedicatedVoters.size();
  }

  /** Returns false for a node whose replica group must be completed before it is balanced. */
  boolean isMovePermitted(NodePlan node) {
    return groups == null || groups.isRegrouped(node);
  }

  boolean hasUnreachableNode() {
    return nodesById.values().stream().anyMatch(node -> !node.isReachable);
  }

  /** Returns whether there are more nodes than one range has voters. */
  boolean hasSpareNodes() {
    return eligibleNodes.size() > replicationFactor;
  }

  void splitRange(RangePlan range, List<Key> keys) {
    range.isReshaped = true;
    reshapingActions.add(new PlacementAction.Split(range.getSpan(), keys));
  }

  void mergeRanges(RangePlan left, RangePlan right) {
    left.isReshaped = true;
    right.isReshaped = true;
    reshapingActions.add(
        new PlacementAction.Merge(
            Span.of(
                left.getSpan().keyspace(), left.getSpan().getStart(), right.getSpan().getEnd())));
  }

  boolean hasReshaping() {
    return !reshapingActions.isEmpty();
  }

  List<PlacementAction> collectActions() {
    List<PlacementAction> actions = new ArrayList<>(reshapingActions);
    ranges.stream().map(RangePlan::createRelocation).filter(Objects::nonNull).forEach(actions::add);
    return actions;
  }

  private void addRange(RangePlan plan) {
    plan.changeReplicas(() -> {
      plan.range.targetVoters().forEach(nodeId -> plan.voters.add(getNode(nodeId)));
      plan.range.targetNonVoters().forEach(nodeId -> plan.nonVoters.add(getNode(nodeId)));
    });
    if (!ranges.isEmpty() && ranges.getLast().getSpan().keyspace() == plan.getSpan().keyspace()) {
      plan.previous = ranges.getLast();
      ranges.getLast().next = plan;
    }
    ranges.add(plan);
  }
}
