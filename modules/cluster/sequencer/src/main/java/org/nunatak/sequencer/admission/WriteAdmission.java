package org.nunatak.sequencer.admission;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;

/** Decides which commits, references to staged terms and loads enter the log. */
public final class WriteAdmission {
  private static final Duration PAUSE_LIMIT = Duration.ofSeconds(10);

  /** Holds back the commits that would invalidate a large update again. */
  private record Pause(ChangeScope scope, CompletableFuture<Void> end) {}

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final ConflictWindow conflicts = new ConflictWindow();
  private final Map<TransactionId, Pause> pausesById = new LinkedHashMap<>();
  private final WriteGuard guard;
  private final TermAdmission terms;

  public WriteAdmission(LeaderContext context, AcknowledgementTracker acknowledgements) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    conflicts.addUnknownChanges(context.appender().getLastPosition());
    guard = new WriteGuard(context, acknowledgements);
    terms = new TermAdmission(context.loop(), context.appender(), guard);
  }

  public TermAdmission getTerms() {
    return terms;
  }

  public CompletableFuture<Submission.Result> findOutcome(LeaderMethods.OutcomeQuery query) {
    return findOutcomeOrElse(
        query.id(),
        query.binding(),
        () -> CompletableFuture.completedFuture(new Submission.Absent()));
  }

  public CompletableFuture<Submission.Result> submit(Submission submission) {
    return findOutcomeOrElse(
        submission.record().id(), submission.binding(), () -> admit(submission));
  }

  public void close(StoreException failure) {
    terms.close(failure);
    pausesById.values().forEach(pause -> pause.end().completeExceptionally(failure));
    pausesById.clear();
  }

  private CompletableFuture<Submission.Result> findOutcomeOrElse(
      TransactionId id,
      @Nullable RequestBinding binding,
      Supplier<CompletableFuture<Submission.Result>> ifAbsent) {
    Long uncommittedPosition = context.appender().findUncommitted(id);
    if (uncommittedPosition != null) {
      return context
          .appender()
          .waitForCommit(uncommittedPosition)
          .thenCompose(_ -> findOutcomeOrElse(id, binding, ifAbsent));
    }
    long position = context.committedLog().getOutcomes().findPosition(id);
    LogPayload first =
        position == 0
            ? null
            : LogPayload.CODEC.decode(context.log().read(position, 0).getFirst().payload());
    if (first == null
        || !(first.getRecord() instanceof LogRecord.Outcome outcome && outcome.id().equals(id))) {
      return ifAbsent.get();
    }
    // Earlier releases logged no binding, so their outcomes answer any request with the key.
    RequestBinding firstBinding = first.getBinding();
    if (binding != null
        && firstBinding != null
        && binding.requestDigest() != firstBinding.requestDigest()) {
      throw new StoreException(
          StoreException.Code.KEY_REUSED,
          "the Idempotency-Key was used for a different request at timestamp %d; use a new key"
              .formatted(position));
    }
    return awaitOutcome(outcome, firstBinding, position);
  }

  private CompletableFuture<Submission.Result> admit(Submission submission) {
    LogRecord.Outcome record = submission.record();
    if (context
        .committedLog()
        .getOutcomes()
        .mayHaveLostOutcome(record.id(), submission.firstAttemptPosition())) {
      throw WriteGuard.createRefusal(
          "the submission is older than the retained transaction outcomes");
    }
    if (submission.condition() instanceof Submission.NewTerms newTerms) {
      return terms.admitNewTerms(
          newTerms,
          ids ->
              admit(
                  new Submission(
                      ((LogRecord.Commit) record).resolvePlaceholders(ids),
                      submission.binding(),
                      submission.user(),
                      submission.firstAttemptPosition(),
                      submission.validatedPosition(),
                      null)));
    }
    guard.checkWritable(record);
    if (record instanceof LogRecord.Commit commit) {
      for (Pause pause : pausesById.values()) {
        if (pause.scope().containsAny(commit.adds())
            || pause.scope().containsAny(commit.retractions())) {
          return pause.end().thenCompose(_ -> submit(submission));
        }
      }
    }
    if (!isValidated(submission)) {
      if (submission.condition() instanceof Submission.Fence fence) {
        startPause(record.id(), fence);
      }
      return context
          .appender()
          .waitForCommit(context.appender().getLastPosition())
          .thenApply(Submission.ValidationRequired::new);
    }
    if (submission.condition() instanceof Submission.StagedOn staged) {
      return terms.admitStagedTerms((LogRecord.InternStaged) record, staged);
    }
    RequestBinding binding = submission.binding();
    long position = context.appender().append(record, binding, submission.user());
    if (record instanceof LogRecord.Commit commit) {
      conflicts.addChanges(commit.adds(), position);
      conflicts.addChanges(commit.retractions(), position);
    } else if (record instanceof LogRecord.Publish) {
      conflicts.addUnknownChanges(position);
    }
    endPause(record.id(), pausesById.get(record.id()));
    return awaitOutcome(record, binding, position);
  }

  /** Returns whether nothing after the validated position affects the record's condition. */
  private boolean isValidated(Submission submission) {
    long position = submission.validatedPosition();
    return switch (submission.record()) {
      case LogRecord.Abort _ -> true;
      case LogRecord.Commit commit -> !conflicts.mayHaveChanged(commit.retractions(), position);
      // Replicas discard staged terms that are older than the watermark.
      case LogRecord.InternStaged _ ->
          position >= context.getState().getWatermark()
              && submission.condition() instanceof Submission.StagedOn staged
              && staged.spans().stream().allMatch(this::isStagedOnAllVoters);
      case LogRecord.Publish publish -> {
        checkPublishable(publish);
        yield !(submission.condition() instanceof Submission.Fence fence)
            || !conflicts.mayHaveChanged(fence.scope(), position);
      }
    };
  }

  private boolean isStagedOnAllVoters(LogRecord.StagedSpan staged) {
    return context.getState().getRangeMap().findRanges(staged.span()).stream()
        .allMatch(range -> staged.nodeIds().containsAll(range.voters()));
  }

  private void checkPublishable(LogRecord.Publish publish) {
    context.checkLoadOpen(publish.loadId());
    for (LogRecord.StagedSpan staged : publish.spans()) {
      for (Range range : context.getState().getRangeMap().findRanges(staged.span())) {
        if (!range.hasMajority(staged.nodeIds()::contains)) {
          throw WriteGuard.createRefusal(
              "load %d is not staged on a majority of the replicas of a %s range"
                  .formatted(publish.loadId(), range.span().keyspace()));
        }
      }
    }
  }

  private CompletableFuture<Submission.Result> awaitOutcome(
      LogRecord.Outcome record, @Nullable RequestBinding binding, long position) {
    return switch (record) {
      case LogRecord.Abort abort ->
          context
              .appender()
              .waitForCommit(position)
              .thenApply(_ -> new Submission.Aborted(abort.message()));
      case LogRecord.InternStaged _ ->
          context
              .appender()
              .waitForCommit(position)
              .thenApply(_ -> new Submission.Committed(position, binding));
      case LogRecord.Commit _, LogRecord.Publish _ ->
          acknowledgements.waitForDurability(
              new Submission.Committed(position, binding),
              TouchedRanges.find(record, context.getState().getRangeMap()));
    };
  }

  private void startPause(TransactionId id, Submission.Fence fence) {
    Pause previous = pausesById.get(id);
    Pause pause =
        new Pause(fence.scope(), previous == null ? new CompletableFuture<>() : previous.end());
    pausesById.put(id, pause);
    Duration duration = Duration.ofMillis(Math.min(fence.pauseMillis(), PAUSE_LIMIT.toMillis()));
    context.loop().schedule(duration, () -> endPause(id, pause));
  }

  private void endPause(TransactionId id, @Nullable Pause pause) {
    if (pause != null && pausesById.remove(id, pause)) {
      pause.end().complete(null);
    }
  }
}
