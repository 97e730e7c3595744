package org.nunatak.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster.
 *
 * @param snapshot the timestamp that a new query would read
 * @param isSettled whether all members are reachable, and all ranges and the log are fully
 *     replicated with no change under way
 */
public record ClusterStatus(
    long leaderId,
    long committedPosition,
    long snapshot,
    long retainedLogBytes,
    boolean isSettled,
    ClusterMetadata metadata,
    List<NodeStatus> nodes) {

  /** One member. The reports are absent if this leader has not received one. */
  public record NodeStatus(
      NodeInfo node,
      boolean isReachable,
      @Nullable ProgressReport progress,
      @Nullable NodeStatistics statistics) {}
}
