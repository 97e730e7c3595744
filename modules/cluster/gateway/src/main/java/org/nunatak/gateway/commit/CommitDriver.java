package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;

/** Performs the actions of one {@link CommitMachine}, each after the previous one has completed. */
final class CommitDriver {
  /** What all commits of a gateway share. */
  record Services(
      SnapshotService snapshots, StaleReadFinder staleReadFinder, ConflictDescriber describer) {}

  private final GatewayContext context;
  private final Services services;
  private final CommitAttempt attempt;
  private final RecordSource source;
  private final @Nullable Runnable permitRelease;
  private final CommitMachine machine;

  /** Used unless the update has a {@link ConflictRetry}, whose reservation outlasts this commit. */
  private final Reservation ownReservation;

  private RecordSource.@Nullable Candidate candidate;
  private Submission.@Nullable ShapeCheck shapeCheck;
  private @Nullable Snapshot snapshot;
  private CompletableFuture<List<Key>> staleReads = CompletableFuture.completedFuture(List.of());
  private long validationStartNanos;

  /** The duration of the validation that gave {@link #shapeCheck}. */
  private long shapeValidationNanos;

  CommitDriver(
      GatewayContext context,
      Services services,
      CommitAttempt attempt,
      RecordSource source,
      CommitMachine.Settings settings,
      @Nullable Runnable permitRelease) {
    this.context = context;
    this.services = services;
    this.attempt = attempt;
    this.source = source;
    this.permitRelease = permitRelease;
    machine = new CommitMachine(settings);
    ownReservation = new Reservation(context);
  }

  /** Returns the commit timestamp. */
  CompletableFuture<Long> runCommit() {
    return performAction(machine.getAction())
        .whenComplete((_, _) -> {
          ownReservation.releasePatterns();
          if (snapshot != null) {
            snapshot.close();
          }
        });
  }

  private CompletableFuture<Long> performAction(CommitMachine.Action action) {
    CompletableFuture<CommitMachine.Event> event;
    switch (action) {
      case CommitMachine.Finish(Submission.Result outcome) -> {
        return CompletableFuture.completedFuture(attempt.getCommit(outcome).timestamp());
      }
      case CommitMachine.Fail(StoreException.Code code, String message) ->
          throw new StoreException(code, message);
      case CommitMachine.PrepareRecord _ ->
          event = source.prepareRecord().thenApply(this::setCandidate);
      case CommitMachine.LookUpTerms(long position) ->
          event = source.lookUpTerms(position).thenApply(this::setCandidate);
      case CommitMachine.CheckDeferredTerms(var refusal) ->
          event = source.checkDeferredTerms(refusal).thenApply(this::setCandidate);
      case CommitMachine.Submit submit ->
          event = submitCandidate(submit).thenApply(CommitMachine.Answered::new);
      case CommitMachine.ReleasePermit _ -> {
        requireNonNull(permitRelease).run();
        event = CompletableFuture.completedFuture(new CommitMachine.PermitReleased());
      }
      case CommitMachine.OpenSnapshot _ -> event = openSnapshot();
      case CommitMachine.Reserve(long position) -> event = reserveDependencies(position);
      case CommitMachine.Validate validate -> event = startValidation(validate);
      case CommitMachine.Rebase(long position) ->
          event = source.rebaseRecord(position).thenApply(this::setRebasedCandidate);
      case CommitMachine.AwaitReads _ ->
          event =
              staleReads.thenApply(
                  keys -> new CommitMachine.ReadsChecked(Iterables.getFirst(keys, null)));
      case CommitMachine.ValidateShapes(long position) -> event = validateShapes(position);
      case CommitMachine.RequestRetry(Key statement) ->
          event =
              CompletableFuture.completedFuture(
                  new CommitMachine.RetryDecided(requestRetry(statement)));
      case CommitMachine.DescribeConflict conflict -> event = describeConflict(conflict);
      case CommitMachine.SubmitAbort(String message, boolean isShapeViolation) ->
          event =
              attempt
                  .submitAbort(message, isShapeViolation, null, ownReservation.getId())
                  .thenApply(CommitMachine.Answered::new);
    }
    return event.thenCompose(result -> performAction(machine.handleEvent(result)));
  }

  private CommitMachine.Event setCandidate(RecordSource.Candidate next) {
    candidate = next;
    shapeCheck = next.shapeCheck();
    if (next.record() instanceof LogRecord.Publish publish) {
      ownReservation.setLoadId(publish.loadId());
    }
    return new CommitMachine.RecordPrepared(next.condition() instanceof Submission.NewTerms);
  }

  private CommitMachine.Event setRebasedCandidate(Optional<RecordSource.Candidate> rebased) {
    rebased.ifPresent(this::setCandidate);
    return new CommitMachine.Rebased(rebased.isPresent());
  }

  /** Confirms the authorization for each submission, since a long step may have preceded it. */
  private CompletableFuture<Submission.Result> submitCandidate(CommitMachine.Submit submit) {
    RecordSource.Candidate current = requireNonNull(candidate);
    ReadSet reads = current.reads();
    // Retractions that are unchanged since any committed position are so since later ones too.
    long validatedPosition =
        submit.retractionPosition() == Transaction.CURRENT_SNAPSHOT
            ? Math.max(
                context.leaderTracker().getKnownSnapshot(), context.replica().getAppliedPosition())
            : submit.retractionPosition();
    Authorization authorization = getDeadline().getAuthorization();
    long unconfirmedRevision =
        authorization.dependsOnRoles()
            ? Math.max(context.getState().getMetadata().accessRevision(), submit.reportedRevision())
                + 1
            : Submission.ANY_REVISION;
    return authorization
        .confirmCurrent()
        .thenCompose(_ -> {
          long reservationId = getReservation().getId();
          return attempt.submitRecord(
              current,
              validatedPosition,
              reads == null
                  ? null
                  : new Submission.Reads(
                      reads.patterns(), submit.readPosition(), reads.getChainLink()),
              reservationId == Submission.NO_RESERVATION && submit.reportsHold()
                  ? Submission.REPORT_HOLD
                  : reservationId,
              shapeCheck,
              unconfirmedRevision);
        });
  }

  private CompletableFuture<CommitMachine.Event> openSnapshot() {
    return services
        .snapshots()
        .openSnapshot(getDeadline().getRemaining())
        .thenApply(opened -> {
          snapshot = opened;
          return new CommitMachine.SnapshotOpened(opened.getTimestamp());
        });
  }

  private CompletableFuture<CommitMachine.Event> reserveDependencies(long validatedPosition) {
    Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - validationStartNanos);
    return getReservation()
        .reservePatterns(listDependencies(), validatedPosition, elapsed, getDeadline())
        .thenApply(CommitMachine.Reserved::new);
  }

  private CompletableFuture<CommitMachine.Event> startValidation(CommitMachine.Validate validate) {
    validationStartNanos = context.loop().getNanoTime();
    RecordSource.Candidate current = requireNonNull(candidate);
    long position = validate.validation().position();
    if (current.reads() != null) {
      staleReads =
          services
              .staleReadFinder()
              .findDifferences(current.reads(), validate.readPosition(), position, getDeadline());
    }
    CompletableFuture<List<Key>> collisions =
        validate.includesRetractions()
            ? source.findCollisions(
                current.record(),
                validate.retractionPosition(),
                position,
                validate.validation().replacements())
            : CompletableFuture.completedFuture(List.of());
    return collisions.thenApply(
        keys -> new CommitMachine.RetractionsChecked(Iterables.getFirst(keys, null)));
  }

  private CompletableFuture<CommitMachine.Event> validateShapes(long position) {
    ShapeChecker checker = requireNonNull(candidate).shapeChecker();
    if (checker == null) {
      return CompletableFuture.completedFuture(new CommitMachine.ShapesChecked(null));
    }
    long startNanos = context.loop().getNanoTime();
    return checker
        .validateChanges(position)
        .handle((check, error) -> {
          shapeValidationNanos = context.loop().getNanoTime() - startNanos;
          if (error == null) {
            shapeCheck = check;
            return new CommitMachine.ShapesChecked(null);
          }
          StoreException failure = StoreException.from(error);
          if (failure.getCode() != StoreException.Code.SHAPE_VIOLATION) {
            throw failure;
          }
          return new CommitMachine.ShapesChecked(requireNonNull(failure.getMessage()));
        });
  }

  private boolean requestRetry(Key statement) {
    ConflictRetry retry = getRetry();
    if (retry == null || !retry.requestRetry()) {
      return false;
    }
    retry.prepareRetry(statement, listDependencies());
    return true;
  }

  private CompletableFuture<CommitMachine.Event> describeConflict(
      CommitMachine.DescribeConflict conflict) {
    // A client that reads again must see the conflicting commit.
    return new Reservation(context)
        .endReservation(getDeadline().getRemaining())
        .thenCompose(
            _ -> services.describer().describeConflict(conflict, getDeadline().getAuthorization()))
        .thenApply(CommitMachine.ConflictDescribed::new);
  }

  /** Omits the patterns of a shape validation that would outlast the hold of their commits. */
  private long[] listDependencies() {
    long[] dependencies = requireNonNull(candidate).listDependencies();
    return shapeCheck == null
            || shapeValidationNanos >= LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT.toNanos()
        ? dependencies
        : Longs.concat(dependencies, shapeCheck.patterns());
  }

  private Reservation getReservation() {
    ConflictRetry retry = getRetry();
    return retry == null ? ownReservation : retry.beginCommit(context);
  }

  private @Nullable ConflictRetry getRetry() {
    ReadSet reads = requireNonNull(candidate).reads();
    return reads == null ? null : reads.retry();
  }

  private Deadline getDeadline() {
    return attempt.getDeadline();
  }
}
