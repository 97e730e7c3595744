package org.nunatak.node;

import java.util.List;
import org.nunatak.rpc.Peer;

/**
 * The addresses that a node without a cluster asks for one.
 *
 * @param self this node's internal address, without a node ID
 * @param seeds see {@link NodeSettings#seeds}
 */
record JoinList(Peer self, List<Peer> seeds) {
  JoinList(NodeSettings settings) {
    this(new Peer(Peer.ANY_NODE, settings.host(), settings.port()), settings.seeds());
  }

  /** If all seeds are emptied, the others rejoin through the first one. */
  boolean isFirstSeed() {
    return seeds.indexOf(self) == 0;
  }

  List<Peer> listOtherSeeds() {
    return seeds.stream().filter(seed -> !seed.equals(self)).toList();
  }

  /**
   * Returns whether two addresses stand for one entry. In a list that does not name this node, the
   * kind of port is unknown, so each entry is present as an internal port and as an HTTP port.
   */
  boolean isSameEntry(Peer first, Peer second) {
    return first.equals(second)
        || (!seeds.contains(self)
            && seeds.contains(first)
            && seeds.contains(second)
            && isSameNode(first, second));
  }

  /** Returns whether two addresses are equal, or are the HTTP and internal ports of one node. */
  static boolean isSameNode(Peer first, Peer second) {
    int portDistance = Math.abs(first.port() - second.port());
    return first.host().equals(second.host())
        && (portDistance == 0 || portDistance == NodeSettings.INTERNAL_PORT_OFFSET);
  }
}
