package org.nunatak.query.text;

import java.util.Arrays;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** For each lexicon shard, the {@link ShardDigest} of the terms that an index was built from. */
record ShardPrefixes(long[] termCounts, long[] hashSums) {
  static final ShardPrefixes EMPTY =
      new ShardPrefixes(new long[TermIds.SHARD_COUNT], new long[TermIds.SHARD_COUNT]);

  ShardPrefixes createCopy() {
    return new ShardPrefixes(termCounts.clone(), hashSums.clone());
  }

  ShardDigest getDigest(int shard) {
    return new ShardDigest(termCounts[shard], hashSums[shard]);
  }

  /** Extends this instance, which must be unpublished, by the first {@code termCount} terms. */
  void appendTerms(int shard, TermBatch terms, int termCount) {
    ShardDigest digest =
        getDigest(shard)
            .appendTerms(
                new TermBatch(terms.data(), Arrays.copyOf(terms.offsets(), termCount + 1)));
    termCounts[shard] = digest.termCount();
    hashSums[shard] = digest.hashSum();
  }

  long computeFingerprint() {
    return Arrays.stream(hashSums).sum();
  }
}
