package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Refusal;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermNodes;

/**
 * One request's attempt at a small commit or at the publication of a load. It submits the record
 * until that commits or aborts, and validates it whenever the sequencer asks. Every submission with
 * a client key carries the position of the key's watch.
 */
public final class CommitAttempt {
  private static final int TERM_LENGTH_IN_MESSAGE = 500;
  private static final int REFUSAL_MESSAGE_LENGTH = 2000;
  private static final int STATEMENT_READ_BYTES = 64 << 10;

  /** Looks for a retracted statement that a commit in an interval of timestamps has written. */
  public interface Validator {
    /** Returns a colliding SPO key, or an empty list. */
    CompletableFuture<List<Key>> findCollisions(
        long afterTimestamp, long throughTimestamp, List<GraphReplacement> replacements);
  }

  /** Resolves the collisions of a load by computing it anew. */
  public interface Rebaser {
    /** Returns the load that is right at the committed {@code position}, if there is one. */
    CompletableFuture<Optional<RebasedLoad>> rebaseLoad(long position);
  }

  /** The next submission after a collision. */
  public record RebasedLoad(
      LogRecord.Publish record, Submission.LoadScope scope, @Nullable ShapeChecker shapeChecker) {}

  /**
   * A record and its condition.
   *
   * @param scope what a load changes; null for a commit, which lists its statements
   */
  public record Request(
      LogRecord.Outcome record,
      long baseSnapshot,
      Submission.@Nullable LoadScope scope,
      @Nullable ReadSet reads,
      Validator validator,
      @Nullable Rebaser rebaser) {
    public Request(
        LogRecord.Outcome record,
        long baseSnapshot,
        Submission.@Nullable LoadScope scope,
        @Nullable ReadSet reads,
        Validator validator) {
      this(record, baseSnapshot, scope, reads, validator, null);
    }

    /** Returns the patterns whose changes invalidate the record. */
    long[] listDependencies() {
      long[] retractions =
          scope != null ? scope.retractions() : ((LogRecord.Commit) record).retractions();
      return reads == null ? retractions : Longs.concat(reads.patterns(), retractions);
    }
  }

  /** The positions up to which the retractions and the reads are validated. */
  private record Progress(long retractionPosition, long readPosition, int validationCount) {
    static Progress createInitial(Request request) {
      return createInitial(request.baseSnapshot(), request.reads());
    }

    static Progress createInitial(long retractionPosition, @Nullable ReadSet reads) {
      return new Progress(retractionPosition, reads == null ? 0 : reads.snapshot(), 0);
    }

    Progress addValidation(Submission.ValidationRequired validation) {
      return new Progress(
          Math.max(retractionPosition, validation.position()),
          Math.max(readPosition, validation.position()),
          validationCount + 1);
    }
  }

  private enum Conflict {
    RETRACTION,
    READ
  }

  private final GatewayContext context;
  private final TermResolver resolver;
  private final StaleReadFinder staleReadFinder;
  private final TransactionId id;
  private final @Nullable RequestBinding binding;
  private final String user;
  private final KeyWatches.@Nullable Watch watch;
  private final SubmissionAttempts submissions;

  /**
   * Used unless the request has a {@link ConflictRetry}, whose reservation outlasts this attempt.
   */
  private final Reservation ownReservation;

  private @Nullable ShapeChecker shapeChecker;

  /** The latest result of {@link #shapeChecker}. */
  private volatile Submission.@Nullable ShapeCheck shapeCheck;

  /** The duration of the validation that gave {@link #shapeCheck}. */
  private volatile long shapeValidationNanos;

  /** Runs when the leader reports that a reservation holds the record back. Null after that. */
  private volatile @Nullable Runnable holdListener;

  /** The last revision of the roles that the leader has reported. This node may lag behind it. */
  private volatile long reportedRevision;

  /** Whether the log has an abort for {@link #id}, so that no submission can commit. */
  private volatile boolean isAborted;

  /** {@code watch} is present if {@code id} is a client key. */
  CommitAttempt(
      GatewayContext context,
      TermResolver resolver,
      StaleReadFinder staleReadFinder,
      TransactionId id,
      @Nullable RequestBinding binding,
      String user,
      KeyWatches.@Nullable Watch watch,
      Deadline deadline) {
    this.context = context;
    this.resolver = resolver;
    this.staleReadFinder = staleReadFinder;
    this.id = id;
    this.binding = binding;
    this.user = user;
    this.watch = watch;
    ownReservation = new Reservation(context);
    submissions =
        new SubmissionAttempts(
            deadline, binding == null ? null : requireNonNull(watch)::getAbsentPosition);
  }

  /** Must precede the first submission. */
  void setHoldListener(Runnable listener) {
    holdListener = listener;
  }

  /** Must precede the first submission of a record. */
  public void setShapeChecker(@Nullable ShapeChecker checker) {
    shapeChecker = checker;
    shapeCheck = checker == null ? null : checker.getInitialCheck();
  }

  /**
   * Replaces the placeholders of the initial shape check, in the same two steps as those of the
   * record.
   */
  void resolveShapeCheck(long[] knownIds, long[] foundIds) {
    if (shapeChecker != null) {
      shapeCheck =
          shapeChecker
              .getInitialCheck()
              .resolvePlaceholders(knownIds)
              .resolvePlaceholders(foundIds);
    }
  }

  /** Returns the commit timestamp. */
  public CompletableFuture<Long> commitRecord(Request request) {
    if (request.record() instanceof LogRecord.Publish publish) {
      ownReservation.setLoadId(publish.loadId());
    }
    return submitUntilFinal(request, Progress.createInitial(request), context.loop().getNanoTime())
        .whenComplete((_, _) -> ownReservation.releasePatterns());
  }

  /** See {@link Committer#refuseKey}. */
  CompletableFuture<Submission.Committed> logRefusal(StoreException failure) {
    String message =
        Ascii.truncate(String.valueOf(failure.getMessage()), REFUSAL_MESSAGE_LENGTH, "...");
    Refusal refusal = Refusal.findByCode(failure.getCode());
    return submitRecord(new LogRecord.Abort(id, message, false, refusal), 0, null, null)
        .thenApply(result -> {
          if (result instanceof Submission.Aborted aborted && aborted.message().equals(message)) {
            aborted.checkBinding(binding);
            throw failure;
          }
          return getCommit(result);
        });
  }

  /** Like {@link #commitRecord}, after the sequencer has asked for {@code validation}. */
  CompletableFuture<Long> validateAndCommit(
      Request request, Submission.ValidationRequired validation) {
    return validateRecord(request, Progress.createInitial(request), validation)
        .whenComplete((_, _) -> ownReservation.releasePatterns());
  }

  /** Returns the sequencer's next answer to {@code record}, which need not be final. */
  CompletableFuture<Submission.Result> submitRecord(
      LogRecord.Outcome record,
      long validatedPosition,
      Submission.@Nullable Condition condition,
      @Nullable ReadSet reads) {
    return submitValidatedRecord(
        record, condition, reads, Progress.createInitial(validatedPosition, reads));
  }

  /** Confirms the authorization for each submission, since a long step may have preceded it. */
  private CompletableFuture<Submission.Result> submitValidatedRecord(
      LogRecord.Outcome record,
      Submission.@Nullable Condition condition,
      @Nullable ReadSet reads,
      Progress progress) {
    Authorization authorization =
        record instanceof LogRecord.Abort
            ? Authorization.IRREVOCABLE
            : getDeadline().getAuthorization();
    long unconfirmedRevision =
        authorization.dependsOnRoles()
            ? Math.max(context.getState().getMetadata().accessRevision(), reportedRevision) + 1
            : Submission.ANY_REVISION;
    return authorization
        .confirmCurrent()
        .thenCompose(
            _ -> submitAuthorizedRecord(record, condition, reads, progress, unconfirmedRevision));
  }

  private CompletableFuture<Submission.Result> submitAuthorizedRecord(
      LogRecord.Outcome record,
      Submission.@Nullable Condition condition,
      @Nullable ReadSet reads,
      Progress progress,
      long unconfirmedRevision) {
    long reservationId = getReservation(reads).getId();
    Runnable listener = holdListener;
    return context
        .leader()
        .submit(
            new Submission(
                record,
                binding,
                user,
                0,
                progress.retractionPosition(),
                condition,
                reads == null
                    ? null
                    : new Submission.Reads(
                        reads.patterns(), progress.readPosition(), reads.getChainLink()),
                reservationId == Submission.NO_RESERVATION && listener != null
                    ? Submission.REPORT_HOLD
                    : reservationId,
                Submission.ANY_TERM,
                shapeCheck,
                unconfirmedRevision),
            submissions)
        .thenCompose(result -> {
          if (result instanceof Submission.Held) {
            holdListener = null;
            requireNonNull(listener).run();
          } else if (result instanceof Submission.ConfirmationRequired(long revision)) {
            reportedRevision = revision;
          } else {
            return CompletableFuture.completedFuture(result);
          }
          return submitValidatedRecord(record, condition, reads, progress);
        });
  }

  private Reservation getReservation(@Nullable ReadSet reads) {
    ConflictRetry retry = reads == null ? null : reads.retry();
    return retry == null ? ownReservation : retry.beginCommit(context);
  }

  /** See {@link SubmissionAttempts#interpretFailure}. */
  StoreException interpretFailure(StoreException failure) {
    return isAborted ? failure : submissions.interpretFailure(failure);
  }

  Deadline getDeadline() {
    return submissions.getDeadline();
  }

  /** Returns the commit of a final {@code result}, or throws why there is none. */
  public Submission.Committed getCommit(Submission.Result result) {
    Submission.Outcome outcome =
        result instanceof Submission.Unknown
            ? requireNonNull(watch).getKeptOutcome()
            : (Submission.Outcome) result;
    outcome.checkBinding(binding);
    return switch (outcome) {
      case Submission.Aborted aborted -> {
        isAborted = true;
        throw new StoreException(aborted.getCode(), aborted.message());
      }
      case Submission.Committed commit -> {
        context.leaderTracker().observeSnapshot(commit.timestamp());
        yield commit;
      }
    };
  }

  /** {@code startNanos} is when the last validation began, or else the submission. */
  private CompletableFuture<Long> submitUntilFinal(
      Request request, Progress progress, long startNanos) {
    return submitValidatedRecord(request.record(), request.scope(), request.reads(), progress)
        .thenCompose(result -> {
          if (!(result instanceof Submission.ValidationRequired validation)) {
            return CompletableFuture.completedFuture(getCommit(result).timestamp());
          }
          if (progress.validationCount() == 0) {
            return validateRecord(request, progress, validation);
          }
          // Other writes have overtaken a validation, and could overtake every further one.
          Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
          return getReservation(request.reads())
              .reservePatterns(
                  listDependencies(request), progress.retractionPosition(), elapsed, getDeadline())
              .thenCompose(reserved -> validateRecord(request, progress, reserved));
        });
  }

  private CompletableFuture<Long> validateRecord(
      Request request, Progress progress, Submission.ValidationRequired validation) {
    long startNanos = context.loop().getNanoTime();

    CompletableFuture<List<Key>> staleReads = findStaleReads(request.reads(), progress, validation);

    Function<Request, CompletableFuture<Long>> submitValidated =
        validRequest ->
            staleReads.thenCompose(differences ->
                differences.isEmpty()
                    ? validateShapes(
                        validation.position(),
                        () ->
                            submitUntilFinal(
                                validRequest, progress.addValidation(validation), startNanos))
                    : handleConflict(validRequest, differences.getFirst(), Conflict.READ));
    return request
        .validator()
        .findCollisions(
            progress.retractionPosition(), validation.position(), validation.replacements())
        .thenCompose(collisions ->
            collisions.isEmpty()
                ? submitValidated.apply(request)
                : rebaseRequest(request, collisions, validation.position())
                    .thenCompose(rebased ->
                        rebased
                            .map(submitValidated)
                            .orElseGet(() ->
                                handleConflict(
                                    request, collisions.getFirst(), Conflict.RETRACTION))));
  }

  /** The result keeps {@code collisions}, so that each of its validations rebases it again. */
  private CompletableFuture<Optional<Request>> rebaseRequest(
      Request request, List<Key> collisions, long position) {
    Rebaser rebaser = request.rebaser();
    return rebaser == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : rebaser
            .rebaseLoad(position)
            .thenApply(result ->
                result.map(rebased -> {
                  setShapeChecker(rebased.shapeChecker());
                  return new Request(
                      rebased.record(),
                      request.baseSnapshot(),
                      rebased.scope(),
                      request.reads(),
                      (_, _, _) -> CompletableFuture.completedFuture(collisions),
                      rebaser);
                }));
  }

  /** Omits the patterns of a shape validation that would outlast the hold of their commits. */
  private long[] listDependencies(Request request) {
    Submission.ShapeCheck check = shapeCheck;
    return check == null
            || shapeValidationNanos >= LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT.toNanos()
        ? request.listDependencies()
        : Longs.concat(request.listDependencies(), check.patterns());
  }

  /**
   * Runs after the other validations, because the changes of a stale update may well be invalid.
   */
  private CompletableFuture<Long> validateShapes(
      long position, Supplier<CompletableFuture<Long>> nextSubmission) {
    if (shapeChecker == null) {
      return nextSubmission.get();
    }
    long startNanos = context.loop().getNanoTime();
    return shapeChecker
        .validateChanges(position)
        .handle((check, error) -> {
          shapeValidationNanos = context.loop().getNanoTime() - startNanos;
          if (error != null) {
            return handleShapeFailure(StoreException.from(error));
          }
          shapeCheck = check;
          return nextSubmission.get();
        })
        .thenCompose(outcome -> outcome);
  }

  /**
   * Logs a violation as the outcome of a client key, so that no delayed attempt commits after it.
   */
  private CompletableFuture<Long> handleShapeFailure(StoreException failure) {
    if (failure.getCode() != StoreException.Code.SHAPE_VIOLATION || !id.isClientKey()) {
      throw failure;
    }
    return submitRecord(
            new LogRecord.Abort(id, requireNonNull(failure.getMessage()), true), 0, null, null)
        .thenApply(result -> getCommit(result).timestamp());
  }

  private CompletableFuture<List<Key>> findStaleReads(
      @Nullable ReadSet reads, Progress progress, Submission.ValidationRequired validation) {
    return reads == null
        ? CompletableFuture.completedFuture(List.of())
        : staleReadFinder.findDifferences(
            reads, progress.readPosition(), validation.position(), getDeadline());
  }

  private CompletableFuture<Long> handleConflict(Request request, Key statement, Conflict cause) {
    ReadSet reads = request.reads();
    ConflictRetry retry = reads == null ? null : reads.retry();
    if (retry == null || !retry.requestRetry()) {
      return abortRequest(request, statement, cause == Conflict.RETRACTION);
    }
    retry.prepareRetry(statement, listDependencies(request));
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Code.CONFLICT, "the update must be evaluated again"));
  }

  private CompletableFuture<Long> abortRequest(
      Request request, Key statement, boolean isRetracted) {
    // A client that reads again must see the conflicting commit.
    return new Reservation(context)
        .endReservation(getDeadline().getRemaining())
        .thenCompose(_ -> describeStatement(statement, isRetracted))
        .thenCompose(description -> {
          String message =
              "%s was changed after snapshot %d"
                  .formatted(
                      description,
                      context
                          .getState()
                          .getMetadata()
                          .getTimeline()
                          .toTimestamp(request.baseSnapshot()));
          if (!id.isClientKey()) {
            throw new StoreException(StoreException.Code.CONFLICT, message);
          }
          return submitRecord(new LogRecord.Abort(id, message), 0, null, null);
        })
        .thenApply(result -> getCommit(result).timestamp());
  }

  /** Which of the changed statements a validation finds depends on the order of their term IDs. */
  private CompletableFuture<String> describeStatement(Key statement, boolean isRetracted) {
    if (!getDeadline().getAuthorization().allowsStorageOrder()) {
      return CompletableFuture.completedFuture(
          isRetracted
              ? "a retracted statement"
              : "a statement that matches a pattern that the update read");
    }
    int termCount = statement.fourth() == IndexOrder.DEFAULT_GRAPH ? 3 : 4;
    return resolver
        .getTerms(statement.toArray(), termCount, STATEMENT_READ_BYTES)
        .thenApply(terms -> formatStatement(terms, termCount))
        .thenApply(text ->
            isRetracted
                ? "the retracted statement " + text
                : "the statement " + text + ", which matches a pattern that the update read,");
  }

  /** {@code terms} may end early, before a long term. */
  private static String formatStatement(TermBatch terms, int termCount) {
    return IntStream.range(0, termCount)
        .mapToObj(
            index -> index < terms.getCount() ? TermNodes.formatNode(terms.getNode(index)) : "...")
        .map(term -> Ascii.truncate(term, TERM_LENGTH_IN_MESSAGE, "..."))
        .collect(Collectors.joining(" "));
  }
}
