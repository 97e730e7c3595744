package org.nunatak.sequencer;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nunatak.cluster.Submission;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Predicts the IDs that the lexicon shards will give to new terms, so that a commit can follow its
 * terms in the log without waiting for them (journal/one-trip-commits.md).
 *
 * <p>A submission states that its terms were absent at some position, and how many terms their
 * shards had then. The IDs follow from that if every later batch for those shards was predicted
 * too, and none of them had one of these terms.
 */
final class TermIdPredictor {
  private final PositionWindow predictedTerms = new PositionWindow(1 << 12, 4);

  /** The last batch of each shard of which an unknown number of terms was new. */
  private final long[] unknownPositionByShard = new long[TermIds.SHARD_COUNT];

  private final long[] predictedPositionByShard = new long[TermIds.SHARD_COUNT];
  private final long[] nextCounterByShard = new long[TermIds.SHARD_COUNT];

  /** Creates a predictor that knows nothing about the log up to {@code lastPosition}. */
  TermIdPredictor(long lastPosition) {
    Arrays.fill(unknownPositionByShard, lastPosition);
  }

  /** Records a batch at {@code position} that may mint any terms in {@code shards}. */
  void addUnknownBatch(IntStream shards, long position) {
    shards.forEach(shard -> unknownPositionByShard[shard] = position);
  }

  /**
   * Returns the position from which a lookup of {@code newTerms} allows a prediction. One is
   * possible now if that is at most the position of their last lookup.
   */
  long findRequiredPosition(Submission.NewTerms newTerms) {
    TermBatch terms = newTerms.terms();
    long position = predictedTerms.getHorizon();
    for (int index = 0; index < terms.getCount(); index++) {
      long hash = computeHash(terms, index);
      position = Math.max(position, unknownPositionByShard[getShard(terms, index, hash)]);
      position = Math.max(position, predictedTerms.getAfter(hash, newTerms.lookupPosition()));
    }
    return position;
  }

  /** Returns the IDs that the batch at {@code position}, which is the last one, gives its terms. */
  long[] addPredictedBatch(Submission.NewTerms newTerms, long position) {
    TermBatch terms = newTerms.terms();
    long[] ids = new long[terms.getCount()];
    for (int index = 0; index < ids.length; index++) {
      long hash = computeHash(terms, index);
      int shard = getShard(terms, index, hash);
      long counter =
          predictedPositionByShard[shard] > newTerms.lookupPosition()
              ? nextCounterByShard[shard]
              : newTerms.shardTermCounts()[index];
      ids[index] = TermIds.createMintedId(terms.data()[terms.getStart(index)], counter, shard);
      nextCounterByShard[shard] = counter + 1;
      predictedPositionByShard[shard] = position;
      predictedTerms.put(hash, position);
    }
    return ids;
  }

  private static long computeHash(TermBatch terms, int index) {
    return TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  private static int getShard(TermBatch terms, int index, long hash) {
    return TermBytes.getShard(terms.data()[terms.getStart(index)], hash);
  }
}
