package org.nunatak.node;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.sequencer.JoinGuard;

/** Refuses a second process with a member's ID, and a member that {@code joinList} rules out. */
record NodeJoinGuard(NodeIdentity identity, JoinList joinList, Discovery discovery)
    implements JoinGuard {
  @Override
  public CompletableFuture<Void> checkJoin(Peer joining, ClusterState state) {
    NodeInfo recorded = state.findNode(joining.nodeId());
    if (recorded == null) {
      joinList.recordPeers(
          Stream.concat(identity.selectPeers(state).stream(), Stream.of(joining)).toList());
    } else if (!recorded.peer().equals(joining)) {
      return discovery.checkVacated(
          identity.clusterId(), recorded.peer(), state.getNodes().size() > 1);
    }
    return CompletableFuture.completedFuture(null);
  }
}
