package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.Since;

/**
 * A member of the cluster.
 *
 * @param httpUrl the base URL on which the node serves clients
 * @param program what the node ran when it last joined, or null for a release before 0.4.0
 */
public record NodeInfo(
    Peer peer,
    String zone,
    String httpUrl,
    State state,
    @Since(4) @Nullable ProgramVersion program) {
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

  /** Describes a node that runs this program. */
  public NodeInfo(Peer peer, String zone, String httpUrl, State state) {
    this(peer, zone, httpUrl, state, ProgramVersion.CURRENT);
  }

  public long getNodeId() {
    return peer.nodeId();
  }

  public NodeInfo withState(State newState) {
    return new NodeInfo(peer, zone, httpUrl, newState, program);
  }
}
