package org.nunatak.placement;

import java.time.Duration;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.NodeInfo;

/** How placement treats a member. */
public enum NodeRole {
  /** Reachable and active, so it may receive replicas. */
  ELIGIBLE,
  /** A log voter that should store no range; see {@link DedicatedVoterPolicy}. */
  DEDICATED_VOTER,
  /** Unreachable, but not yet for long enough to replace its replicas. */
  SUSPECTED,
  /** Lost, being decommissioned, or unreachable for longer than the repair delay. */
  LEAVING;

  public static NodeRole classifyNode(
      NodeInfo node, ClusterObservation observation, ClusterSettings settings) {
    if (node.state() != NodeInfo.State.ACTIVE) {
      return LEAVING;
    }
    if (observation.isReachable(node.getNodeId())) {
      return ELIGIBLE;
    }
    Duration silence = observation.getSilenceDuration(node.getNodeId());
    return silence.compareTo(settings.repairDelay()) > 0 ? LEAVING : SUSPECTED;
  }
}
