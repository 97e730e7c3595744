package org.nunatak.sequencer.admission;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter that reads one word per fingerprint. Any thread may search it while one adds to
 * it, because further bits hide no earlier fingerprint.
 */
final class FingerprintFilter {
  private static final int HASH_FUNCTION_COUNT = 6;
  private static final int BIT_INDEX_BITS = 6;

  private final long[] words;

  FingerprintFilter(int wordCount) {
    words = new long[wordCount];
  }

  /** Returns the bits of each fingerprint within its word, which are the same in every filter. */
  static long[] computeMasks(long[] fingerprints) {
    long[] masks = new long[fingerprints.length];
    for (int index = 0; index < masks.length; index++) {
      long hash = HashCommon.murmurHash3(fingerprints[index]);
      for (int function = 0; function < HASH_FUNCTION_COUNT; function++) {
        masks[index] |= 1L << (int) (hash >>> (function * BIT_INDEX_BITS));
      }
    }
    return masks;
  }

  void addFingerprints(long[] fingerprints, long[] masks) {
    for (int index = 0; index < masks.length; index++) {
      words[getWordIndex(fingerprints[index])] |= masks[index];
    }
  }

  boolean mayContain(long fingerprint, long mask) {
    return (words[getWordIndex(fingerprint)] & mask) == mask;
  }

  /** Uses the high bits, so that sorted fingerprints access the words sequentially. */
  private int getWordIndex(long fingerprint) {
    return (int) (((fingerprint >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }
}
