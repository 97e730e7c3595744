package org.nunatak.gateway.commit;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;

/**
 * What differs between the commit of a transaction and the publication of a load. Does not block.
 */
public interface RecordSource {
  /**
   * A record to submit.
   *
   * @param condition the scope of a load, or the new terms of a commit
   * @param shapeCheck that of the first submission; present with {@code shapeChecker}
   */
  record Candidate(
      LogRecord.Outcome record,
      Submission.@Nullable Condition condition,
      @Nullable ReadSet reads,
      @Nullable ShapeChecker shapeChecker,
      Submission.@Nullable ShapeCheck shapeCheck) {

    /** Returns the patterns whose changes invalidate the record. */
    long[] listDependencies() {
      long[] retractions =
          condition instanceof Submission.LoadScope scope
              ? scope.retractions()
              : ((LogRecord.Commit) record).retractions();
      return reads == null ? retractions : Longs.concat(reads.patterns(), retractions);
    }
  }

  /** Returns the first candidate. */
  CompletableFuture<Candidate> prepareRecord();

  /** Returns the candidate after a lookup of all its terms at the committed {@code position}. */
  default CompletableFuture<Candidate> lookUpTerms(long position) {
    return prepareRecord();
  }

  /** Returns the candidate after a lookup of the terms that the last one left to the leader. */
  default CompletableFuture<Candidate> checkDeferredTerms(Submission.TermsMayExist refusal) {
    return prepareRecord();
  }

  /**
   * Returns an SPO key that {@code record} retracts and that has changed in the interval, or none.
   */
  CompletableFuture<List<Key>> findCollisions(
      LogRecord.Outcome record,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements);

  /** Returns a candidate that is right at the committed {@code position} despite collisions. */
  default CompletableFuture<Optional<Candidate>> rebaseRecord(long position) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
