package org.nunatak.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The nodes and replica groups that may receive the next move. */
record MoveTargets(List<NodePlan> nodes, List<List<NodePlan>> groups) {
  private static final int NODES_PER_ZONE = 6;
  private static final int GROUPS_PER_NODE = 3;

  /** Selects the least loaded nodes of each zone, and the voter sets that they are part of. */
  static MoveTargets selectTargets(ClusterPlan plan, Balance balance) {
    Set<NodePlan> nodes = new LinkedHashSet<>();
    List<NodePlan> candidates = plan.eligibleNodes.stream().filter(plan::isMovePermitted).toList();
    for (Comparator<NodePlan> order : balance.getTargetOrders()) {
      Map<String, Integer> countsByZone = new HashMap<>();
      for (NodePlan node : candidates.stream().sorted(order).toList()) {
        if (countsByZone.merge(node.zone, 1, Integer::sum) <= NODES_PER_ZONE) {
          nodes.add(node);
        }
      }
    }
    ReplicaGroups partition = plan.groups;
    if (partition != null) {
      return new MoveTargets(
          List.of(), nodes.stream().map(partition::getGroup).distinct().toList());
    }
    Set<Set<NodePlan>> groups = new LinkedHashSet<>();
    for (NodePlan node : nodes) {
      node.ranges.stream()
          .filter(range -> range.voters.contains(node))
          .map(range -> (Set<NodePlan>) new LinkedHashSet<>(range.voters))
          .distinct()
          .limit(GROUPS_PER_NODE)
          .forEach(groups::add);
    }
    groups.add(formNewGroup(candidates, plan.replicationFactor));
    groups.removeIf(group ->
        group.size() != plan.replicationFactor || !group.stream().allMatch(NodePlan::isEligible));
    return new MoveTargets(List.copyOf(nodes), groups.stream().map(List::copyOf).toList());
  }

  /**
   * Returns up to a group's worth of nodes that vote on nothing, from as many zones as possible.
   */
  private static Set<NodePlan> formNewGroup(List<NodePlan> candidates, int groupSize) {
    List<NodePlan> unused = new ArrayList<>(candidates);
    unused.removeIf(node -> node.ranges.stream().anyMatch(range -> range.voters.contains(node)));
    return ReplicaGroups.completeGroup(Set.of(), unused, groupSize);
  }
}
