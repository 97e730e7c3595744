package org.nunatak.readcopy;

import java.util.List;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;

/**
 * A few nodes of one zone that share the transfer of a load. Every member derives the same cell
 * from the cluster state.
 */
record Cell(List<NodeInfo> members) {
  private static final int MEMBER_COUNT = 8;

  /** Cuts the node's zone into cells of {@link #MEMBER_COUNT}; the last one takes the rest. */
  static Cell findCell(ClusterState state, long nodeId) {
    NodeInfo self = state.findNode(nodeId);
    if (self == null || self.state() != NodeInfo.State.ACTIVE) {
      return new Cell(List.of());
    }
    List<NodeInfo> zone =
        state.getNodes().stream()
            .filter(
                node -> node.zone().equals(self.zone()) && node.state() == NodeInfo.State.ACTIVE)
            .toList();
    int cellCount = Math.max(1, zone.size() / MEMBER_COUNT);
    int index = zone.indexOf(self);
    int cellIndex = Math.min(index / MEMBER_COUNT, cellCount - 1);
    int start = cellIndex * MEMBER_COUNT;
    return new Cell(
        zone.subList(start, cellIndex == cellCount - 1 ? zone.size() : start + MEMBER_COUNT));
  }
}
