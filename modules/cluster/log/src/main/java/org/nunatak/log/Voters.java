package org.nunatak.log;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.nunatak.rpc.Peer;

/**
 * The members whose majority elects leaders and commits entries. A joint configuration has an old
 * and a new set of members, and needs a majority of each.
 *
 * @param encodedPeers the members; in a joint configuration, the old set, {@link #SEPARATOR} and
 *     the new set. Both kinds thus have the stored layout of release 0.1.0
 */
record Voters(List<Peer> encodedPeers) {
  static final Voters NONE = new Voters(List.of());

  private static final Peer SEPARATOR = new Peer(Peer.ANY_NODE, "", 0);

  /** Returns the joint configuration of two sets that agree on the addresses of common members. */
  static Voters createJoint(Voters oldVoters, Voters newVoters) {
    return new Voters(
        Stream.of(oldVoters.encodedPeers, List.of(SEPARATOR), newVoters.encodedPeers)
            .flatMap(List::stream)
            .toList());
  }

  boolean isJoint() {
    return encodedPeers.contains(SEPARATOR);
  }

  /** Returns the old set of a joint configuration, or else these voters. */
  Voters getOldVoters() {
    return isJoint() ? new Voters(encodedPeers.subList(0, encodedPeers.indexOf(SEPARATOR))) : this;
  }

  /** Returns the new set of a joint configuration, or else these voters. */
  Voters getNewVoters() {
    return new Voters(
        encodedPeers.subList(encodedPeers.indexOf(SEPARATOR) + 1, encodedPeers.size()));
  }

  /** Returns each member once. */
  List<Peer> getPeers() {
    return isJoint()
        ? encodedPeers.stream().filter(peer -> !peer.equals(SEPARATOR)).distinct().toList()
        : encodedPeers;
  }

  boolean containsNode(long nodeId) {
    for (Peer peer : getPeers()) {
      if (peer.nodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  boolean containsOnlyNode(long nodeId) {
    return encodedPeers.size() == 1 && containsNode(nodeId);
  }

  /** Returns whether more than half of the node IDs of each set satisfy {@code condition}. */
  boolean hasMajority(LongPredicate condition) {
    return findMajorityValue(nodeId -> condition.test(nodeId) ? 1 : 0) > 0;
  }

  /** Returns the highest value that more than half of each set has reached, or 0 if none vote. */
  long findMajorityValue(LongUnaryOperator valueByNodeId) {
    if (isJoint()) {
      return Math.min(
          getOldVoters().findMajorityValue(valueByNodeId),
          getNewVoters().findMajorityValue(valueByNodeId));
    }
    long[] values = new long[encodedPeers.size()];
    Arrays.setAll(values, index -> valueByNodeId.applyAsLong(encodedPeers.get(index).nodeId()));
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  /** Returns these voters with the addresses that {@code source} has for their node IDs. */
  Voters withAddressesOf(Voters source) {
    return new Voters(
        encodedPeers.stream()
            .map(peer ->
                source.getPeers().stream()
                    .filter(other -> other.nodeId() == peer.nodeId())
                    .findFirst()
                    .orElse(peer))
            .toList());
  }

  @Override
  public String toString() {
    return isJoint() ? getNewVoters() + " jointly with " + getOldVoters() : encodedPeers.toString();
  }
}
