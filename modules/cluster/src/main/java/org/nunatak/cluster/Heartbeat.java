package org.nunatak.cluster;

import java.util.List;
import org.nunatak.rpc.Peer;

/**
 * The leader's periodic message to each node, which answers with a {@link ProgressReport}.
 *
 * @param snapshot a timestamp that the leader could issue as a snapshot
 * @param suspectedNodeIds the nodes that have missed several heartbeats
 */
public record Heartbeat(
    Peer leader, long committedPosition, long snapshot, List<Long> suspectedNodeIds) {}
