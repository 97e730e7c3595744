package org.nunatak.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;

/**
 * A node's Raft term. A leader's snapshot is current if a majority of its voters, each probed after
 * the query arrived, has seen no later term.
 *
 * @param leadership present if the node leads in {@code term}
 */
public record TermProbe(long term, @Nullable Leadership leadership) {
  public static final RpcMethod<Empty, TermProbe> METHOD =
      RpcMethod.of("log.probe", Empty.class, TermProbe.class);

  /** The highest timestamp that the leader has acknowledged or issued, and its voters. */
  public record Leadership(long snapshot, List<Peer> voters) {}
}
