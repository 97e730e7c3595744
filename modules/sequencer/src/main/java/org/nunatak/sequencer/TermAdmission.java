package org.nunatak.sequencer;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.FutureSequence;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.Submission;
import org.nunatak.cluster.TermShards;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Orders batches of terms. It must see all of them, because it predicts the IDs of later ones. */
final class TermAdmission {
  private final LogAppender appender;
  private final WriteGuard guard;
  private final TermIdPredictor predictor;
  private final FutureSequence bulkInterns = new FutureSequence();
  private @Nullable StoreException closeFailure;

  /** For each shard, the last batch that was submitted without a commit. */
  private final long[] separatePositionByShard = new long[TermIds.SHARD_COUNT];

  TermAdmission(LogAppender appender, WriteGuard guard) {
    this.appender = appender;
    this.guard = guard;
    predictor = new TermIdPredictor(appender.getLastPosition());
  }

  CompletableFuture<Long> intern(TermBatch terms) {
    long position = appendTerms(new LogRecord.Intern(terms));
    addSeparateBatch(TermShards.listShards(terms), position);
    return appender.waitForCommit(position);
  }

  /** Orders one large batch at a time, so that a commit waits behind at most one. */
  CompletableFuture<Long> internBulk(TermBatch terms) {
    return bulkInterns.submit(
        () -> closeFailure == null ? intern(terms) : CompletableFuture.failedFuture(closeFailure));
  }

  /** Records that {@code reference} has been appended at {@code position}. */
  void addStagedBatch(LogRecord.InternStaged reference, long position) {
    addSeparateBatch(reference.spans().stream().flatMapToInt(Span::getShards), position);
  }

  /** Appends a commit's terms and passes their IDs to {@code admitCommit}, or asks for a lookup. */
  CompletableFuture<Submission.Result> admitNewTerms(
      Submission.NewTerms newTerms,
      Function<long[], CompletableFuture<Submission.Result>> admitCommit) {
    long requiredPosition = predictor.findRequiredPosition(newTerms);
    if (requiredPosition <= newTerms.lookupPosition()) {
      LogRecord.Intern record =
          new LogRecord.Intern(newTerms.terms(), predictor.predictIds(newTerms));
      predictor.addPredictedBatch(record, appendTerms(record));
      return admitCommit.apply(record.predictedIds());
    }
    if (mayRecur(newTerms)) {
      requiredPosition = appendTerms(new LogRecord.Intern(newTerms.terms()));
      for (int shard : TermShards.listShards(newTerms.terms()).toArray()) {
        predictor.addUnknownBatch(shard, requiredPosition);
      }
    }
    return appender.waitForCommit(requiredPosition).thenApply(Submission.LookupRequired::new);
  }

  void close(StoreException failure) {
    closeFailure = failure;
  }

  /**
   * Returns whether the cause of a failed prediction could fail every further attempt too, so that
   * the terms must go ahead of their commit. Terms that went ahead earlier must not count: each
   * such batch would cause more of them, and at high rates that never ends.
   */
  private boolean mayRecur(Submission.NewTerms newTerms) {
    long lookupPosition = newTerms.lookupPosition();
    return lookupPosition < predictor.getHorizon()
        || TermShards.listShards(newTerms.terms())
            .anyMatch(shard -> separatePositionByShard[shard] > lookupPosition);
  }

  private void addSeparateBatch(IntStream shards, long position) {
    shards.forEach(shard -> {
      separatePositionByShard[shard] = position;
      predictor.addUnknownBatch(shard, position);
    });
  }

  private long appendTerms(LogRecord.Intern record) {
    guard.checkWritable(record);
    return appender.append(record);
  }
}
