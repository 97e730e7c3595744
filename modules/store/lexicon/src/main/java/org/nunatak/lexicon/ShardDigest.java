package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.HashCommon;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;

/**
 * Identifies the first {@code termCount} terms of a shard and their order. Two copies with equal
 * digests give those terms the same IDs. Segments and backups store it, so the hash is part of
 * their formats.
 *
 * @param hashSum the sum of one hash of each term together with its index
 */
public record ShardDigest(long termCount, long hashSum) {
  public static final ShardDigest EMPTY = new ShardDigest(0, 0);

  /** Returns the digest of the prefix that {@code terms} extend. */
  public ShardDigest appendTerms(TermBatch terms) {
    long sum = hashSum;
    for (int i = 0; i < terms.getCount(); i++) {
      sum +=
          hashEntry(
              termCount + i,
              TermBytes.computeHash(terms.data(), terms.getStart(i), terms.getEnd(i)));
    }
    return new ShardDigest(termCount + terms.getCount(), sum);
  }

  /** Returns the summand of the term at {@code index} of its shard. */
  static long hashEntry(long index, long termHash) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(index + 1) + termHash);
  }

  @Override
  public String toString() {
    return "%d terms with hash %016x".formatted(termCount, hashSum);
  }
}
