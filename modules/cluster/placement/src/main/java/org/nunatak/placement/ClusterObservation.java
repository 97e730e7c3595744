package org.nunatak.placement;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeStatistics;

/** What the leader knows about the cluster. */
public interface ClusterObservation {
  /** Returns the state after all actions so far. */
  ClusterState getState();

  long getLeaderId();

  long getNanoTime();

  /** Returns the time since the node last reported, or since this leadership began. */
  Duration getSilenceDuration(long nodeId);

  /** Returns whether the node reported to this leader within the last second. */
  boolean isReachable(long nodeId);

  /** Returns the latest statistics of the node. Their spans may predate splits and merges. */
  @Nullable NodeStatistics getStatistics(long nodeId);
}
