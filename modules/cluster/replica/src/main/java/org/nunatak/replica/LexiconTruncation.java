package org.nunatak.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Removes the last terms of lexicon shards, by rewriting one shard at a time. */
final class LexiconTruncation {
  static final int CHUNK_BYTES = 4 << 20;

  private LexiconTruncation() {}

  /** Keeps at most {@code termCounts} terms by shard. The next checkpoint makes that durable. */
  static void truncateShards(OfflineEnvironment environment, Lexicon lexicon, long[] termCounts) {
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      if (termCounts[shard] < lexicon.getTermCount(shard)) {
        truncateShard(lexicon, shard, termCounts[shard]);
        checkpointIfNeeded(environment, lexicon);
      }
    }
  }

  static void checkpointIfNeeded(OfflineEnvironment environment, Lexicon lexicon) {
    if (lexicon.needsCheckpoint()) {
      environment.checkSuccess(lexicon.checkpoint());
    }
  }

  private static void truncateShard(Lexicon lexicon, int shard, long termCount) {
    Deque<TermBatch> batches = new ArrayDeque<>();
    for (long index = 0; index < termCount; ) {
      TermBatch terms = lexicon.readTerms(shard, index, CHUNK_BYTES);
      int keptCount = (int) Math.min(terms.getCount(), termCount - index);
      batches.add(TermShards.select(terms, IntStream.range(0, keptCount).toArray()));
      index += keptCount;
    }
    lexicon.dropShard(shard);
    while (!batches.isEmpty()) {
      lexicon.intern(batches.removeFirst());
    }
  }
}
