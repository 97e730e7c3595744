package org.nunatak.sequencer.admission;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.GraphReplacement;

/**
 * Decides whether appending a commit or a load keeps the log serializable: its retractions must
 * collide with nothing, and its reads must still hold (journal/serializable-updates.md). It never
 * aborts a record, but asks the sender to validate it on the replicas.
 *
 * <p>A submission is never accepted after a copy of it was refused for a real conflict. So a sender
 * that finds one may abort, or evaluate its update again, while copies are still in the network.
 */
final class CommitValidator {
  private static final int GRAPHS_PER_RECORD = 1 << 16;

  private final LeaderContext context;
  private final ReservationTable reservations;
  private final ConflictWindow changes = new ConflictWindow();

  /** Exists only while shapes are bound, so that other clusters do not pay for it. */
  private @Nullable EffectiveChangeWindow effectiveChanges;

  CommitValidator(LeaderContext context, ReservationTable reservations) {
    this.context = context;
    this.reservations = reservations;
    long startPosition = context.appender().getLastPosition();
    changes.addUnlistedChanges(PatternSet.createUniversalPattern(), startPosition);
  }

  /** Returns the request for a validation, or null if {@code submission} needs none. */
  @Nullable CompletableFuture<Submission.Result> checkSubmission(Submission submission) {
    return mayHaveStaleReads(submission)
            || needsShapeValidation(submission)
            || mayHaveChanged(
                submission, WriteSet.of(submission).retractions(), submission.validatedPosition())
        ? requireValidation(submission, submission.reads() != null)
        : null;
  }

  /**
   * Appends a submission that has just passed {@link #checkSubmission}, and returns its position.
   */
  long appendSubmission(Submission submission) {
    if (submission.condition() instanceof Submission.LoadScope scope) {
      for (List<Long> graphIds :
          Lists.partition(Longs.asList(scope.replacedGraphIds()), GRAPHS_PER_RECORD)) {
        context
            .appender()
            .append(new LogRecord.ReplaceGraphs(scope.baseSnapshot(), Longs.toArray(graphIds)));
      }
    }
    long position =
        context
            .appender()
            .append(
                submission.record(), submission.binding(), submission.user(), submission.message());

    WriteSet writes = WriteSet.of(submission);
    if (submission.record() instanceof LogRecord.Publish) {
      changes.addUnlistedChanges(Longs.concat(writes.adds(), writes.retractions()), position);
    } else {
      changes.addChanges(writes.adds(), position);
      changes.addChanges(writes.retractions(), position);
    }
    reservations.recordWrite(submission, position);
    recordEffectiveChanges(submission, writes, position);
    return position;
  }

  private void recordEffectiveChanges(Submission submission, WriteSet writes, long position) {
    if (context.getState().getMetadata().shapeBindings().isEmpty()) {
      effectiveChanges = null;
      return;
    }
    if (effectiveChanges == null) {
      effectiveChanges = new EffectiveChangeWindow(position - 1);
    }
    if (submission.record() instanceof LogRecord.Publish) {
      effectiveChanges.addLoad(writes, position);
    } else {
      effectiveChanges.addCommit(writes, position);
    }
  }

  private CompletableFuture<Submission.Result> requireValidation(
      Submission submission, boolean includesReads) {
    return waitForHead()
        .thenApply(position ->
            new Submission.ValidationRequired(
                position, listReplacements(submission), includesReads));
  }

  /**
   * Returns a committed position after everything appended so far. It is the head of the log, so
   * that the replicas see the watermark of the replacements.
   */
  CompletableFuture<Long> waitForHead() {
    return context
        .appender()
        .waitForLastCommit()
        .thenApply(_ -> context.committedLog().getHead().position());
  }

  /** A shape check must hold at the record's own position. */
  private boolean needsShapeValidation(Submission submission) {
    if (!(submission.record() instanceof LogRecord.Commit
        || submission.record() instanceof LogRecord.Publish)) {
      return false;
    }
    Submission.ShapeCheck check = submission.shapeCheck();
    ClusterMetadata metadata = context.getState().getMetadata();
    // The primary has validated the changes of a standby.
    if (check == null && !metadata.shapeBindings().isEmpty() && !metadata.getSite().isStandby()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "this kind of write cannot be validated against the bound shapes; unbind them first");
    }
    return check != null && !isCheckCurrent(check, submission.reservationId());
  }

  /** Returns whether the rules and the reads of {@code check} are certainly unchanged. */
  boolean isCheckCurrent(Submission.ShapeCheck check, long reservationId) {
    long[] patterns =
        reservations.removeUnchangedPatterns(reservationId, check.patterns(), check.position());
    return check.rulesPosition() == context.getState().getMetadata().shapePosition()
        && !(effectiveChanges == null
            ? changes.mayHaveChanged(patterns, check.position())
            : effectiveChanges.mayHaveChanged(patterns, check.position()));
  }

  private boolean mayHaveStaleReads(Submission submission) {
    Submission.Reads reads = submission.reads();
    return reads != null && mayHaveChanged(submission, reads.patterns(), reads.position());
  }

  private boolean mayHaveChanged(Submission submission, long[] patterns, long position) {
    return changes.mayHaveChanged(
        reservations.removeUnchangedPatterns(submission, patterns, position), position);
  }

  private List<GraphReplacement> listReplacements(Submission submission) {
    List<GraphReplacement> replacements =
        context.committedLog().getReplacements().listAfter(submission.validatedPosition());
    if (!(submission.record() instanceof LogRecord.Commit commit)) {
      return replacements;
    }
    long[] quads = commit.retractions();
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

  long estimateBytes() {
    return changes.estimateBytes()
        + (effectiveChanges == null ? 0 : effectiveChanges.estimateBytes());
  }
}
