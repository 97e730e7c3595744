package org.nunatak.lexicon;

import java.util.Arrays;
import org.nunatak.term.TermIds;

/**
 * For each shard, an index before which it has none of the terms of one batch. That stays true
 * forever, since a shard's sequence is determined by the log.
 */
public record SearchStarts(long[] indexByShard) {
  public static final SearchStarts NONE = new SearchStarts(new long[TermIds.SHARD_COUNT]);

  /** Returns the later index of each shard. Both must describe the same terms. */
  public SearchStarts combineWith(SearchStarts other) {
    long[] indexes = new long[indexByShard.length];
    Arrays.setAll(indexes, shard -> Math.max(indexByShard[shard], other.indexByShard[shard]));
    return new SearchStarts(indexes);
  }
}
