package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lays out a store that is still almost empty, whenever the members with free disk space change.
 *
 * <p>The copies of a key space are laid end to end and cut into one interval per node, zone by
 * zone. Each node thus holds one run of adjacent ranges. If the replication factor divides the node
 * count, the nodes form disjoint replica groups, and a read of any keys needs one node per group.
 */
final class InitialLayout {
  static final long MAX_STORED_BYTES = 1 << 20;
  private static final int BISECTION_STEP_COUNT = 50;

  private List<Long> laidOutNodeIds = List.of();

  /** Returns whether it has planned a layout, which excludes all other moves in this round. */
  boolean planLayout(ClusterPlan plan) {
    List<NodePlan> nodes =
        plan.eligibleNodes.stream().filter(NodePlan::hasMinimumDiskSpace).toList();
    List<Long> nodeIds = nodes.stream().map(node -> node.nodeId).toList();
    if (nodeIds.equals(laidOutNodeIds)
        || !plan.hasSpareNodes()
        || plan.getRemainingNodeCount() != plan.eligibleNodes.size()
        || nodes.size() < plan.replicationFactor
        || !plan.ranges.stream().allMatch(range -> range.estimate.isKnown)
        || plan.ranges.stream().mapToLong(range -> range.estimate.byteCount).sum()
            > MAX_STORED_BYTES) {
      return false;
    }
    if (!LexiconBalance.isSplitForNodeCount(plan)) {
      return true;
    }
    laidOutNodeIds = nodeIds;
    NavigableMap<Double, NodePlan> nodesByOffset = computeIntervals(plan, nodes);
    plan.ranges.stream()
        .collect(Collectors.partitioningBy(range -> range.shardCount > 0))
        .values()
        .forEach(ranges -> assignRanges(ranges, nodesByOffset, plan.replicationFactor));
    return true;
  }

  private static void assignRanges(
      List<RangePlan> ranges, NavigableMap<Double, NodePlan> nodesByOffset, int replicationFactor) {
    for (int index = 0; index < ranges.size(); index++) {
      // An irrational fraction keeps the offset off the boundaries, where rounding would decide.
      double offset = (index + Math.sqrt(0.26)) / ranges.size();
      RangePlan range = ranges.get(index);
      if (!range.isReshaped) {
        range.setVoters(
            IntStream.range(0, replicationFactor)
                .mapToObj(
                    copy -> requireNonNull(nodesByOffset.floorEntry(copy + offset)).getValue())
                .toList());
      }
    }
  }

  /** Returns the nodes by the start of their interval, in units of one copy of the data. */
  private static NavigableMap<Double, NodePlan> computeIntervals(
      ClusterPlan plan, List<NodePlan> nodes) {
    Collection<List<NodePlan>> zones =
        nodes.stream()
            .collect(Collectors.groupingBy(node -> node.zone, TreeMap::new, Collectors.toList()))
            .values();
    int zoneLimit = 1;
    while (sumLengths(zones, 1, zoneLimit) < plan.replicationFactor) {
      zoneLimit++;
    }
    double low = 0;
    double nodeLength = 1;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double middle = (low + nodeLength) / 2;
      if (sumLengths(zones, middle, zoneLimit) < plan.replicationFactor) {
        low = middle;
      } else {
        nodeLength = middle;
      }
    }
    NavigableMap<Double, NodePlan> nodesByOffset = new TreeMap<>();
    double offset = 0;
    for (List<NodePlan> zone : zones) {
      for (NodePlan node : zone) {
        nodesByOffset.put(offset, node);
        offset += Math.min(nodeLength, (double) zoneLimit / zone.size());
      }
    }
    return nodesByOffset;
  }

  private static double sumLengths(
      Collection<List<NodePlan>> zones, double nodeLength, int zoneLimit) {
    return zones.stream().mapToDouble(zone -> Math.min(zoneLimit, nodeLength * zone.size())).sum();
  }
}
