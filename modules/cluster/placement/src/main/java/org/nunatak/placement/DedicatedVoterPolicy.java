package org.nunatak.placement;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.RelayCandidates;

/**
 * Chooses the log voters and the relays that should store no range (journal/dedicated-voters.md).
 * Each condition is stricter for emptying a voter than for keeping it empty, so the choice does not
 * oscillate.
 */
final class DedicatedVoterPolicy {
  private static final int MIN_NODE_COUNT_TO_DRAIN = ClusterState.MIN_LARGE_NODE_COUNT + 2;
  private static final int MIN_NODE_COUNT_FOR_ALL_VOTERS = 100;
  private static final int QUORUM_VOTER_COUNT = 3;
  private static final int MIN_STORAGE_NODES_PER_ZONE = 3;

  /** The free disk space that the storage nodes of a zone need, relative to the zone's data. */
  private static final double MIN_FREE_FRACTION = 0.25;

  private final ClusterObservation observation;
  private final ClusterState state;
  private final List<NodeInfo> storageNodes;
  private final List<NodeInfo> chosenNodes = new ArrayList<>();

  private DedicatedVoterPolicy(ClusterObservation observation, ClusterSettings settings) {
    this.observation = observation;
    state = observation.getState();
    storageNodes = new ArrayList<>(state.getNodes());
    storageNodes.removeIf(
        node -> NodeRole.classifyNode(node, observation, settings) == NodeRole.LEAVING);
  }

  static Set<Long> chooseVoters(ClusterObservation observation, ClusterSettings settings) {
    return new DedicatedVoterPolicy(observation, settings)
        .chooseVoters(settings.isBalancingEnabled());
  }

  private Set<Long> chooseVoters(boolean isBalancingEnabled) {
    int nodeCount = state.getNodes().size();
    boolean mayDrain = isBalancingEnabled && nodeCount >= MIN_NODE_COUNT_TO_DRAIN;
    List<NodeInfo> relays =
        RelayCandidates.selectNodes(state).stream()
            .filter(storageNodes::contains)
            .filter(node -> mayDrain || isDedicated(node))
            .toList();
    // Two more would leave such a multiple without disjoint replica groups.
    int voterLimit =
        (!relays.isEmpty() && nodeCount >= RelayCandidates.MIN_NODE_COUNT_FOR_ALL_VOTERS)
                || (nodeCount >= MIN_NODE_COUNT_FOR_ALL_VOTERS
                    && (nodeCount - QUORUM_VOTER_COUNT) % state.getReplicationFactor() != 0)
            ? state.getLogVoters().size()
            : QUORUM_VOTER_COUNT;
    List<NodeInfo> candidates = new ArrayList<>(storageNodes);
    candidates.removeIf(node ->
        !state.getLogVoters().contains(node.getNodeId()) || !(mayDrain || isDedicated(node)));
    Comparator<NodeInfo> preference =
        Comparator.comparingInt((NodeInfo node) -> listZonePeers(chosenNodes, node).size())
            .thenComparing(node -> !isLeader(node) || !isAlmostEmpty(node))
            .thenComparing(node -> !isDedicated(node))
            .thenComparing(node -> !isLeader(node));
    while (chosenNodes.size() < voterLimit && !candidates.isEmpty()) {
      NodeInfo candidate = Collections.min(candidates, preference);
      candidates.remove(candidate);
      dedicateIfRedundant(candidate);
    }
    relays.forEach(this::dedicateIfRedundant);
    return chosenNodes.stream().map(NodeInfo::getNodeId).collect(Collectors.toUnmodifiableSet());
  }

  private void dedicateIfRedundant(NodeInfo node) {
    if (isStorageRedundant(node)) {
      chosenNodes.add(node);
      storageNodes.remove(node);
    }
  }

  /**
   * Returns whether the other nodes can store all ranges in as many zones as with {@code voter}.
   */
  private boolean isStorageRedundant(NodeInfo voter) {
    List<NodeInfo> substitutes =
        storageNodes.stream().map(NodeInfo::zone).distinct().count() > state.getReplicationFactor()
            ? storageNodes.stream().filter(node -> !node.equals(voter)).toList()
            : listZonePeers(storageNodes, voter);
    if (substitutes.size() < MIN_STORAGE_NODES_PER_ZONE) {
      return false;
    }
    List<NodeStatistics> reports =
        substitutes.stream()
            .map(node -> observation.getStatistics(node.getNodeId()))
            .filter(Objects::nonNull)
            .toList();
    NodeStatistics voterReport = observation.getStatistics(voter.getNodeId());
    if (voterReport == null || reports.size() < substitutes.size()) {
      return isDedicated(voter);
    }
    long movedBytes = sumStoredBytes(voterReport);
    long storedBytes =
        movedBytes + reports.stream().mapToLong(DedicatedVoterPolicy::sumStoredBytes).sum();
    long freeBytes =
        reports.stream()
            .mapToLong(
                report -> Math.max(0, report.usableDiskBytes() - Heartbeat.RESERVED_DISK_BYTES))
            .reduce(0, LongMath::saturatedAdd);
    return freeBytes - movedBytes > (isDedicated(voter) ? 1 : 2) * MIN_FREE_FRACTION * storedBytes;
  }

  /** Emptying such a leader costs less than an election. */
  private boolean isAlmostEmpty(NodeInfo node) {
    NodeStatistics report = observation.getStatistics(node.getNodeId());
    return report != null && sumStoredBytes(report) <= InitialLayout.MAX_STORED_BYTES;
  }

  private boolean isLeader(NodeInfo node) {
    return node.getNodeId() == observation.getLeaderId();
  }

  private boolean isDedicated(NodeInfo node) {
    return state.isDedicatedNode(node.getNodeId());
  }

  private static List<NodeInfo> listZonePeers(List<NodeInfo> nodes, NodeInfo member) {
    return nodes.stream()
        .filter(node -> node.zone().equals(member.zone()) && !node.equals(member))
        .toList();
  }

  private static long sumStoredBytes(NodeStatistics report) {
    return report.ranges().stream().mapToLong(NodeStatistics.RangeStatistics::byteCount).sum();
  }
}
