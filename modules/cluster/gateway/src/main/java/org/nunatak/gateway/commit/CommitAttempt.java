package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.riot.out.NodeFmtLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/**
 * One request's attempt at a small commit or at the publication of a load. It submits the record
 * until that commits or aborts, and validates it whenever the sequencer asks. Every submission with
 * a client key carries the position of the key's watch.
 */
public final class CommitAttempt {
  private static final int TERM_LENGTH_IN_MESSAGE = 500;
  private static final int STATEMENT_READ_BYTES = 64 << 10;

  /** Looks for a retracted statement that a commit in an interval of timestamps has written. */
  public interface Validator {
    /** Returns a colliding SPO key, or an empty list. */
    CompletableFuture<List<Key>> findCollisions(
        long afterTimestamp, long throughTimestamp, List<GraphReplacement> replacements);
  }

  /**
   * A record and its condition.
   *
   * @param scope what a load retracts; null for a commit that lists its retractions
   * @param replacedGraphIds see {@link Submission.Fence}
   */
  public record Request(
      LogRecord.Outcome record,
      long baseSnapshot,
      @Nullable ChangeScope scope,
      long[] replacedGraphIds,
      Validator validator) {}

  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

  private final GatewayContext context;
  private final TermResolver resolver;
  private final TransactionId id;
  private final @Nullable RequestBinding binding;
  private final String user;
  private final KeyWatches.@Nullable Watch watch;
  private final SubmissionAttempts submissions;

  /** {@code watch} is present if {@code id} is a client key. */
  CommitAttempt(
      GatewayContext context,
      TermResolver resolver,
      TransactionId id,
      @Nullable RequestBinding binding,
      String user,
      KeyWatches.@Nullable Watch watch,
      Deadline deadline) {
    this.context = context;
    this.resolver = resolver;
    this.id = id;
    this.binding = binding;
    this.user = user;
    this.watch = watch;
    submissions =
        new SubmissionAttempts(
            deadline, binding == null ? null : requireNonNull(watch)::getAbsentPosition);
  }

  /** Returns the commit timestamp. */
  public CompletableFuture<Long> commitRecord(Request request) {
    return submitUntilFinal(request, request.baseSnapshot(), FIRST_PAUSE);
  }

  /** Like {@link #commitRecord}, after the sequencer has asked for {@code validation}. */
  CompletableFuture<Long> validateAndCommit(
      Request request, Submission.ValidationRequired validation) {
    return validateRecord(
        request, request.baseSnapshot(), validation, context.loop().getNanoTime());
  }

  /** Returns the sequencer's next answer to {@code record}, which need not be final. */
  CompletableFuture<Submission.Result> submitRecord(
      LogRecord.Outcome record, long validatedPosition, Submission.@Nullable Condition condition) {
    return context
        .leader()
        .submit(record, binding, user, validatedPosition, condition, submissions);
  }

  /** See {@link SubmissionAttempts#interpretFailure}. */
  StoreException interpretFailure(StoreException failure) {
    return submissions.interpretFailure(failure);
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
      case Submission.Aborted aborted ->
          throw new StoreException(StoreException.Code.CONFLICT, aborted.message());
      case Submission.Committed commit -> {
        context.leaderTracker().observeSnapshot(commit.timestamp());
        yield commit;
      }
    };
  }

  private CompletableFuture<Long> submitUntilFinal(
      Request request, long validatedPosition, Duration pause) {
    long startNanos = context.loop().getNanoTime();
    ChangeScope scope = request.scope();
    Submission.Fence fence =
        scope == null
            ? null
            : new Submission.Fence(
                scope, pause.toMillis(), request.baseSnapshot(), request.replacedGraphIds());
    return submitRecord(request.record(), validatedPosition, fence)
        .thenCompose(result ->
            result instanceof Submission.ValidationRequired validation
                ? validateRecord(request, validatedPosition, validation, startNanos)
                : CompletableFuture.completedFuture(getCommit(result).timestamp()));
  }

  /** {@code startNanos} is when the submission began that {@code validation} answers. */
  private CompletableFuture<Long> validateRecord(
      Request request,
      long validatedPosition,
      Submission.ValidationRequired validation,
      long startNanos) {
    return request
        .validator()
        .findCollisions(validatedPosition, validation.position(), validation.replacements())
        .thenCompose(collisions -> {
          Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
          return collisions.isEmpty()
              ? submitUntilFinal(
                  request,
                  Math.max(validatedPosition, validation.position()),
                  FIRST_PAUSE.plus(elapsed.multipliedBy(2)))
              : abortRequest(request, collisions.getFirst());
        });
  }

  private CompletableFuture<Long> abortRequest(Request request, Key statement) {
    long[] ids = {statement.first(), statement.second(), statement.third(), statement.fourth()};
    int termCount = statement.fourth() == IndexOrder.DEFAULT_GRAPH ? 3 : 4;
    return resolver
        .getTerms(ids, termCount, STATEMENT_READ_BYTES)
        .thenCompose(terms -> {
          String message =
              "the retracted statement %s was changed after snapshot %d"
                  .formatted(
                      formatStatement(terms, termCount),
                      context
                          .getState()
                          .getMetadata()
                          .getTimeline()
                          .toTimestamp(request.baseSnapshot()));
          if (!id.isClientKey()) {
            throw new StoreException(StoreException.Code.CONFLICT, message);
          }
          return submitRecord(new LogRecord.Abort(id, message), 0, null);
        })
        .thenApply(result -> getCommit(result).timestamp());
  }

  /** {@code terms} may end early, before a long term. */
  private static String formatStatement(TermBatch terms, int termCount) {
    return IntStream.range(0, termCount)
        .mapToObj(
            index -> index < terms.getCount() ? NodeFmtLib.strNT(terms.getNode(index)) : "...")
        .map(term -> Ascii.truncate(term, TERM_LENGTH_IN_MESSAGE, "..."))
        .collect(Collectors.joining(" "));
  }
}
