package org.nunatak.sequencer.leader;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;

/**
 * Finds the position that two nodes outside the log have fsynced as committed. A tentative copy
 * does not show that its entry was committed, so these nodes are what tells a restarted voter that
 * it has lost an acknowledged entry (journal/tentative-delivery.md). They are in different zones,
 * unless the cluster has only one.
 */
final class CommitMarkers {
  private long position;
  private long highestPosition;
  private @Nullable NodeInfo highestNode;

  long getPosition() {
    return position;
  }

  /** Records that a node has fsynced its applied position as {@code markerPosition}. */
  void addMarker(long nodeId, long markerPosition, ClusterState state) {
    NodeInfo node = markerPosition > position ? state.findNode(nodeId) : null;
    if (node == null || state.getLogVoters().contains(nodeId)) {
      return;
    }
    if (highestNode != null && areIndependent(node, highestNode, state)) {
      position = Math.min(markerPosition, highestPosition);
    }
    if (markerPosition > highestPosition) {
      highestPosition = markerPosition;
      highestNode = node;
    }
  }

  private static boolean areIndependent(NodeInfo first, NodeInfo second, ClusterState state) {
    return !first.zone().equals(second.zone())
        || (first.getNodeId() != second.getNodeId()
            && state.getNodes().stream().allMatch(node -> node.zone().equals(first.zone())));
  }
}
