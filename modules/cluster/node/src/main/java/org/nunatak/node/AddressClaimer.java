package org.nunatak.node;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;

/**
 * Claims the addresses of members and seeds from the processes outside the cluster that answer
 * there. A claim makes an empty node join, and stops an unrelated cluster at a member's address.
 * Old metadata may list an address that a decommission has since released, so a node claims only
 * with current metadata, or once its search for the leader has failed. Thread-safe.
 */
record AddressClaimer(
    Discovery discovery,
    long clusterId,
    LeaderTracker leaderTracker,
    Supplier<ClusterState> stateSupplier,
    BooleanSupplier isStateCurrent) {
  /** Claims the address of {@code peer}, which has sent {@code answer}, if this node is current. */
  void claimIfCurrent(Peer peer, Discovery.Announcement answer) {
    if (leaderTracker.getLeader() != null && isStateCurrent.getAsBoolean()) {
      claimAddress(peer, answer, true);
    }
  }

  /** Claims the address of {@code peer} after a search in which no node has named a leader. */
  void claimAfterFailedSearch(Peer peer, Discovery.Announcement answer) {
    if (leaderTracker.getLeader() == null) {
      // An election may yet bring newer metadata.
      claimAddress(peer, answer, leaderTracker.isPartitioned());
    }
  }

  private void claimAddress(Peer peer, Discovery.Announcement answer, boolean mayStopCluster) {
    if (answer.clusterId() == clusterId) {
      return;
    }
    ClusterState state = stateSupplier.get();
    boolean isToMember = peer.nodeId() != Peer.ANY_NODE && !state.isDecommissioned(peer.nodeId());
    discovery.sendClaim(peer, isToMember && mayStopCluster, listReleasedAddresses(state));
  }

  private static List<Peer> listReleasedAddresses(ClusterState state) {
    List<Peer> memberAddresses =
        state.getNodes().stream().map(node -> node.peer().withoutNodeId()).toList();
    return state.getMetadata().nodes().stream()
        .filter(node -> node.state() == NodeInfo.State.DECOMMISSIONED)
        .map(node -> node.peer().withoutNodeId())
        .filter(address -> !memberAddresses.contains(address))
        .distinct()
        .toList();
  }
}
