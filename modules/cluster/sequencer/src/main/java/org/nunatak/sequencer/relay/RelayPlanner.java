package org.nunatak.sequencer.relay;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  /** A member costs its relay less than a relay costs the leader (journal/commit-stalls.md). */
  private static final int GROUP_SIZE = 22;

  private RelayPlanner() {}

  /**
   * Returns the relays, spread over the zones; none for at most {@code nodeLimit} nodes. Within a
   * zone, {@code currentRelays} follow the dedicated ones.
   */
  public static List<NodeInfo> chooseRelays(
      ClusterState state, int nodeLimit, Set<Long> excludedIds, List<NodeInfo> currentRelays) {
    if (state.getNodes().size() <= nodeLimit) {
      return List.of();
    }
    List<NodeInfo> members =
        listMembers(state).stream()
            .filter(node -> !excludedIds.contains(node.getNodeId()))
            .toList();
    List<NodeInfo> allMembers = listMembers(state);
    // The relays of a failed zone are not replaced, so that the other zones keep their groups.
    int relayCount =
        Math.min(
            countRelays(state, members.size()),
            Math.ceilDiv(
                countRelays(state, allMembers.size()) * countZones(members),
                Math.max(1, countZones(allMembers))));
    Set<Long> currentIds =
        currentRelays.stream().map(NodeInfo::getNodeId).collect(Collectors.toSet());
    List<NodeInfo> candidates = new ArrayList<>(members);
    candidates.removeIf(node -> node.state() != NodeInfo.State.ACTIVE);

    Comparator<NodeInfo> dedicatedFirst =
        Comparator.comparing(node -> !state.isDedicatedNode(node.getNodeId()));
    candidates.sort(dedicatedFirst.thenComparing(node -> !currentIds.contains(node.getNodeId())));
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<Long, Integer> zoneRanksByNode = new HashMap<>();
    for (NodeInfo node : candidates) {
      zoneRanksByNode.put(node.getNodeId(), countsByZone.merge(node.zone(), 1, Integer::sum));
    }
    Set<Long> relayIds =
        candidates.stream()
            .sorted(
                dedicatedFirst.thenComparingInt(
                    node -> zoneRanksByNode.getOrDefault(node.getNodeId(), 0)))
            .limit(relayCount)
            .map(NodeInfo::getNodeId)
            .collect(Collectors.toSet());
    return members.stream().filter(node -> relayIds.contains(node.getNodeId())).toList();
  }

  /**
   * Returns the group of each of {@code relays}, which starts with that relay. Voters of one range
   * get different relays where possible, so that a failed relay delays only a minority of them.
   * Otherwise a node keeps its relay in {@code currentRelaysByNode}, because a change costs two TLS
   * handshakes. The {@code suspectedIds} cost a relay nothing, so the others are divided first.
   * That moves no node out of its zone, because the relay of a returning zone is still cold.
   */
  public static List<List<NodeInfo>> assignGroups(
      ClusterState state,
      List<NodeInfo> relays,
      Map<Long, Peer> currentRelaysByNode,
      Set<Long> suspectedIds) {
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
    int reachableCapacity = Math.ceilDiv(members.size() - suspectedIds.size(), relays.size());
    Map<String, Integer> sharesByZone = divideZones(members, relays);
    int[] reachableCounts = new int[groups.size()];
    Map<Long, Set<Long>> coVotersByNode = findCoVoters(state.getRangeMap());
    List<Peer> relayPeers =
        relays.stream().map(NodeInfo::peer).collect(Collectors.toCollection(ArrayList::new));
    ToIntFunction<NodeInfo> findCurrentIndex =
        node -> relayPeers.indexOf(currentRelaysByNode.get(node.getNodeId()));
    for (NodeInfo node :
        members.stream()
            .sorted(
                Comparator.comparing((NodeInfo member) -> suspectedIds.contains(member.getNodeId()))
                    .thenComparing(member -> findCurrentIndex.applyAsInt(member) < 0))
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
      boolean isReachable = !suspectedIds.contains(node.getNodeId());
      int currentIndex = findCurrentIndex.applyAsInt(node);
      int zoneCapacity =
          Math.max(
              reachableCapacity, Math.min(capacity, sharesByZone.getOrDefault(node.zone(), 0)));
      int bestIndex =
          Collections.min(
              IntStream.range(0, groups.size()).boxed().toList(),
              Comparator.<Integer>comparingInt(index -> conflictCounts[index])
                  .thenComparing(index ->
                      isReachable
                          ? reachableCounts[index]
                              >= (relays.get(index).zone().equals(node.zone())
                                  ? zoneCapacity
                                  : reachableCapacity)
                          : groups.get(index).size() > capacity)
                  .thenComparing(index -> !relays.get(index).zone().equals(node.zone()))
                  .thenComparing(index -> index != currentIndex)
                  .thenComparingInt(index -> groups.get(index).size()));
      groups.get(bestIndex).add(node);
      if (isReachable) {
        reachableCounts[bestIndex]++;
      }
      groupIndexesByNode.put(node.getNodeId(), bestIndex);
    }
    return List.copyOf(groups);
  }

  /** In a very large cluster, this leaves some of the {@link RelayCandidates} spare. */
  private static int countRelays(ClusterState state, int reachableMemberCount) {
    int factor = state.getReplicationFactor();
    int candidateCount = RelayCandidates.selectNodes(state).size();
    return candidateCount > 0
        ? Math.min(
            candidateCount, Math.max(2 * factor, Math.ceilDiv(reachableMemberCount, GROUP_SIZE)))
        : factor * (int) Math.max(1, Math.round(Math.sqrt(listMembers(state).size()) / factor));
  }

  /** Returns the group size at which the relays of each zone serve all of its members. */
  private static Map<String, Integer> divideZones(List<NodeInfo> members, List<NodeInfo> relays) {
    Multiset<String> memberZones = HashMultiset.create(Lists.transform(members, NodeInfo::zone));
    Multiset<String> relayZones = HashMultiset.create(Lists.transform(relays, NodeInfo::zone));
    return Maps.toMap(
        relayZones, zone -> Math.ceilDiv(memberZones.count(zone), relayZones.count(zone)));
  }

  private static int countZones(List<NodeInfo> nodes) {
    return (int) nodes.stream().map(NodeInfo::zone).distinct().count();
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
