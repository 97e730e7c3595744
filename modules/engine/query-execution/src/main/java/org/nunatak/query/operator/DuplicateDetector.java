package org.nunatak.query.operator;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * Estimates by linear counting whether rows repeat, in 8 KiB, where a set of them would take about
 * a megabyte. Thread-safe.
 */
final class DuplicateDetector {
  private static final int INDEX_BITS = 16;
  private static final int BIT_COUNT = 1 << INDEX_BITS;

  private final BitSet hashBits = new BitSet(BIT_COUNT);
  private long rowCount;

  /**
   * Adds {@code count} rows by their hashes, and returns the share of all rows that are distinct.
   */
  synchronized double addRows(long[] hashes, int count) {
    for (int row = 0; row < count; row++) {
      // Linear counting needs random collisions, which the hash of a table avoids for dense IDs.
      hashBits.set((int) (HashCommon.murmurHash3(hashes[row]) >>> (Long.SIZE - INDEX_BITS)));
    }
    rowCount += count;
    return -BIT_COUNT * Math.log1p(-hashBits.cardinality() / (double) BIT_COUNT) / rowCount;
  }
}
