package org.nunatak.sequencer;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClusterState;
import org.nunatak.rpc.Peer;

/** The checks of a join that need more than the log. Called on the leader's event loop. */
public interface JoinGuard {
  /**
   * Completes, on any thread, once {@code joining} may join the cluster in {@code state}. Fails
   * with {@code CONFLICT} if another process has its node ID, with {@code FORBIDDEN} if it is new
   * and does not answer at its address, and with {@code INVALID_INPUT} if the leader's settings
   * allow no such member.
   */
  CompletableFuture<Void> checkJoin(Peer joining, ClusterState state);
}
