package org.nunatak.cluster;

import java.time.Duration;

/**
 * Bounds the messages that reach the log voters. In a large cluster each node starts at most one
 * log fetch, and one snapshot request, per interval; the interval grows with the number of nodes.
 */
public final class Pacing {
  private static final int SMALL_CLUSTER_NODE_COUNT = 12;
  private static final Duration INTERVAL_PER_NODE = Duration.ofNanos(60_000);

  private Pacing() {}

  /** Returns whether the leader can serve every node itself, with no pacing. */
  public static boolean isSmall(ClusterState state) {
    return state.getNodes().size() <= SMALL_CLUSTER_NODE_COUNT;
  }

  /** Returns the wait before the next request, {@code elapsedNanos} after the last one began. */
  public static Duration getDelay(ClusterState state, long elapsedNanos) {
    return isSmall(state)
        ? Duration.ZERO
        : INTERVAL_PER_NODE.multipliedBy(state.getNodes().size()).minusNanos(elapsedNanos);
  }
}
