package org.nunatak.node;

import java.io.UncheckedIOException;
import java.util.List;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.StoreException;

/**
 * The nodes that an empty node asks before it creates a cluster.
 *
 * <p>A node that has nobody to ask cannot tell its first start from one after the loss of its disk,
 * and would create a second cluster. So a node whose settings name no other node has only peers
 * that its {@link PeerFile} lists, and only on its own machine, because the file is lost with that.
 */
final class JoinList {
  private final NodeSettings settings;
  private final List<Peer> otherSeeds;

  JoinList(NodeSettings settings) {
    this.settings = settings;
    otherSeeds = settings.seeds().stream().filter(seed -> !isSelf(seed)).toList();
  }

  /** Returns the configured seeds, which may include this node. */
  List<Peer> getSeeds() {
    return settings.seeds();
  }

  /** Returns whether the settings name another node. */
  boolean hasOtherSeeds() {
    return !otherSeeds.isEmpty();
  }

  /** Returns whether this node is the one that creates a cluster if all listed nodes are new. */
  boolean isFirstSeed() {
    return settings.seeds().isEmpty() || isSelf(settings.seeds().getFirst());
  }

  /** Returns the other configured seeds or, if there are none, the recorded peers. Blocking. */
  List<Peer> readOtherSeeds() {
    return hasOtherSeeds()
        ? otherSeeds
        : settings.peerFile().readPeers().stream()
            .filter(peer -> !isSelf(peer))
            .map(Peer::withoutNodeId)
            .toList();
  }

  /** Says which nodes an empty node waits for. */
  String describeOtherSeeds() {
    return hasOtherSeeds()
        ? "the join addresses, which must all name HTTP ports or all internal ports"
        : ("the addresses in the file '%s' beside the data directory, which an earlier node with"
                + " this directory wrote; if its cluster is gone for good, delete the file and"
                + " start again")
            .formatted(settings.peerFile().fileName());
  }

  /**
   * Makes sure that this node asks for its cluster after the loss of its data directory. Blocking.
   *
   * @throws StoreException if it may not be in one cluster with {@code peers}
   */
  void recordPeers(List<Peer> peers) {
    if (hasOtherSeeds() || peers.isEmpty()) {
      return;
    }
    PeerFile file = settings.peerFile();
    for (Peer peer : peers) {
      if (!file.isOnThisMachine().test(peer)) {
        throw createRefusal("%s:%d is on another machine".formatted(peer.host(), peer.port()));
      }
    }
    try {
      file.writePeers(peers);
    } catch (UncheckedIOException failure) {
      throw createRefusal(
          "it cannot record its peers in the file '%s' beside its data directory (%s)"
              .formatted(file.fileName(), failure.getCause()));
    }
  }

  private StoreException createRefusal(String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        ("the node %s:%d names no other node in its 'join' setting, and %s. After the loss of its"
                + " disk it would create a second cluster. Start it with a 'join' list of three or"
                + " more nodes of the cluster, or of all if there are fewer")
            .formatted(settings.host(), settings.port(), reason));
  }

  private boolean isSelf(Peer seed) {
    return seed.host().equals(settings.host()) && seed.port() == settings.port();
  }
}
