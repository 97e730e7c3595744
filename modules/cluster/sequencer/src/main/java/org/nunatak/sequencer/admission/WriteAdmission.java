package org.nunatak.sequencer.admission;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
import org.nunatak.sequencer.committed.OutcomeTable;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.GraphReplacement;

/** Decides which commits, references to staged terms and loads enter the log. */
public final class WriteAdmission {
  private static final Duration PAUSE_LIMIT = Duration.ofSeconds(10);
  private static final int GRAPHS_PER_RECORD = 1 << 16;

  /** Holds back the commits and loads that would invalidate a large update again. */
  private record Pause(ChangeScope scope, long startNanos, List<Waiter> waiters) {}

  /** A submission that is repeated when {@code pauseEnd} completes. */
  private record Waiter(boolean canStartPause, CompletableFuture<Void> pauseEnd) {}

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
        null,
        query.firstAttemptPosition(),
        () ->
            CompletableFuture.completedFuture(
                new Submission.Absent(context.committedLog().getHead().position())));
  }

  public CompletableFuture<Submission.Result> submit(Submission submission) {
    return findOutcomeOrElse(
        submission.record().id(),
        submission.binding(),
        submission.firstAttemptPosition(),
        () -> admit(submission));
  }

  public void close(StoreException failure) {
    terms.close(failure);
    pausesById.values().stream()
        .flatMap(pause -> pause.waiters().stream())
        .forEach(waiter -> waiter.pauseEnd().completeExceptionally(failure));
    pausesById.clear();
  }

  private CompletableFuture<Submission.Result> findOutcomeOrElse(
      TransactionId id,
      @Nullable RequestBinding binding,
      long firstAttemptPosition,
      Supplier<CompletableFuture<Submission.Result>> ifAbsent) {
    Long uncommittedPosition = context.appender().findUncommitted(id);
    if (uncommittedPosition != null) {
      return context
          .appender()
          .waitForCommit(uncommittedPosition)
          .thenCompose(_ -> findOutcomeOrElse(id, binding, firstAttemptPosition, ifAbsent));
    }
    long position = context.committedLog().getOutcomes().findOutcome(id, firstAttemptPosition);
    LogPayload first =
        position == OutcomeTable.ABSENT || position == OutcomeTable.UNKNOWN
            ? null
            : LogPayload.CODEC.decode(context.log().read(position, 0).getFirst().payload());
    if (first != null
        && first.getRecord() instanceof LogRecord.Outcome outcome
        && outcome.id().equals(id)) {
      Submission.Outcome result = createResult(outcome, first.getBinding(), position);
      result.checkBinding(binding);
      return awaitOutcome(outcome, result);
    }
    if (position == OutcomeTable.ABSENT) {
      return ifAbsent.get();
    }
    if (id.isClientKey()) {
      return CompletableFuture.completedFuture(new Submission.Unknown());
    }
    // Only the sender knows whether an earlier attempt may have arrived.
    throw WriteGuard.createRefusal(
        "the submission is older than the retained transaction outcomes");
  }

  private CompletableFuture<Submission.Result> admit(Submission submission) {
    LogRecord.Outcome record = submission.record();
    if (submission.binding() != null
        && context.committedLog().getOutcomes().isFull(context.keyExpiry().getExpiredPosition())) {
      throw WriteGuard.createRefusal(
          "the cluster is at its limit of idempotency keys per key-lifetime");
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
    Pause pause = findBlockingPause(record);
    if (pause != null) {
      Waiter waiter =
          new Waiter(submission.condition() instanceof Submission.Fence, new CompletableFuture<>());
      pause.waiters().add(waiter);
      return waiter.pauseEnd().thenCompose(_ -> submit(submission));
    }
    if (!isValidated(submission)) {
      if (submission.condition() instanceof Submission.Fence fence) {
        startPause(record.id(), fence);
      }
      return context
          .appender()
          .waitForCommit(context.appender().getLastPosition())
          .thenApply(_ -> requireValidation(submission));
    }
    if (submission.condition() instanceof Submission.StagedOn staged) {
      return terms.admitStagedTerms((LogRecord.InternStaged) record, staged);
    }
    if (submission.condition() instanceof Submission.Fence fence) {
      for (List<Long> graphIds :
          Lists.partition(Longs.asList(fence.replacedGraphIds()), GRAPHS_PER_RECORD)) {
        context
            .appender()
            .append(new LogRecord.ReplaceGraphs(fence.baseSnapshot(), Longs.toArray(graphIds)));
      }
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
    return awaitOutcome(record, createResult(record, binding, position));
  }

  /** Names the head of the log, so that the replicas see the watermark of the replacements. */
  private Submission.Result requireValidation(Submission submission) {
    List<GraphReplacement> replacements =
        context.committedLog().getReplacements().listAfter(submission.validatedPosition());
    return new Submission.ValidationRequired(
        context.committedLog().getHead().position(),
        submission.record() instanceof LogRecord.Commit commit
            ? restrictToGraphs(replacements, commit.retractions())
            : replacements);
  }

  private static List<GraphReplacement> restrictToGraphs(
      List<GraphReplacement> replacements, long[] quads) {
    long[] graphIds =
        IntStream.rangeClosed(1, quads.length / IndexOrder.COLUMN_COUNT)
            .mapToLong(count -> quads[count * IndexOrder.COLUMN_COUNT - 1])
            .distinct()
            .sorted()
            .toArray();
    return replacements.stream()
        .map(replacement -> replacement.restrictTo(graphIds))
        .filter(replacement -> replacement.graphIds().length > 0)
        .toList();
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

  private static Submission.Outcome createResult(
      LogRecord.Outcome record, @Nullable RequestBinding binding, long position) {
    return record instanceof LogRecord.Abort abort
        ? new Submission.Aborted(position, binding, abort.message())
        : new Submission.Committed(position, binding);
  }

  private CompletableFuture<Submission.Result> awaitOutcome(
      LogRecord.Outcome record, Submission.Outcome result) {
    return switch (record) {
      case LogRecord.Abort _, LogRecord.InternStaged _ ->
          context.appender().waitForCommit(result.timestamp()).thenApply(_ -> result);
      case LogRecord.Commit _, LogRecord.Publish _ ->
          acknowledgements.waitForDurability(
              (Submission.Committed) result,
              TouchedRanges.find(record, context.getState().getRangeMap()));
    };
  }

  /** A load may change any statement. It waits only for pauses that are older than its own. */
  private @Nullable Pause findBlockingPause(LogRecord.Outcome record) {
    for (Map.Entry<TransactionId, Pause> entry : pausesById.entrySet()) {
      Pause pause = entry.getValue();
      if (record instanceof LogRecord.Publish publish) {
        boolean isOwnOrClosed =
            entry.getKey().equals(record.id()) || !context.getState().isLoadOpen(publish.loadId());
        return isOwnOrClosed ? null : pause;
      }
      if (record instanceof LogRecord.Commit commit
          && (pause.scope().containsAny(commit.adds())
              || pause.scope().containsAny(commit.retractions()))) {
        return pause;
      }
    }
    return null;
  }

  private void startPause(TransactionId id, Submission.Fence fence) {
    Pause previous = pausesById.get(id);
    long nowNanos = context.loop().getNanoTime();
    Pause pause =
        previous == null
            ? new Pause(fence.scope(), nowNanos, new ArrayList<>())
            : new Pause(fence.scope(), previous.startNanos(), previous.waiters());
    pausesById.put(id, pause);
    Duration duration =
        Comparators.min(
            Duration.ofMillis(fence.pauseMillis()),
            PAUSE_LIMIT.minusNanos(nowNanos - pause.startNanos()));
    context.loop().schedule(duration, () -> endPause(id, pause));
  }

  private void endPause(TransactionId id, @Nullable Pause pause) {
    if (pause != null && pausesById.remove(id, pause)) {
      // The next pause would hold back every waiter that follows the one which starts it.
      pause.waiters().stream()
          .sorted(Comparator.comparing(Waiter::canStartPause))
          .forEachOrdered(waiter -> waiter.pauseEnd().complete(null));
    }
  }
}
