package org.nunatak.node;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.JoinGuard;

/**
 * Refuses a second process with a member's ID, a new node that this one cannot call, and any peer
 * of a standalone node.
 */
record NodeJoinGuard(long clusterId, NodeSettings settings, Discovery discovery)
    implements JoinGuard {
  @Override
  public CompletableFuture<Void> checkJoin(Peer joining, ClusterState state) {
    // A founder may send its own request before its membership is committed.
    if (settings.isStandalone() && state.getNodes().isEmpty()) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, "the cluster is being created");
    }
    NodeInfo recorded = state.findNode(joining.nodeId());
    if (recorded == null) {
      settings.checkPeersAllowed();
      return discovery.checkReachable(joining);
    } else if (recorded.state() == NodeInfo.State.LOST && recorded.peer().equals(joining)) {
      // A late request of this identity would displace its successor at that address.
      return discovery.checkReachable(joining);
    } else if (!recorded.peer().equals(joining)) {
      return discovery.checkVacated(clusterId, recorded.peer(), state.getNodes().size() > 1);
    }
    return CompletableFuture.completedFuture(null);
  }
}
