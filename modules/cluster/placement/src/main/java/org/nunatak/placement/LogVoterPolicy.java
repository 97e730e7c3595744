package org.nunatak.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;

/** Chooses the log voters: five or three, spread over the zones. */
final class LogVoterPolicy {
  private static final int LARGE_VOTER_COUNT = 5;
  private static final int SMALL_VOTER_COUNT = 3;

  private LogVoterPolicy() {}

  static List<Long> chooseVoters(ClusterObservation observation, ClusterSettings settings) {
    Set<Long> currentVoters = Set.copyOf(observation.getState().getLogVoters());
    List<NodeInfo> candidates = new ArrayList<>();
    List<Long> leavingVoters = new ArrayList<>();
    for (NodeInfo node : observation.getState().getNodes()) {
      NodeRole role = NodeRole.classifyNode(node, observation, settings);
      boolean isVoter = currentVoters.contains(node.getNodeId());
      if (role == NodeRole.ELIGIBLE || (isVoter && role == NodeRole.SUSPECTED)) {
        candidates.add(node);
      } else if (isVoter && !isReadyForRemoval(node, observation.getState())) {
        leavingVoters.add(node.getNodeId());
      }
    }
    // Five replicas promise to survive two lost disks, and three voters would not.
    boolean needsFiveVoters = observation.getState().getReplicationFactor() >= LARGE_VOTER_COUNT;
    int nodeCount = candidates.size() + (needsFiveVoters ? leavingVoters.size() : 0);
    int voterCount = nodeCount >= LARGE_VOTER_COUNT ? LARGE_VOTER_COUNT : SMALL_VOTER_COUNT;
    Map<String, Integer> countsByZone = new HashMap<>();
    Comparator<NodeInfo> preference =
        Comparator.comparingInt((NodeInfo node) -> countsByZone.getOrDefault(node.zone(), 0))
            .thenComparing(node -> node.getNodeId() != observation.getLeaderId())
            .thenComparing(node -> !currentVoters.contains(node.getNodeId()))
            .thenComparing(node -> !observation.isReachable(node.getNodeId()))
            .thenComparing(node -> !observation.getState().isDedicatedNode(node.getNodeId()));
    List<Long> voters = new ArrayList<>();
    while (voters.size() < voterCount && !candidates.isEmpty()) {
      NodeInfo chosen = Collections.min(candidates, preference);
      candidates.remove(chosen);
      countsByZone.merge(chosen.zone(), 1, Integer::sum);
      voters.add(chosen.getNodeId());
    }
    // A majority in one of three zones would not survive that zone. The first three are spread.
    if (countsByZone.size() == SMALL_VOTER_COUNT
        && 2 * Collections.max(countsByZone.values()) > LARGE_VOTER_COUNT
        && !needsFiveVoters) {
      return voters.stream().limit(SMALL_VOTER_COUNT).sorted().toList();
    }
    // Without a replacement, a failed voter stays: it may return, and fewer voters are no safer.
    leavingVoters.stream().limit(voterCount - voters.size()).forEach(voters::add);
    return voters.stream().sorted().toList();
  }

  /** Such a node must stop voting even without a replacement, or it would never leave. */
  private static boolean isReadyForRemoval(NodeInfo node, ClusterState state) {
    return node.state() == NodeInfo.State.DECOMMISSIONING
        && state.getRangeMap().getRanges().stream()
            .noneMatch(range -> range.isStoredOn(node.getNodeId()));
  }
}
