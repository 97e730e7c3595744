package org.nunatak.node;

import java.net.URI;
import java.util.List;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * The settings of one node.
 *
 * @param host the internal address that other nodes connect to
 * @param port the internal port
 * @param httpUrl the base URL on which this node serves clients
 * @param seeds internal addresses to join through, with {@link Peer#ANY_NODE} as ID
 * @param isStandalone whether the node creates a cluster by itself if its disk is empty. It then
 *     never has peers, from which it could split after the loss of that disk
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
    boolean isStandalone,
    long memtableBytes,
    long lexiconBytes,
    long cacheBytes,
    ClusterSettings cluster) {
  /** The distance from a node's HTTP port to its internal port. */
  public static final int INTERNAL_PORT_OFFSET = 1000;

  /** Throws {@link StoreException} if {@code isStandalone}. */
  void checkPeersAllowed() {
    if (isStandalone) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          ("the node %1$s is standalone, because it listens on loopback and has no 'join' setting."
                  + " It cannot have peers: after the loss of its disk it would create a second cluster."
                  + " Restart it with '--join %1$s', which keeps its data")
              .formatted(URI.create(httpUrl).getAuthority()));
    }
  }
}
