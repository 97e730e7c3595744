package org.nunatak.sequencer.admission;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterMetadata;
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

/** Decides which commits, references to staged terms and loads enter the log. */
public final class WriteAdmission {

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final ReservationQueues queues;
  private final ReservationTable reservations;
  private final CommitValidator validator;
  private final WriteGuard guard;
  private final StagingQuorums stagingQuorums;
  private final TermAdmission terms;

  public WriteAdmission(LeaderContext context, AcknowledgementTracker acknowledgements) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    queues = new ReservationQueues(context);
    reservations = queues.getTable();
    validator = new CommitValidator(context, reservations);
    guard = new WriteGuard(context, acknowledgements);
    stagingQuorums = new StagingQuorums(context);
    terms =
        new TermAdmission(
            context.loop(),
            context.appender(),
            guard,
            stagingQuorums,
            context.scheduler(),
            context.termFilter());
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

  /** Returns whether no copy of {@code submission} can be in the log. */
  public boolean isNewSubmission(Submission submission) {
    TransactionId id = submission.record().id();
    return context.appender().findUncommitted(id) == null
        && context.committedLog().getOutcomes().findOutcome(id, submission.firstAttemptPosition())
            == OutcomeTable.ABSENT;
  }

  public CompletableFuture<Submission.Result> submit(Submission submission) {
    return submit(submission, false);
  }

  private CompletableFuture<Submission.Result> submit(Submission submission, boolean hasWaited) {
    CompletableFuture<Submission.Result> result =
        findOutcomeOrElse(
            submission.record().id(),
            submission.binding(),
            submission.firstAttemptPosition(),
            () -> admit(submission, hasWaited));
    if (submission.getChainLink() != null && submission.binding() != null) {
      result.thenAcceptAsync(
          answer -> {
            if (answer instanceof Submission.Outcome || answer instanceof Submission.Unknown) {
              reservations.skipSubmission(submission);
            }
          },
          context.loop());
    }
    return result;
  }

  /** See {@link LeaderMethods#RESERVE_PATTERNS}. */
  public CompletableFuture<Submission.ValidationRequired> reservePatterns(
      LeaderMethods.ReservationRequest request) {
    reservations.updateReservation(request, context.appender()::getLastPosition);
    if (request.patterns().length == 0) {
      queues.removeReservation(request.reservationId());
    }
    return validator
        .waitForHead()
        .thenCompose(position ->
            request.patterns().length == 0
                ? acknowledgements.waitForVisibility(position).thenApply(_ -> position)
                : CompletableFuture.completedFuture(position))
        .thenApply(position -> {
          // The sender's next evaluation must see the writes that precede the reservation.
          acknowledgements.advanceSnapshot(position);
          return new Submission.ValidationRequired(
              position,
              context.committedLog().getReplacements().listAfter(request.validatedPosition()),
              true);
        });
  }

  /** See {@link LeaderMethods#ACQUIRE_RESERVATION}. */
  public CompletableFuture<LeaderMethods.Acquisition> acquireReservation(
      LeaderMethods.AcquisitionRequest request) {
    return queues
        .acquireReservation(request)
        .thenCompose(token ->
            validator
                .waitForHead()
                .thenApply(position -> {
                  acknowledgements.advanceSnapshot(position);
                  return new LeaderMethods.Acquisition(position, token);
                }));
  }

  /** See {@link LeaderMethods#SET_SHAPE_BINDINGS}. */
  public boolean setShapeBindings(LeaderMethods.BindingChange change) {
    boolean isCurrent = validator.isCheckCurrent(change.check(), change.reservationId());
    if (isCurrent) {
      context.appender().append(new LogRecord.SetShapeBindings(change.bindings()));
      reservations.endReservation(change.reservationId());
    }
    return isCurrent;
  }

  public void close(StoreException failure) {
    terms.close(failure);
    queues.close(failure);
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

  private CompletableFuture<Submission.Result> admit(Submission submission, boolean hasWaited) {
    LogRecord.Outcome record = submission.record();
    if (record instanceof LogRecord.Commit || record instanceof LogRecord.Publish) {
      context.getState().getMetadata().getSite().checkCommit(submission.user());
    }
    if (submission.binding() != null
        && context.committedLog().getOutcomes().isFull(context.keyExpiry().getExpiredPosition())) {
      throw WriteGuard.createRefusal(
          "the cluster is at its limit of idempotency keys per key-lifetime");
    }
    if (submission.condition() instanceof Submission.NewTerms newTerms) {
      return terms.admitNewTerms(
          newTerms, ids -> admit(submission.resolvePlaceholders(ids), hasWaited));
    }
    guard.checkWritable(record);
    if (submission.condition() instanceof Submission.StagedOn staged) {
      // Replicas discard staged terms that are older than the watermark.
      return submission.validatedPosition() >= context.getState().getWatermark()
              && staged.spans().stream().allMatch(stagingQuorums::hasQuorum)
          ? terms.admitStagedTerms((LogRecord.InternStaged) record, staged)
          : abortReference(record.id());
    }
    if (record instanceof LogRecord.Publish publish) {
      checkPublishable(publish);
    }

    if (hasUnconfirmedRoles(submission)) {
      long revision = context.getState().getMetadata().accessRevision();
      return acknowledgements
          .waitForVisibility(context.appender().getLastPosition())
          .thenApply(_ -> new Submission.ConfirmationRequired(revision));
    }
    if (submission.reservationId() == Submission.REPORT_HOLD
        && !hasWaited
        && reservations.isHeld(submission)) {
      return CompletableFuture.completedFuture(new Submission.Held());
    }
    queues.checkChainToken(submission);
    CompletableFuture<Void> release = reservations.holdSubmission(submission, hasWaited);
    if (release != null) {
      return release.thenCompose(_ -> submit(submission, true));
    }
    CompletableFuture<Submission.Result> refusal = validator.checkSubmission(submission);
    if (refusal != null) {
      reservations.refuseSubmission(submission);
      return refusal;
    }

    long position = validator.appendSubmission(submission);
    CompletableFuture<Submission.Result> outcome =
        awaitOutcome(record, createResult(record, submission.binding(), position));
    reservations.finishSubmission(submission);
    return outcome;
  }

  /** A submission can be delayed, or wait for a reservation, long after its confirmation. */
  private boolean hasUnconfirmedRoles(Submission submission) {
    ClusterMetadata metadata = context.getState().getMetadata();
    return submission.unconfirmedRevision() != Submission.ANY_REVISION
        && metadata.getAccessRules().revision() >= submission.unconfirmedRevision();
  }

  /**
   * The sender of a refused reference discards its terms. A quorum can return, so the refusal must
   * be in the log, where each later copy of the reference finds it.
   */
  private CompletableFuture<Submission.Result> abortReference(TransactionId id) {
    LogRecord.Abort abort = new LogRecord.Abort(id, "the staged terms lack a quorum");
    return awaitOutcome(abort, createResult(abort, null, context.appender().append(abort)));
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
        ? new Submission.Aborted(
            position, binding, abort.message(), abort.isShapeViolation(), abort.refusal())
        : new Submission.Committed(position, binding);
  }

  private CompletableFuture<Submission.Result> awaitOutcome(
      LogRecord.Outcome record, Submission.Outcome result) {
    return switch (record) {
      case LogRecord.Abort _, LogRecord.InternStaged _ ->
          context.appender().waitForCommit(result.timestamp()).thenApply(_ -> result);
      case LogRecord.Commit _, LogRecord.Publish _ ->
          acknowledgements.waitForDurability(
              (Submission.Committed) result, () -> TouchedRanges.createCursor(record));
    };
  }

  /** Returns the heap of the windows of recent changes and terms. */
  public long estimateBytes() {
    return validator.estimateBytes() + terms.estimateBytes();
  }
}
