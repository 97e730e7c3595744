package org.nunatak.sequencer;

import java.util.Arrays;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Submission;
import org.nunatak.cluster.TermShards;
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

  /** Records a batch at {@code position} that may mint any terms in {@code shard}. */
  void addUnknownBatch(int shard, long position) {
    unknownPositionByShard[shard] = position;
  }

  /** Returns the position before which a lookup is too old for any prediction. */
  long getHorizon() {
    return predictedTerms.getHorizon();
  }

  /**
   * Returns the position from which a lookup of {@code newTerms} allows a prediction. One is
   * possible now if that is at most the position of their last lookup.
   */
  long findRequiredPosition(Submission.NewTerms newTerms) {
    TermBatch terms = newTerms.terms();
    long position = getHorizon();
    for (int index = 0; index < terms.getCount(); index++) {
      long hash = computeHash(terms, index);
      position =
          Math.max(
              position,
              unknownPositionByShard[
                  TermBytes.getShard(terms.data()[terms.getStart(index)], hash)]);
      position = Math.max(position, predictedTerms.getAfter(hash, newTerms.lookupPosition()));
    }
    return position;
  }

  /** Returns the IDs that {@code newTerms} get if they are the next batch of the log. */
  long[] predictIds(Submission.NewTerms newTerms) {
    TermBatch terms = newTerms.terms();
    long[] ids = new long[terms.getCount()];
    for (int index = 0; index < ids.length; index++) {
      int shard = TermShards.getShard(terms, index);
      long counter =
          predictedPositionByShard[shard] > newTerms.lookupPosition()
              ? nextCounterByShard[shard]
              : newTerms.shardTermCounts()[index];
      for (int earlier = 0; earlier < index; earlier++) {
        counter += TermIds.getShard(ids[earlier]) == shard ? 1 : 0;
      }
      ids[index] = TermIds.createMintedId(terms.data()[terms.getStart(index)], counter, shard);
    }
    return ids;
  }

  /** Records that a batch with the result of {@link #predictIds} is at {@code position}. */
  void addPredictedBatch(LogRecord.Intern batch, long position) {
    for (int index = 0; index < batch.predictedIds().length; index++) {
      long id = batch.predictedIds()[index];
      nextCounterByShard[TermIds.getShard(id)] = TermIds.getCounter(id) + 1;
      predictedPositionByShard[TermIds.getShard(id)] = position;
      predictedTerms.put(computeHash(batch.terms(), index), position);
    }
  }

  private static long computeHash(TermBatch terms, int index) {
    return TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }
}
