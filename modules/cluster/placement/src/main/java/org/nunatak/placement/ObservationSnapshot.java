package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;

/** An immutable copy of an observation, which another thread can plan from. */
public final class ObservationSnapshot implements ClusterObservation {
  private record NodeObservation(
      Duration silenceDuration, boolean isReachable, @Nullable NodeStatistics statistics) {}

  private final ClusterState state;
  private final long leaderId;
  private final long nanoTime;
  private final Map<Long, NodeObservation> observationsByNode = new HashMap<>();

  public ObservationSnapshot(ClusterObservation source) {
    state = source.getState();
    leaderId = source.getLeaderId();
    nanoTime = source.getNanoTime();
    for (NodeInfo node : state.getNodes()) {
      long nodeId = node.getNodeId();
      observationsByNode.put(
          nodeId,
          new NodeObservation(
              source.getSilenceDuration(nodeId),
              source.isReachable(nodeId),
              source.getStatistics(nodeId)));
    }
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public long getLeaderId() {
    return leaderId;
  }

  @Override
  public long getNanoTime() {
    return nanoTime;
  }

  @Override
  public Duration getSilenceDuration(long nodeId) {
    return getNode(nodeId).silenceDuration();
  }

  @Override
  public boolean isReachable(long nodeId) {
    return getNode(nodeId).isReachable();
  }

  @Override
  public @Nullable NodeStatistics getStatistics(long nodeId) {
    return getNode(nodeId).statistics();
  }

  private NodeObservation getNode(long nodeId) {
    return requireNonNull(observationsByNode.get(nodeId));
  }
}
