package org.nunatak.log;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.nunatak.rpc.Peer;

/** The members whose majority elects leaders and commits entries. */
record Voters(List<Peer> peers) {
  static final Voters NONE = new Voters(List.of());

  boolean containsNode(long nodeId) {
    for (Peer peer : peers) {
      if (peer.nodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether more than half of the voters' node IDs satisfy {@code condition}. */
  boolean hasMajority(LongPredicate condition) {
    return findMajorityValue(nodeId -> condition.test(nodeId) ? 1 : 0) > 0;
  }

  /**
   * Returns the highest value that more than half of the voters have reached, or 0 if none vote.
   */
  long findMajorityValue(LongUnaryOperator valueByNodeId) {
    long[] values = new long[peers.size()];
    Arrays.setAll(values, index -> valueByNodeId.applyAsLong(peers.get(index).nodeId()));
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  /** Returns these voters with {@code peer} added, or with its address updated. */
  Voters withPeer(Peer peer) {
    return new Voters(
        Stream.concat(withoutNode(peer.nodeId()).peers.stream(), Stream.of(peer)).toList());
  }

  Voters withoutNode(long nodeId) {
    return new Voters(peers.stream().filter(peer -> peer.nodeId() != nodeId).toList());
  }
}
