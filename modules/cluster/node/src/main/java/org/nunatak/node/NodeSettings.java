package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.rpc.Peer;

/**
 * The settings of one node.
 *
 * @param host the internal address that other nodes connect to
 * @param port the internal port
 * @param httpUrl the base URL on which this node serves clients
 * @param seeds internal addresses to join through, with {@link Peer#ANY_NODE} as ID; if there are
 *     none, a node with an empty disk creates a cluster
 * @param peerFile where the node records its peers if {@code seeds} names no other node
 * @param foundingDelay how long a node that would create a cluster first listens for an existing
 *     one
 * @param memtableBytes the memory for statement memtables
 * @param lexiconBytes the memory for the lexicon's write buffers and staged terms
 * @param cacheBytes the memory for cached terms of shards on other nodes, and for the read copies
 */
public record NodeSettings(
    String host,
    int port,
    String httpUrl,
    String zone,
    List<Peer> seeds,
    PeerFile peerFile,
    Duration foundingDelay,
    long memtableBytes,
    long lexiconBytes,
    long cacheBytes,
    ClusterSettings cluster) {
  /** The distance from a node's HTTP port to its internal port. */
  public static final int INTERNAL_PORT_OFFSET = 1000;
}
