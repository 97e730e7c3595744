package org.nunatak.query.distributed;

import java.util.BitSet;

/**
 * One destination of the rows that a stage receives, and the keys of its scans that match them.
 *
 * @param owners the nodes that share its work
 * @param replicas the nodes that may take it over while they are idle, without more remote reads
 */
record Partition(ScanSlice keys, BitSet owners, BitSet replicas) {
  /** Returns a partition without scans for {@code node}. */
  static Partition placeOnNode(int node, BitSet replicas) {
    BitSet owners = new BitSet();
    owners.set(node);
    return new Partition(ScanSlice.NO_SCANS, owners, replicas);
  }

  Partition replaceKeys(ScanSlice newKeys) {
    return new Partition(newKeys, owners, replicas);
  }

  boolean hasSameNodes(Partition other) {
    return owners.equals(other.owners) && replicas.equals(other.replicas);
  }

  /** Returns the partition without {@code nodes}, unless it has no others. */
  Partition avoidNodes(BitSet nodes) {
    BitSet otherOwners = BitSets.subtract(owners, nodes);
    BitSet otherReplicas = BitSets.subtract(replicas, nodes);
    BitSet newOwners = otherOwners.isEmpty() ? otherReplicas : otherOwners;
    return newOwners.isEmpty() ? this : new Partition(keys, newOwners, otherReplicas);
  }
}
