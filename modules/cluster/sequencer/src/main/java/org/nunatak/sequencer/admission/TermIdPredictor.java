package org.nunatak.sequencer.admission;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.Submission.NewTerms;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Predicts the IDs that the lexicon shards will give to new terms, so that a commit can follow its
 * terms in the log without waiting for them (journal/one-trip-commits.md).
 *
 * <p>A submission states that its terms were absent at some position, and how many terms their
 * shards had then. Only terms whose fingerprints have not occurred since enter the log, so every
 * term of every batch is new, and the size of each shard after each batch is known.
 */
final class TermIdPredictor {
  private final RecentTerms recentTerms;
  private final long[] lastBatchPositionByShard = new long[TermIds.SHARD_COUNT];
  private final long[] termCountByShard = new long[TermIds.SHARD_COUNT];

  /** All zero between calls of {@link #predictIds}. */
  private final int[] batchTermCountByShard = new int[TermIds.SHARD_COUNT];

  /** Creates a predictor that knows nothing about the log up to {@code lastPosition}. */
  TermIdPredictor(long lastPosition, BooleanSupplier hasDedicatedVoters) {
    recentTerms = new RecentTerms(lastPosition, hasDedicatedVoters);
  }

  RecentTerms getRecentTerms() {
    return recentTerms;
  }

  long estimateBytes() {
    return recentTerms.estimateBytes();
  }

  /** Returns whether a lookup at {@code lookupPosition} is too old for any prediction. */
  boolean isExpired(long lookupPosition) {
    return lookupPosition < recentTerms.getHorizon();
  }

  /** Returns the fingerprints of terms that may have been minted since an unexpired lookup. */
  LongSet findMatches(long[] fingerprints, long lookupPosition) {
    return recentTerms.findMatches(fingerprints, lookupPosition);
  }

  /**
   * Returns the ID of each term that has been minted since the lookup, and 0 for the others.
   * Returns null if that is unknown for any term, so that they must be looked up again.
   */
  long @Nullable [] findRecentIds(NewTerms newTerms) {
    if (isExpired(newTerms.lookupPosition())) {
      return null;
    }
    long[] fingerprints = TermShards.computeFingerprints(newTerms.terms());
    LongSet matches = findMatches(fingerprints, newTerms.lookupPosition());
    long[] ids = new long[fingerprints.length];
    for (int index = 0; index < ids.length; index++) {
      if (matches.contains(fingerprints[index])) {
        ids[index] = recentTerms.findId(newTerms.terms(), index);
        if (ids[index] == TermIds.UNBOUND) {
          return null;
        }
      }
    }
    return ids;
  }

  /** Returns the IDs that {@code newTerms}, which have no matches, get as the next batch. */
  long[] predictIds(NewTerms newTerms) {
    TermBatch terms = newTerms.terms();
    long[] ids = new long[terms.getCount()];
    for (int index = 0; index < ids.length; index++) {
      int shard = TermShards.getShard(terms, index);
      long counter =
          getTermCount(shard, newTerms.shardTermCounts()[index], newTerms.lookupPosition())
              + batchTermCountByShard[shard]++;
      ids[index] = TermIds.createMintedId(terms.data()[terms.getStart(index)], counter, shard);
    }
    for (long id : ids) {
      batchTermCountByShard[TermIds.getShard(id)] = 0;
    }
    return ids;
  }

  /** Records that a batch with the result of {@link #predictIds} is at {@code position}. */
  void addLoggedBatch(LogRecord.Intern batch, long position) {
    for (long id : batch.predictedIds()) {
      setTermCount(TermIds.getShard(id), TermIds.getCounter(id) + 1, position);
    }
    recentTerms.addRecord(batch, position);
  }

  /** Records the terms of {@code staged}, apart from its {@code matches}, at {@code position}. */
  void addStagedBatch(Submission.StagedOn staged, LongSet matches, long position) {
    long[] fingerprints = removeMatches(staged.fingerprints(), matches);
    int[] addedCountByShard = new int[TermIds.SHARD_COUNT];
    for (long fingerprint : fingerprints) {
      addedCountByShard[TermShards.getFingerprintShard(fingerprint)]++;
    }
    for (int shard = 0; shard < addedCountByShard.length; shard++) {
      if (addedCountByShard[shard] > 0) {
        long termCount =
            getTermCount(shard, staged.termCountByShard()[shard], staged.lookupPosition());
        setTermCount(shard, termCount + addedCountByShard[shard], position);
      }
    }
    recentTerms.addBatch(fingerprints, position);
  }

  /** A merge of sorted arrays, unlike probes of {@code matches}, has predictable branches. */
  private static long[] removeMatches(long[] fingerprints, LongSet matches) {
    long[] sortedMatches = matches.toLongArray();
    Arrays.sort(sortedMatches);
    long[] sorted = fingerprints.clone();
    Arrays.sort(sorted);
    int matchIndex = 0;
    int remainingCount = 0;
    for (long fingerprint : sorted) {
      while (matchIndex < sortedMatches.length && sortedMatches[matchIndex] < fingerprint) {
        matchIndex++;
      }
      if (matchIndex == sortedMatches.length || sortedMatches[matchIndex] != fingerprint) {
        sorted[remainingCount++] = fingerprint;
      }
    }
    return Arrays.copyOf(sorted, remainingCount);
  }

  private long getTermCount(int shard, long lookupTermCount, long lookupPosition) {
    return lastBatchPositionByShard[shard] > lookupPosition
        ? termCountByShard[shard]
        : lookupTermCount;
  }

  private void setTermCount(int shard, long termCount, long position) {
    termCountByShard[shard] = termCount;
    lastBatchPositionByShard[shard] = position;
  }
}
