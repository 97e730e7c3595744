package org.nunatak.protocol;

import org.nunatak.rpc.Peer;

/**
 * A member of the cluster.
 *
 * @param httpUrl the base URL on which the node serves clients
 */
public record NodeInfo(Peer peer, String zone, String httpUrl, State state) {
  /** Whether the node may receive replicas. */
  public enum State {
    ACTIVE,
    /** The operator asked to move everything off the node and then to remove it. */
    DECOMMISSIONING,
    /** A node with another ID took over the address, so the disk of this one is gone. */
    LOST,
    /** No longer a member. The entry remains, so that the node cannot join again. */
    DECOMMISSIONED
  }

  public long getNodeId() {
    return peer.nodeId();
  }

  public NodeInfo withState(State newState) {
    return new NodeInfo(peer, zone, httpUrl, newState);
  }
}
