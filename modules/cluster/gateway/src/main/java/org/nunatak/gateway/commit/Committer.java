package org.nunatak.gateway.commit;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.riot.out.NodeFmtLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/** Submits a record until it commits or aborts, validating it whenever the sequencer asks. */
public final class Committer {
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
      @Nullable RequestBinding binding,
      String user,
      long baseSnapshot,
      @Nullable ChangeScope scope,
      long[] replacedGraphIds,
      Validator validator) {}

  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

  private final GatewayContext context;
  private final TermResolver resolver;
  private final SnapshotService snapshots;
  private final KeyWatches keyWatches;

  public Committer(GatewayContext context, TermResolver resolver, SnapshotService snapshots) {
    this.context = context;
    this.snapshots = snapshots;
    this.resolver = resolver;
    keyWatches = new KeyWatches(context);
  }

  /** Returns the commit timestamp. */
  public CompletableFuture<Long> commit(Request request, Duration timeout) {
    SubmissionAttempts attempts =
        createAttempts(request.record().id(), request.binding(), context.startDeadline(timeout));
    return submit(request, request.baseSnapshot(), FIRST_PAUSE, attempts);
  }

  SubmissionAttempts createAttempts(
      TransactionId id, @Nullable RequestBinding binding, Deadline deadline) {
    return new SubmissionAttempts(
        deadline, binding == null ? null : keyWatches.getWatch(id)::getAbsentPosition);
  }

  /** Like {@link #commit}, after the sequencer has asked for {@code validation}. */
  CompletableFuture<Long> validateAndCommit(
      Request request, Submission.ValidationRequired validation, SubmissionAttempts attempts) {
    return validate(
        request, request.baseSnapshot(), validation, context.loop().getNanoTime(), attempts);
  }

  public CompletableFuture<Boolean> hasOutcome(String keyValue, Duration timeout) {
    return lookUpCurrentOutcome(TransactionId.ofIdempotencyKey(keyValue), timeout)
        .thenApply(result -> result instanceof Submission.Outcome);
  }

  /** Must be called every few seconds, since a long interval counts as a pause of the process. */
  public void detectPause() {
    keyWatches.detectPause();
  }

  /** Returns whether a recent long pause of this node may give unused keys an unknown outcome. */
  public boolean mayRefuseNewKeys() {
    return keyWatches.mayRefuseNewKeys();
  }

  public Cancellable watchKey(String keyValue) {
    return keyWatches.openWatch(TransactionId.ofIdempotencyKey(keyValue));
  }

  /**
   * Keeps the watch of {@code key} open until {@code commit} ends, which may be after its request.
   */
  public <T> CompletableFuture<T> runWithKeyWatch(
      @Nullable IdempotencyKey key, Supplier<CompletableFuture<T>> commit) {
    if (key == null) {
      return commit.get();
    }
    Cancellable watch = watchKey(key.value());
    return commit.get().whenComplete((_, _) -> watch.cancel());
  }

  /** Returns whether the leader has said that it no longer knows if the watched key was used. */
  public boolean isOutcomeLost(IdempotencyKey key) {
    return keyWatches.getWatch(context.createTransactionId(key)).isOutcomeLost();
  }

  public CompletableFuture<Optional<Submission.Committed>> findOutcome(
      IdempotencyKey key, Duration timeout) {
    TransactionId id = context.createTransactionId(key);
    return lookUpCurrentOutcome(id, timeout)
        .thenApply(result ->
            result instanceof Submission.Absent
                ? Optional.empty()
                : Optional.of(getCommit(id, key.binding(), result)));
  }

  /** A deposed leader answers from its own log, so an absence must extend to a new snapshot. */
  private CompletableFuture<Submission.Result> lookUpCurrentOutcome(
      TransactionId id, Duration timeout) {
    KeyWatches.Watch watch = keyWatches.getWatch(id);
    Deadline deadline = context.startDeadline(timeout);
    return watch
        .lookUpOutcome(timeout)
        .thenCompose(result ->
            result instanceof Submission.Absent
                ? snapshots
                    .requestTimestamp(snapshots.getTicket(), deadline.getRemaining())
                    .thenCompose(snapshot -> extendAbsence(watch, snapshot, deadline))
                : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<Submission.Result> extendAbsence(
      KeyWatches.Watch watch, long snapshot, Deadline deadline) {
    return context
        .retrier()
        .retryAsync(
            RetryPolicy.INTERACTIVE,
            deadline,
            () ->
                watch
                    .lookUpOutcome(deadline.getRemaining())
                    .thenApply(result -> requirePosition(result, snapshot)));
  }

  /** Returns {@code result}, unless it is an absence that ends before {@code committedPosition}. */
  public static Submission.Result requirePosition(
      Submission.Result result, long committedPosition) {
    if (result instanceof Submission.Absent(long position) && position < committedPosition) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "a deposed leader lacks log position " + committedPosition);
    }
    return result;
  }

  private CompletableFuture<Long> submit(
      Request request, long validatedPosition, Duration pause, SubmissionAttempts attempts) {
    long startNanos = context.loop().getNanoTime();
    ChangeScope scope = request.scope();
    Submission.Fence fence =
        scope == null
            ? null
            : new Submission.Fence(
                scope, pause.toMillis(), request.baseSnapshot(), request.replacedGraphIds());
    return context
        .leader()
        .submit(
            request.record(), request.binding(), request.user(), validatedPosition, fence, attempts)
        .thenCompose(result ->
            result instanceof Submission.ValidationRequired validation
                ? validate(request, validatedPosition, validation, startNanos, attempts)
                : CompletableFuture.completedFuture(
                    getTimestamp(request.record().id(), request.binding(), result)));
  }

  /** {@code startNanos} is when the submission began that {@code validation} answers. */
  private CompletableFuture<Long> validate(
      Request request,
      long validatedPosition,
      Submission.ValidationRequired validation,
      long startNanos,
      SubmissionAttempts attempts) {
    return request
        .validator()
        .findCollisions(validatedPosition, validation.position(), validation.replacements())
        .thenCompose(collisions -> {
          Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
          return collisions.isEmpty()
              ? submit(
                  request,
                  Math.max(validatedPosition, validation.position()),
                  FIRST_PAUSE.plus(elapsed.multipliedBy(2)),
                  attempts)
              : abort(request, collisions.getFirst(), attempts);
        });
  }

  private CompletableFuture<Long> abort(
      Request request, Key statement, SubmissionAttempts attempts) {
    long[] ids = {statement.first(), statement.second(), statement.third(), statement.fourth()};
    TransactionId id = request.record().id();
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
          return context
              .leader()
              .submit(
                  new LogRecord.Abort(id, message),
                  request.binding(),
                  request.user(),
                  0,
                  null,
                  attempts);
        })
        .thenApply(result -> getTimestamp(id, request.binding(), result));
  }

  /** Returns the timestamp of a final {@code result}, or throws why there is none. */
  public long getTimestamp(
      TransactionId id, @Nullable RequestBinding binding, Submission.Result result) {
    return getCommit(id, binding, result).timestamp();
  }

  private Submission.Committed getCommit(
      TransactionId id, @Nullable RequestBinding binding, Submission.Result result) {
    Submission.Outcome outcome =
        result instanceof Submission.Unknown
            ? keyWatches.getWatch(id).getKeptOutcome()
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

  /** {@code terms} may end early, before a long term. */
  private static String formatStatement(TermBatch terms, int termCount) {
    return IntStream.range(0, termCount)
        .mapToObj(
            index -> index < terms.getCount() ? NodeFmtLib.strNT(terms.getNode(index)) : "...")
        .map(term -> Ascii.truncate(term, TERM_LENGTH_IN_MESSAGE, "..."))
        .collect(Collectors.joining(" "));
  }
}
