package org.nunatak.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that a large cluster keeps free of ranges, to use them as its relays
 * (journal/dedicated-relays.md). They follow from the members and the log voters alone.
 */
public final class RelayCandidates {
  /** From this size on, the relays and three voters are at most a seventh of the nodes. */
  private static final int MIN_NODE_COUNT = 42;

  /** From this size on, the candidates are counted as if all log voters were dedicated. */
  public static final int MIN_NODE_COUNT_FOR_ALL_VOTERS = 150;

  private static final int NODES_PER_RELAY = 15;

  private RelayCandidates() {}

  /**
   * Returns the oldest nodes of the zones, so that the remaining ones divide into equal zones and
   * disjoint replica groups where possible. A very large cluster takes about the square root of the
   * node count from its largest zones. A smaller one takes equally many from each zone, as it does
   * of its voters.
   */
  public static List<NodeInfo> selectNodes(ClusterState state) {
    int clusterSize = state.getNodes().size();
    if (clusterSize < MIN_NODE_COUNT) {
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
    int factor = state.getReplicationFactor();
    Multiset<String> candidateZones = HashMultiset.create();
    Comparator<String> preference =
        Comparator.comparingInt(zone -> -requireNonNull(nodesByZone.get(zone)).size());
    int relayCount;
    if (clusterSize >= MIN_NODE_COUNT_FOR_ALL_VOTERS) {
      int countLimit = (int) Math.sqrt(nodeCount);
      relayCount = countLimit - Math.floorMod(countLimit - nodeCount, factor);
    } else {
      relayCount = factor * Math.round((float) clusterSize / (factor * NODES_PER_RELAY));
      preference = Comparator.<String>comparingInt(candidateZones::count).thenComparing(preference);
    }
    List<NodeInfo> candidates = new ArrayList<>();
    while (candidates.size() < Math.min(relayCount, nodeCount)) {
      String zone = Collections.min(nodesByZone.keySet(), preference);
      candidates.add(requireNonNull(nodesByZone.get(zone)).removeFirst());
      candidateZones.add(zone);
      nodesByZone.values().removeIf(Deque::isEmpty);
    }
    return List.copyOf(candidates);
  }
}
