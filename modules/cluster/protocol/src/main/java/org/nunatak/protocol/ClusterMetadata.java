package org.nunatak.protocol;

import java.util.List;

/**
 * The stored form of a {@link ClusterState}.
 *
 * @param nodes the members and the decommissioned nodes
 * @param logVoters the IDs of the nodes that hold the log
 * @param watermark the oldest snapshot that can be read
 */
public record ClusterMetadata(
    int replicationFactor,
    List<NodeInfo> nodes,
    List<Long> logVoters,
    List<Range> ranges,
    List<OpenLoad> loads,
    long watermark) {

  /** Returns the members in the order in which they joined. */
  public List<NodeInfo> listMembers() {
    return nodes.stream().filter(node -> node.state() != NodeInfo.State.DECOMMISSIONED).toList();
  }
}
