package org.nunatak.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/**
 * A node's Raft term. An offered snapshot is current if a majority of its voters, each probed after
 * the query arrived, confirms it.
 *
 * @param voterChangeBound the node's log has no entry that names voters after this position
 * @param generations by node ID, the latest run that the node knows of each log member and of
 *     itself
 * @param offer present if the node is the leader or its delegate
 */
public record TermProbe(
    long term, long voterChangeBound, Map<Long, Long> generations, @Nullable Offer offer) {
  public static final RpcMethod<Empty, TermProbe> METHOD =
      RpcMethod.of("log.probe", Empty.class, TermProbe.class);

  /**
   * A timestamp that is at least every one acknowledged or issued in {@code term} before the probe.
   *
   * @param delegate the follower that issues snapshots for the leader
   * @param isDelegated whether the offer comes from that follower
   */
  public record Offer(
      long term,
      long snapshot,
      List<Peer> voters,
      long leaderId,
      @Nullable Peer delegate,
      boolean isDelegated) {}

  /** Returns the latest known generation of {@code nodeId}, or 0. */
  public long getGeneration(long nodeId) {
    return generations.getOrDefault(nodeId, 0L);
  }

  /**
   * Returns whether this node knows of no later leader, and of no entry that ends the delegation.
   */
  public boolean confirms(Offer other) {
    return term <= other.term() && (!other.isDelegated() || voterChangeBound <= other.snapshot());
  }
}
