package org.nunatak.server;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.server.http.HttpException;

/** Decides whether a cluster keeps serving at full speed while all nodes of one zone restart. */
final class ZoneStopCheck {
  private ZoneStopCheck() {}

  /** Throws 503 for an obstacle that ends by itself, and 409 for one that lasts. */
  static void checkZone(ClusterStatus status, String zone) {
    ClusterMetadata metadata = status.metadata();
    List<NodeInfo> members = metadata.listMembers();
    Set<Long> stoppedIds =
        members.stream()
            .filter(node -> node.zone().equals(zone))
            .map(NodeInfo::getNodeId)
            .collect(toSet());
    if (stoppedIds.isEmpty()) {
      throw new HttpException(404, "no node is in the zone that stop-zone names");
    }
    if (!status.isSettled()) {
      throw new HttpException(503, "a node is unreachable or replicas are being filled");
    }
    checkMajority("the nodes", members.stream().map(NodeInfo::getNodeId).toList(), stoppedIds);
    checkMajority("the log voters", metadata.logVoters(), stoppedIds);
    metadata
        .ranges()
        .forEach(range -> checkMajority("the replicas of a range", range.voters(), stoppedIds));
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      if (!stoppedIds.contains(node.node().getNodeId())
          && (node.statistics() == null || node.statistics().remainingWarmUp() > 0)) {
        throw new HttpException(503, "a node of another zone is warming up");
      }
    }
  }

  private static void checkMajority(String description, List<Long> nodeIds, Set<Long> stoppedIds) {
    if (2 * nodeIds.stream().filter(stoppedIds::contains).count() >= nodeIds.size()) {
      throw new HttpException(
          409,
          "the zone has at least half of %s; restart one node at a time".formatted(description));
    }
  }
}
