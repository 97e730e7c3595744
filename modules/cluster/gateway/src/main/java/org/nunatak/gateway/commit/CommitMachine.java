package org.nunatak.gateway.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;

/**
 * Decides each step of one commit or publication on its gateway. It does no I/O: a {@link
 * CommitDriver} performs each {@link Action} and passes the resulting {@link Event} back.
 *
 * <pre>
 * prepare -> submit -> finish
 *              |  ^---------------------------------------------------.
 *              +-> look up terms, or release the permit --------------+
 *              '-> [look up terms] -> [open snapshot] -> [reserve]    |
 *                    -> retractions -> [rebase] -> reads -> shapes ---'
 *                            '-------------+--------'         |
 *                                  retry, or describe -> abort or fail
 * </pre>
 *
 * <p>Invariants: a submission never claims a position beyond the base or the last passed
 * validation. A failure is final for a client key only once its abort is in the log, since a
 * delayed submission with that key could otherwise commit after it. From the second validation on,
 * the commit holds a reservation, so other writes cannot overtake it forever.
 */
final class CommitMachine {
  /**
   * What does not change during the commit.
   *
   * @param baseSnapshot see {@link Transaction#baseSnapshot}
   * @param readSnapshot that of the {@link ReadSet}, or 0
   * @param hasPermit whether the commit occupies the {@link CommitWindow}
   */
  record Settings(boolean hasClientKey, long baseSnapshot, long readSnapshot, boolean hasPermit) {}

  /** The next step. Each names the event that follows it. */
  sealed interface Action {}

  /** Followed by {@link RecordPrepared}. */
  record PrepareRecord() implements Action {}

  /** Looks all terms up at the committed {@code position}. Followed by {@link RecordPrepared}. */
  record LookUpTerms(long position) implements Action {}

  /** Also looks up the terms that were left to the leader. Followed by {@link RecordPrepared}. */
  record CheckDeferredTerms(Submission.TermsMayExist refusal) implements Action {}

  /**
   * Followed by {@link Answered}.
   *
   * @param retractionPosition may be {@link Transaction#CURRENT_SNAPSHOT}
   * @param reportedRevision the last revision of the roles that the leader has reported
   */
  record Submit(
      long retractionPosition, long readPosition, boolean reportsHold, long reportedRevision)
      implements Action {}

  /** Followed by {@link PermitReleased}. */
  record ReleasePermit() implements Action {}

  /** Pins the current snapshot until the commit ends. Followed by {@link SnapshotOpened}. */
  record OpenSnapshot() implements Action {}

  /** Followed by {@link Reserved}. */
  record Reserve(long retractionPosition) implements Action {}

  /**
   * Starts to validate the reads, and validates the retractions if {@code includesRetractions}.
   * Followed by {@link RetractionsChecked}.
   */
  record Validate(
      long retractionPosition,
      long readPosition,
      Submission.ValidationRequired validation,
      boolean includesRetractions)
      implements Action {}

  /** Followed by {@link Rebased}. */
  record Rebase(long position) implements Action {}

  /** Followed by {@link ReadsChecked}. */
  record AwaitReads() implements Action {}

  /** Followed by {@link ShapesChecked}. */
  record ValidateShapes(long position) implements Action {}

  /** Asks for another evaluation of the update. Followed by {@link RetryDecided}. */
  record RequestRetry(Key statement) implements Action {}

  /** Makes the conflicting commit visible, and names it. Followed by {@link ConflictDescribed}. */
  record DescribeConflict(Key statement, boolean isRetracted, long baseSnapshot)
      implements Action {}

  /** Followed by {@link Answered}. */
  record SubmitAbort(String message, boolean isShapeViolation) implements Action {}

  /** Ends with the outcome of the transaction ID, which may be that of an earlier request. */
  record Finish(Submission.Result outcome) implements Action {}

  /** Ends without an outcome in the log. */
  record Fail(StoreException.Code code, String message) implements Action {}

  /** The result of an action. */
  sealed interface Event {}

  record RecordPrepared(boolean hasNewTerms) implements Event {}

  record Answered(Submission.Result result) implements Event {}

  record PermitReleased() implements Event {}

  record SnapshotOpened(long timestamp) implements Event {}

  record Reserved(Submission.ValidationRequired validation) implements Event {}

  record RetractionsChecked(@Nullable Key collision) implements Event {}

  record Rebased(boolean hasSucceeded) implements Event {}

  record ReadsChecked(@Nullable Key changedStatement) implements Event {}

  record ShapesChecked(@Nullable String violation) implements Event {}

  record RetryDecided(boolean isGranted) implements Event {}

  record ConflictDescribed(String message) implements Event {}

  private final boolean hasClientKey;
  private Action action = new PrepareRecord();
  private long baseSnapshot;
  private long retractionPosition;
  private long readPosition;
  private long reportedRevision;
  private boolean hasPermit;
  private boolean hasNewTerms;
  private boolean hasPassedValidation;
  private boolean isRetractionConflict;

  /** The validation that is in progress. */
  private Submission.@Nullable ValidationRequired validation;

  /** A collision that a rebase has resolved, which each later validation must resolve again. */
  private @Nullable Key collision;

  CommitMachine(Settings settings) {
    hasClientKey = settings.hasClientKey();
    baseSnapshot = settings.baseSnapshot();
    retractionPosition = baseSnapshot;
    readPosition = settings.readSnapshot();
    hasPermit = settings.hasPermit();
  }

  Action getAction() {
    return action;
  }

  /**
   * Returns the next action.
   *
   * @throws IllegalStateException if {@code event} does not follow the current action
   */
  Action handleEvent(Event event) {
    action =
        switch (event) {
          case RecordPrepared prepared
              when action instanceof PrepareRecord
                  || action instanceof LookUpTerms
                  || action instanceof CheckDeferredTerms ->
              handleRecord(prepared.hasNewTerms());
          case Answered(var result) when action instanceof Submit -> handleAnswer(result);
          case Answered(var result) when action instanceof SubmitAbort -> new Finish(result);
          case PermitReleased _ when action instanceof ReleasePermit -> createSubmission();
          case SnapshotOpened(long timestamp) when action instanceof OpenSnapshot -> {
            baseSnapshot = timestamp;
            retractionPosition = timestamp;
            yield continueValidation();
          }
          case Reserved reserved when action instanceof Reserve -> {
            validation = reserved.validation();
            yield createValidation();
          }
          case RetractionsChecked checked when action instanceof Validate ->
              handleCollision(checked.collision());
          case Rebased rebased when action instanceof Rebase ->
              rebased.hasSucceeded()
                  ? new AwaitReads()
                  : handleConflict(requireNonNull(collision), true);
          case ReadsChecked(Key statement) when action instanceof AwaitReads ->
              statement == null
                  ? new ValidateShapes(requireNonNull(validation).position())
                  : handleConflict(statement, false);
          case ShapesChecked(String violation)
              when action instanceof ValidateShapes(long position) ->
              violation == null ? passValidation(position) : abortCommit(violation, true);
          case RetryDecided decided when action instanceof RequestRetry(Key statement) ->
              decided.isGranted()
                  ? new Fail(StoreException.Code.CONFLICT, "the update must be evaluated again")
                  : new DescribeConflict(statement, isRetractionConflict, baseSnapshot);
          case ConflictDescribed(String message) when action instanceof DescribeConflict ->
              abortCommit(message, false);
          default ->
              throw new IllegalStateException(
                  "the event %s does not follow the action %s".formatted(event, action));
        };
    return action;
  }

  private Action handleRecord(boolean recordHasNewTerms) {
    hasNewTerms = recordHasNewTerms;
    if (validation == null) {
      return createSubmission();
    }
    checkState(
        !hasNewTerms, "a term that was minted by position %s has no ID", validation.position());
    return continueValidation();
  }

  private Action handleAnswer(Submission.Result result) {
    return switch (result) {
      case Submission.Outcome _, Submission.Unknown _ -> new Finish(result);
      case Submission.TermsMayExist refusal -> new CheckDeferredTerms(refusal);
      case Submission.LookupRequired(long position) -> new LookUpTerms(position);
      // The commit waits for a reservation and not in a queue, so it must not keep others waiting.
      case Submission.Held _ -> {
        hasPermit = false;
        yield new ReleasePermit();
      }
      case Submission.ConfirmationRequired(long revision) -> {
        reportedRevision = revision;
        yield createSubmission();
      }
      case Submission.ValidationRequired required -> {
        validation = required;
        yield continueValidation();
      }
      case Submission.Absent _ ->
          throw new IllegalStateException("a submission got the answer " + result);
    };
  }

  private Action createSubmission() {
    return new Submit(retractionPosition, readPosition, hasPermit, reportedRevision);
  }

  private Action continueValidation() {
    if (hasNewTerms) {
      // The leader has appended them, and the replicas know them only by their IDs.
      return new LookUpTerms(requireNonNull(validation).position());
    } else if (baseSnapshot == Transaction.CURRENT_SNAPSHOT) {
      // No commit that was acknowledged before this one began may abort it.
      return new OpenSnapshot();
    }
    return hasPassedValidation ? new Reserve(retractionPosition) : createValidation();
  }

  private Action createValidation() {
    return new Validate(
        retractionPosition, readPosition, requireNonNull(validation), collision == null);
  }

  private Action handleCollision(@Nullable Key found) {
    collision = found == null ? collision : found;
    return collision == null ? new AwaitReads() : new Rebase(requireNonNull(validation).position());
  }

  private Action passValidation(long position) {
    retractionPosition = Math.max(retractionPosition, position);
    readPosition = Math.max(readPosition, position);
    hasPassedValidation = true;
    validation = null;
    return createSubmission();
  }

  private Action handleConflict(Key statement, boolean isRetracted) {
    isRetractionConflict = isRetracted;
    return new RequestRetry(statement);
  }

  private Action abortCommit(String message, boolean isShapeViolation) {
    return hasClientKey
        ? new SubmitAbort(message, isShapeViolation)
        : new Fail(
            isShapeViolation ? StoreException.Code.SHAPE_VIOLATION : StoreException.Code.CONFLICT,
            message);
  }
}
