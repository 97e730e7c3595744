package org.nunatak.replica;

import org.nunatak.lexicon.Lexicon;
import org.nunatak.term.TermIds;

/** Removes the last terms of lexicon shards. */
final class LexiconTruncation {
  private LexiconTruncation() {}

  /** Keeps at most {@code termCounts} terms by shard. The next checkpoint makes that durable. */
  static void truncateShards(OfflineEnvironment environment, Lexicon lexicon, long[] termCounts) {
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      if (termCounts[shard] < lexicon.getTermCount(shard)) {
        lexicon.truncateShard(shard, termCounts[shard]);
        checkpointIfNeeded(environment, lexicon);
      }
    }
  }

  static void checkpointIfNeeded(OfflineEnvironment environment, Lexicon lexicon) {
    if (lexicon.needsCheckpoint()) {
      environment.checkSuccess(lexicon.checkpoint());
    }
  }
}
