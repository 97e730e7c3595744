package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each range its full number of voters on healthy nodes in as many zones as possible. A voter
 * is only ever replaced, never just dropped.
 */
final class RepairPolicy {
  /** The silence after which a copy to a node is abandoned. */
  private static final Duration COPY_TARGET_TIMEOUT = Duration.ofSeconds(5);

  /** The silence after which a lost majority is repaired. Most commits touch the range and wait. */
  private static final Duration URGENT_REPAIR_DELAY = Duration.ofSeconds(2);

  private final ClusterPlan plan;
  private final List<String> zones;

  RepairPolicy(ClusterPlan plan) {
    this.plan = plan;
    zones = plan.eligibleNodes.stream().map(node -> node.zone).distinct().toList();
  }

  /**
   * Plans repairs, first those of the ranges with the fewest reachable voters. Among those the
   * lexicon is first, because loads send its terms through the log while it lacks a replica.
   */
  void planRepairs() {
    List<RangePlan> ranges = new ArrayList<>(plan.ranges);
    ranges.sort(
        Comparator.comparingInt(this::countReachableVoters)
            .thenComparing(range -> range.shardCount == 0));
    ranges.stream().filter(range -> countReachableReplicas(range) > 0).forEach(this::repairRange);
  }

  /** Plans moves that spread the voters of healthy ranges over more zones. */
  void planZoneMoves() {
    for (RangePlan range : plan.ranges) {
      if (zones.size() > 1 && range.isStable()) {
        NodePlan excessVoter =
            Collections.max(
                range.voters,
                Comparator.comparingInt((NodePlan node) -> range.countVotersInZone(node.zone))
                    .thenComparingDouble(node -> node.size));
        int zoneVoterCount = range.countVotersInZone(excessVoter.zone);
        NodePlan target = zoneVoterCount > 1 ? chooseTarget(range, excessVoter) : null;
        if (target != null
            && range.countVotersInZone(target.zone) + 1 < zoneVoterCount
            && target.canReceive(range)) {
          range.replaceVoter(excessVoter, target);
        }
      }
    }
  }

  /** Plans moves of healthy ranges off the dedicated voters, to as many zones as before. */
  void planVoterDrains() {
    for (NodePlan source : plan.dedicatedVoters) {
      for (RangePlan range : List.copyOf(source.ranges)) {
        if (!range.voters.stream().allMatch(voter -> voter.isReachable)) {
          continue;
        }
        if (range.nonVoters.contains(source)) {
          range.changeReplicas(() -> range.nonVoters.remove(source));
          continue;
        }
        NodePlan target = chooseTarget(range, source);
        if (target != null
            && (target.zone.equals(source.zone)
                || range.countVotersInZone(target.zone) < range.countVotersInZone(source.zone))
            && target.canReceive(range)) {
          range.replaceVoter(source, target);
        }
      }
    }
  }

  private void repairRange(RangePlan range) {
    Predicate<NodePlan> isDropped =
        node -> range.isFilledOn(node) ? node.role == NodeRole.LEAVING : isUnusable(node);
    if (range.nonVoters.stream().anyMatch(isDropped)) {
      range.changeReplicas(() -> range.nonVoters.removeIf(isDropped));
    }
    boolean lacksMajority = 2 * countReachableVoters(range) <= range.range.voters().size();
    for (NodePlan voter : List.copyOf(range.voters)) {
      boolean isIncoming = !range.range.voters().contains(voter.nodeId);
      if (voter.role == NodeRole.LEAVING
          || (lacksMajority && voter.silenceDuration.compareTo(URGENT_REPAIR_DELAY) > 0)
          || (isIncoming && isUnusable(voter))) {
        addVoter(range, voter, lacksMajority);
        if (isIncoming && range.voters.contains(voter) && chooseTarget(range, voter) == null) {
          range.setVoters(range.range.voters().stream().map(plan::getNode).toList());
          return;
        }
      }
    }
    for (int count = range.voters.size(); count < plan.replicationFactor; count++) {
      addVoter(range, null, lacksMajority);
    }
  }

  private void addVoter(RangePlan range, @Nullable NodePlan replaced, boolean isUrgent) {
    NodePlan target = chooseTarget(range, replaced);
    if (target == null) {
      // A missing replica is worse than a voter that stores one.
      target = chooseTarget(range, replaced, plan.dedicatedVoters);
    }
    if (target != null && (isUrgent || target.canReceive(range))) {
      range.replaceVoter(replaced, target);
    }
  }

  /** Prefers an unused zone, a node that has the data, a replica group, and then a small node. */
  private @Nullable NodePlan chooseTarget(RangePlan range, @Nullable NodePlan replaced) {
    return chooseTarget(range, replaced, plan.eligibleNodes);
  }

  private @Nullable NodePlan chooseTarget(
      RangePlan range, @Nullable NodePlan replaced, List<NodePlan> candidates) {
    Set<NodePlan> groupNodes = findGroupNodes(range);
    return candidates.stream()
        .filter(
            node -> node.isReachable && !range.voters.contains(node) && node.hasDiskSpaceFor(range))
        .min(
            Comparator.comparingInt((NodePlan node) ->
                    range.countVotersInZone(node.zone)
                        - (replaced != null && replaced.zone.equals(node.zone) ? 1 : 0))
                .thenComparing(node -> !range.isFilledOn(node))
                .thenComparing(node -> !groupNodes.contains(node))
                .thenComparingDouble(node -> range.shardCount > 0 ? node.shardCount : node.size))
        .orElse(null);
  }

  /** Returns the group of a range's remaining voters, or the one that has begun to take it over. */
  private Set<NodePlan> findGroupNodes(RangePlan range) {
    if (plan.groups != null) {
      return Set.copyOf(plan.groups.findClosestGroup(range));
    }
    if (range.range.voters().stream()
        .anyMatch(nodeId -> plan.getNode(nodeId).role != NodeRole.LEAVING)) {
      return Set.of();
    }
    return range.voters.stream()
        .filter(NodePlan::isEligible)
        .flatMap(voter -> voter.ranges.stream())
        .filter(other -> other.voters.stream().allMatch(NodePlan::isEligible))
        .limit(1)
        .flatMap(other -> other.voters.stream())
        .collect(Collectors.toSet());
  }

  private int countReachableVoters(RangePlan range) {
    return countReachableNodes(range.range.voters());
  }

  private int countReachableReplicas(RangePlan range) {
    return countReachableVoters(range) + countReachableNodes(range.range.nonVoters());
  }

  private int countReachableNodes(List<Long> nodeIds) {
    int count = 0;
    for (long nodeId : nodeIds) {
      count += plan.getNode(nodeId).isReachable ? 1 : 0;
    }
    return count;
  }

  private static boolean isUnusable(NodePlan node) {
    return node.role == NodeRole.LEAVING || node.silenceDuration.compareTo(COPY_TARGET_TIMEOUT) > 0;
  }
}
