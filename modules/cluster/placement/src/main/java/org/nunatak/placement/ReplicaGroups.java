package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A partition of the nodes into disjoint replica groups, as close to the present voter sets as a
 * greedy choice gets. While one exists, ranges move only between its groups, and those that a
 * repair or an uneven node count has left on other voters return to one.
 */
final class ReplicaGroups {
  private final Map<NodePlan, List<NodePlan>> groupsByNode = new LinkedHashMap<>();

  /** The groups with a node that still votes in some other voter set. */
  private final Set<List<NodePlan>> mixedGroups = new HashSet<>();

  private ReplicaGroups() {}

  /** Returns null if the nodes do not divide into groups that are spread over the zones. */
  static @Nullable ReplicaGroups findGroups(ClusterPlan plan) {
    int groupSize = plan.replicationFactor;
    if (!plan.hasSpareNodes()
        || plan.eligibleNodes.size() % groupSize != 0
        || plan.eligibleNodes.size() != plan.getRemainingNodeCount()) {
      return null;
    }
    int zoneCount = (int) plan.eligibleNodes.stream().map(node -> node.zone).distinct().count();
    List<Set<NodePlan>> voterSets = listVoterSets(plan);
    ReplicaGroups groups = new ReplicaGroups();
    Set<NodePlan> freeNodes = new LinkedHashSet<>(plan.eligibleNodes);
    for (Set<NodePlan> voters : voterSets) {
      if (voters.size() == groupSize
          && freeNodes.containsAll(voters)
          && isSpread(voters, zoneCount)) {
        groups.addGroup(voters, freeNodes);
      }
    }
    // A group is then built around what is left of each voter set.
    List<Set<NodePlan>> remainders = new ArrayList<>(voterSets);
    plan.eligibleNodes.forEach(node -> remainders.add(Set.of(node)));
    for (Set<NodePlan> remainder : remainders) {
      if (!Collections.disjoint(freeNodes, remainder)) {
        Set<NodePlan> group = completeGroup(remainder, freeNodes, groupSize);
        if (!isSpread(group, zoneCount)) {
          return null;
        }
        groups.addGroup(group, freeNodes);
      }
    }
    for (Set<NodePlan> voters : voterSets) {
      for (NodePlan node : voters) {
        if (node.isEligible() && !voters.containsAll(groups.getGroup(node))) {
          groups.mixedGroups.add(groups.getGroup(node));
        }
      }
    }
    return groups;
  }

  /** Returns whether the size of the node's group is final, apart from balancing. */
  boolean isRegrouped(NodePlan node) {
    return !mixedGroups.contains(getGroup(node));
  }

  /** Returns the group of an eligible node. */
  List<NodePlan> getGroup(NodePlan node) {
    return requireNonNull(groupsByNode.get(node));
  }

  /** Returns the group with most of the eligible voters of {@code range}, or an empty list. */
  List<NodePlan> findClosestGroup(RangePlan range) {
    return range.voters.stream()
        .filter(NodePlan::isEligible)
        .map(this::getGroup)
        .min(
            Comparator.comparingLong((List<NodePlan> group) ->
                    -group.stream().filter(range.voters::contains).count())
                .thenComparingDouble(group -> group.stream().mapToDouble(node -> node.size).sum()))
        .orElse(List.of());
  }

  /** Moves each range whose voters are not a group to the closest one. */
  void planRegrouping(ClusterPlan plan) {
    for (RangePlan range : plan.ranges) {
      if (range.isMovable() && !range.hasVoters(getGroup(range.voters.getFirst()))) {
        List<NodePlan> group = findClosestGroup(range);
        if (group.stream().allMatch(node -> node.canReceive(range))) {
          range.setVoters(group);
        }
      }
    }
  }

  private void addGroup(Set<NodePlan> nodes, Set<NodePlan> freeNodes) {
    List<NodePlan> group = List.copyOf(nodes);
    group.forEach(node -> groupsByNode.put(node, group));
    freeNodes.removeAll(nodes);
  }

  /** Returns the distinct voter sets, those that store the most first. */
  private static List<Set<NodePlan>> listVoterSets(ClusterPlan plan) {
    Map<Set<NodePlan>, Long> sizesByVoters = new LinkedHashMap<>();
    for (RangePlan range : plan.ranges) {
      sizesByVoters.merge(new LinkedHashSet<>(range.voters), range.getSize(), Long::sum);
    }
    return sizesByVoters.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Selects free nodes from as many zones as possible, and within those {@code preferred} ones. */
  static Set<NodePlan> completeGroup(
      Set<NodePlan> preferred, Collection<NodePlan> freeNodes, int groupSize) {
    Set<NodePlan> group = new LinkedHashSet<>();
    while (group.size() < Math.min(groupSize, freeNodes.size())) {
      group.add(
          freeNodes.stream()
              .filter(node -> !group.contains(node))
              .min(
                  Comparator.comparingLong((NodePlan node) -> countInZone(group, node.zone))
                      .thenComparing(node -> !preferred.contains(node))
                      .thenComparingDouble(node -> node.size))
              .orElseThrow());
    }
    return group;
  }

  private static boolean isSpread(Set<NodePlan> group, int zoneCount) {
    return group.stream().map(node -> node.zone).distinct().count()
            == Math.min(group.size(), zoneCount)
        && group.stream()
            .allMatch(
                node -> countInZone(group, node.zone) <= Math.ceilDiv(group.size(), zoneCount));
  }

  private static long countInZone(Set<NodePlan> nodes, String zone) {
    return nodes.stream().filter(node -> node.zone.equals(zone)).count();
  }
}
