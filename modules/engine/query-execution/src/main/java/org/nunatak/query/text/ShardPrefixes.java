package org.nunatak.query.text;

import java.util.Arrays;
import org.nunatak.lexicon.ShardDigest;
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

  /** Changes this instance, which must be unpublished. */
  void setDigest(int shard, ShardDigest digest) {
    termCounts[shard] = digest.termCount();
    hashSums[shard] = digest.hashSum();
  }

  long countTerms() {
    return Arrays.stream(termCounts).sum();
  }
}
