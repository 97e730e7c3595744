package org.nunatak.sequencer.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.RelayCandidates;
import org.nunatak.rpc.Peer;

/**
 * Chooses the relays and their groups. With about the square root of the node count as relays, the
 * voters and each relay serve equally many nodes.
 */
public final class RelayPlanner {
  private RelayPlanner() {}

  /**
   * Returns the relays, spread over the zones; none for at most {@code nodeLimit} nodes. Within a
   * zone, {@code currentRelays} follow the dedicated ones, even if they are contended: contention
   * moves between hosts, and each change makes a whole group reconnect.
   */
  public static List<NodeInfo> chooseRelays(
      ClusterState state,
      int nodeLimit,
      Set<Long> excludedIds,
      List<NodeInfo> currentRelays,
      LongPredicate isContended) {
    if (state.getNodes().size() <= nodeLimit) {
      return List.of();
    }
    List<NodeInfo> members = listMembers(state);
    Set<Long> currentIds =
        currentRelays.stream().map(NodeInfo::getNodeId).collect(Collectors.toSet());
    Comparator<NodeInfo> dedicatedFirst =
        Comparator.comparing(node -> !state.isDedicatedNode(node.getNodeId()));
    Comparator<NodeInfo> preference =
        dedicatedFirst
            .thenComparing(node -> !currentIds.contains(node.getNodeId()))
            .thenComparing(node -> isContended.test(node.getNodeId()));
    List<NodeInfo> candidates =
        members.stream()
            .filter(node ->
                node.state() == NodeInfo.State.ACTIVE && !excludedIds.contains(node.getNodeId()))
            .sorted(preference)
            .toList();
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<Long, Integer> zoneRanksByNode = new HashMap<>();
    for (NodeInfo node : candidates) {
      zoneRanksByNode.put(node.getNodeId(), countsByZone.merge(node.zone(), 1, Integer::sum));
    }
    List<NodeInfo> relays =
        candidates.stream()
            .sorted(
                dedicatedFirst.thenComparingInt(
                    node -> zoneRanksByNode.getOrDefault(node.getNodeId(), 0)))
            .limit(countRelays(state, members.size()))
            .toList();
    return members.stream().filter(relays::contains).toList();
  }

  /**
   * Returns the group of each of {@code relays}, which starts with that relay. Voters of one range
   * get different relays where possible, so that a failed relay delays only a minority of them.
   * Otherwise a node keeps its relay in {@code currentRelaysByNode}, because a change costs two TLS
   * handshakes.
   */
  public static List<List<NodeInfo>> assignGroups(
      ClusterState state, List<NodeInfo> relays, Map<Long, Peer> currentRelaysByNode) {
    if (relays.isEmpty()) {
      return List.of();
    }
    List<List<NodeInfo>> groups = new ArrayList<>();
    Map<Long, Integer> groupIndexesByNode = new HashMap<>();
    for (NodeInfo relay : relays) {
      groupIndexesByNode.put(relay.getNodeId(), groups.size());
      groups.add(new ArrayList<>(List.of(relay)));
    }
    List<NodeInfo> members = listMembers(state);
    int capacity = Math.ceilDiv(members.size(), relays.size());
    Map<Long, Set<Long>> coVotersByNode = findCoVoters(state.getRangeMap());
    List<Peer> relayPeers =
        relays.stream().map(NodeInfo::peer).collect(Collectors.toCollection(ArrayList::new));
    ToIntFunction<NodeInfo> findCurrentIndex =
        node -> relayPeers.indexOf(currentRelaysByNode.get(node.getNodeId()));
    for (NodeInfo node :
        members.stream()
            .sorted(Comparator.comparing(member -> findCurrentIndex.applyAsInt(member) < 0))
            .toList()) {
      if (groupIndexesByNode.containsKey(node.getNodeId())) {
        continue;
      }
      int[] conflictCounts = new int[groups.size()];
      for (long coVoter : coVotersByNode.getOrDefault(node.getNodeId(), Set.of())) {
        Integer groupIndex = groupIndexesByNode.get(coVoter);
        if (groupIndex != null) {
          conflictCounts[groupIndex]++;
        }
      }
      int currentIndex = findCurrentIndex.applyAsInt(node);
      int bestIndex =
          Collections.min(
              IntStream.range(0, groups.size()).boxed().toList(),
              Comparator.<Integer>comparingInt(index -> conflictCounts[index])
                  .thenComparing(index -> groups.get(index).size() > capacity)
                  .thenComparing(index -> !relays.get(index).zone().equals(node.zone()))
                  .thenComparing(index -> index != currentIndex)
                  .thenComparingInt(index -> groups.get(index).size()));
      groups.get(bestIndex).add(node);
      groupIndexesByNode.put(node.getNodeId(), bestIndex);
    }
    return List.copyOf(groups);
  }

  private static long countRelays(ClusterState state, int memberCount) {
    int factor = state.getReplicationFactor();
    int candidateCount = RelayCandidates.selectNodes(state).size();
    return candidateCount > 0
        ? candidateCount
        : factor * Math.max(1, Math.round(Math.sqrt(memberCount) / factor));
  }

  /** A log voter reads its own log and reports directly. */
  private static List<NodeInfo> listMembers(ClusterState state) {
    return state.getNodes().stream()
        .filter(node -> node.state() != NodeInfo.State.LOST)
        .filter(node -> !state.getLogVoters().contains(node.getNodeId()))
        .toList();
  }

  private static Map<Long, Set<Long>> findCoVoters(RangeMap rangeMap) {
    Map<Long, Set<Long>> coVotersByNode = new HashMap<>();
    rangeMap.getRanges().stream()
        .map(Range::voters)
        .distinct()
        .forEach(voters ->
            voters.forEach(voter ->
                coVotersByNode.computeIfAbsent(voter, _ -> new HashSet<>()).addAll(voters)));
    return coVotersByNode;
  }
}
