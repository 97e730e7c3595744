package org.nunatak.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that a very large cluster keeps free of ranges, to use them as its relays
 * (journal/dedicated-relays.md). They follow from the members and the log voters alone.
 */
public final class RelayCandidates {
  /** From this size on, the relays and the voters are at most an eighth of the nodes. */
  public static final int MIN_NODE_COUNT = 150;

  private RelayCandidates() {}

  /**
   * Returns about the square root of the node count: the oldest nodes of the largest zones, so that
   * the remaining ones divide into equal zones and disjoint replica groups.
   */
  public static List<NodeInfo> selectNodes(ClusterState state) {
    if (state.getNodes().size() < MIN_NODE_COUNT) {
      return List.of();
    }
    Map<String, Deque<NodeInfo>> nodesByZone = new TreeMap<>();
    int nodeCount = 0;
    for (NodeInfo node : state.getNodes()) {
      if (node.state() == NodeInfo.State.ACTIVE
          && !state.getLogVoters().contains(node.getNodeId())) {
        nodesByZone.computeIfAbsent(node.zone(), _ -> new ArrayDeque<>()).add(node);
        nodeCount++;
      }
    }
    int countLimit = (int) Math.sqrt(nodeCount);
    int relayCount =
        countLimit - Math.floorMod(countLimit - nodeCount, state.getReplicationFactor());
    List<NodeInfo> candidates = new ArrayList<>();
    while (candidates.size() < relayCount) {
      candidates.add(
          Collections.max(nodesByZone.values(), Comparator.comparingInt(Deque::size))
              .removeFirst());
    }
    return List.copyOf(candidates);
  }
}
