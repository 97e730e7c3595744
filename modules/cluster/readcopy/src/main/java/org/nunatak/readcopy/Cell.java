package org.nunatak.readcopy;

import java.util.List;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;

/**
 * A few nodes of one zone that divide among them what none of them can copy alone. Every member
 * derives the same cell from the cluster state.
 *
 * @param ownIndex the index of this node in {@code members}
 */
record Cell(List<NodeInfo> members, int ownIndex) {
  /** The most shares that data is divided into, which bounds the fan-out of a read. */
  static final int MAX_SHARE_COUNT = 8;

  /** Cuts the node's zone into cells of {@link #MAX_SHARE_COUNT}; the last one takes the rest. */
  static Cell findCell(ClusterState state, long nodeId) {
    NodeInfo self = state.findNode(nodeId);
    if (self == null || self.state() != NodeInfo.State.ACTIVE) {
      return new Cell(List.of(), 0);
    }
    List<NodeInfo> zone =
        state.getNodes().stream()
            .filter(
                node -> node.zone().equals(self.zone()) && node.state() == NodeInfo.State.ACTIVE)
            .toList();
    int cellCount = Math.max(1, zone.size() / MAX_SHARE_COUNT);
    int index = zone.indexOf(self);
    int cellIndex = Math.min(index / MAX_SHARE_COUNT, cellCount - 1);
    int start = cellIndex * MAX_SHARE_COUNT;
    return new Cell(
        zone.subList(start, cellIndex == cellCount - 1 ? zone.size() : start + MAX_SHARE_COUNT),
        index - start);
  }

  /** Returns a power of two, so that members which divide by different numbers still complement. */
  int getMaximumShareCount() {
    return Integer.highestOneBit(Math.clamp(members.size(), 1, MAX_SHARE_COUNT));
  }

  /**
   * Returns whether this node holds item {@code number} of data that has {@code shareCount} shares.
   */
  boolean isOwnShare(long number, int shareCount) {
    return Math.floorMod(number, shareCount) == ownIndex % shareCount;
  }
}
