package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.stream.IntStream;

/** Operations on sets of node indexes that leave their arguments unchanged. */
final class BitSets {
  private BitSets() {}

  static BitSet collect(IntStream indexes) {
    return indexes.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  static BitSet subtract(BitSet indexes, BitSet removedIndexes) {
    BitSet difference = (BitSet) indexes.clone();
    difference.andNot(removedIndexes);
    return difference;
  }
}
