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
 * @param offer present if the node is the leader or one of its delegates
 */
public record TermProbe(
    long term, long voterChangeBound, Map<Long, Long> generations, @Nullable Offer offer) {
  public static final RpcMethod<Empty, TermProbe> METHOD =
      RpcMethod.of("log.probe", Empty.class, TermProbe.class);

  /** The part that a voter has in issuing snapshots. */
  public enum Role {
    LEADER,
    /** A leader whose followers should be probed in its place. */
    DELEGATING_LEADER,
    /** A follower that repeats the last position which its leader has sent it. */
    DELEGATE
  }

  /**
   * A committed timestamp. A leader's is at least every one acknowledged or issued in {@code term}
   * before the probe. So is the highest of the offers of delegates that are a majority of {@code
   * voters}.
   */
  public record Offer(long term, long snapshot, List<Peer> voters, long leaderId, Role role) {
    public boolean isDelegated() {
      return role == Role.DELEGATE;
    }

    public int getMajoritySize() {
      return voters.size() / 2 + 1;
    }
  }

  /** Returns the latest known generation of {@code nodeId}, or 0. */
  public long getGeneration(long nodeId) {
    return generations.getOrDefault(nodeId, 0L);
  }

  /**
   * Returns whether this node knows of no later leader. Of a delegate's offer, it must also be a
   * delegate, and know of no later position and of no entry that ends the delegation.
   */
  public boolean confirms(Offer other) {
    return other.isDelegated()
        ? offer != null
            && offer.isDelegated()
            && term == other.term()
            && Math.max(offer.snapshot(), voterChangeBound) <= other.snapshot()
        : term <= other.term();
  }

  /** Returns whether this node is a delegate that will never offer less than {@code other}. */
  public boolean hasReached(Offer other) {
    return offer != null
        && offer.isDelegated()
        && term == other.term()
        && offer.snapshot() >= other.snapshot();
  }
}
