package org.nunatak.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ClusterStatus} that one node cannot derive from its own metadata. Every node
 * may ask for it periodically, because its size does not grow with the cluster.
 *
 * @param node the status of the asking node, if it is a member
 */
public record ClusterSummary(
    long leaderId,
    long committedPosition,
    long snapshot,
    long retainedLogBytes,
    boolean isSettled,
    int unreachableNodeCount,
    ClusterStatus.@Nullable NodeStatus node) {
  /** Returns a status that lists only the asking node. */
  public ClusterStatus toStatus(ClusterMetadata metadata) {
    return new ClusterStatus(
        leaderId,
        committedPosition,
        snapshot,
        retainedLogBytes,
        isSettled,
        metadata,
        node == null ? List.of() : List.of(node));
  }
}
