package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Refusal;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * One request's submissions of one transaction ID, and their outcome. Every submission with a
 * client key carries the position of the key's watch.
 */
public final class CommitAttempt {
  private static final int REFUSAL_MESSAGE_LENGTH = 2000;

  private final GatewayContext context;
  private final CommitDriver.Services services;
  private final TransactionId id;
  private final @Nullable RequestBinding binding;
  private final String user;
  private final KeyWatches.@Nullable Watch watch;
  private final SubmissionAttempts submissions;

  /** Whether the log has an abort for {@link #id}, so that no submission can commit. */
  private volatile boolean isAborted;

  /** {@code watch} is present if {@code id} is a client key. */
  CommitAttempt(
      GatewayContext context,
      CommitDriver.Services services,
      TransactionId id,
      @Nullable RequestBinding binding,
      String user,
      KeyWatches.@Nullable Watch watch,
      Deadline deadline) {
    this.context = context;
    this.services = services;
    this.id = id;
    this.binding = binding;
    this.user = user;
    this.watch = watch;
    submissions =
        new SubmissionAttempts(
            deadline, binding == null ? null : requireNonNull(watch)::getAbsentPosition);
  }

  /**
   * Submits the record of {@code source} until it commits or aborts, and returns its timestamp.
   *
   * @param permitRelease present if the commit has a permit of the {@link CommitWindow}
   */
  public CompletableFuture<Long> commitRecord(
      RecordSource source,
      long baseSnapshot,
      @Nullable ReadSet reads,
      @Nullable Runnable permitRelease) {
    CommitMachine.Settings settings =
        new CommitMachine.Settings(
            id.isClientKey(),
            baseSnapshot,
            reads == null ? 0 : reads.snapshot(),
            permitRelease != null);
    return new CommitDriver(context, services, this, source, settings, permitRelease).runCommit();
  }

  /** See {@link Committer#refuseKey}. */
  CompletableFuture<Submission.Committed> logRefusal(StoreException failure) {
    String message =
        Ascii.truncate(String.valueOf(failure.getMessage()), REFUSAL_MESSAGE_LENGTH, "...");
    return submitAbort(
            message, false, Refusal.findByCode(failure.getCode()), Submission.NO_RESERVATION)
        .thenApply(result -> {
          if (result instanceof Submission.Aborted aborted && aborted.message().equals(message)) {
            aborted.checkBinding(binding);
            throw failure;
          }
          return getCommit(result);
        });
  }

  /** An abort needs no authorization, and the answer to it is final. */
  CompletableFuture<Submission.Result> submitAbort(
      String message, boolean isShapeViolation, @Nullable Refusal refusal, long reservationId) {
    LogRecord.Abort abort = new LogRecord.Abort(id, message, isShapeViolation, refusal);
    return submitRecord(
        new RecordSource.Candidate(abort, null, null, null, null),
        0,
        null,
        reservationId,
        null,
        Submission.ANY_REVISION);
  }

  /** Returns the leader's next answer. See {@link Submission} for the parameters. */
  CompletableFuture<Submission.Result> submitRecord(
      RecordSource.Candidate candidate,
      long validatedPosition,
      Submission.@Nullable Reads reads,
      long reservationId,
      Submission.@Nullable ShapeCheck shapeCheck,
      long unconfirmedRevision) {
    return context
        .leader()
        .submit(
            new Submission(
                candidate.record(),
                binding,
                user,
                0,
                validatedPosition,
                candidate.condition(),
                reads,
                reservationId,
                Submission.ANY_TERM,
                shapeCheck,
                unconfirmedRevision,
                getDeadline().getCommitMessage()),
            submissions);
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
}
