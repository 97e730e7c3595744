package org.nunatak.gateway.commit;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.riot.out.NodeFmtLib;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Submits a record until it commits or aborts, validating it whenever the sequencer asks. */
public final class Committer {
  private static final int TERM_LENGTH_IN_MESSAGE = 500;

  /** Looks for a retracted statement with a version in an interval of timestamps. */
  public interface Validator {
    /** Returns a colliding SPO key, or an empty list. */
    CompletableFuture<List<Key>> findCollisions(long afterTimestamp, long throughTimestamp);
  }

  /**
   * A record and its condition.
   *
   * @param scope what a load retracts; null for a commit that lists its retractions
   */
  public record Request(
      LogRecord.Outcome record,
      @Nullable RequestBinding binding,
      String user,
      long baseSnapshot,
      @Nullable ChangeScope scope,
      Validator validator) {}

  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

  private final GatewayContext context;
  private final TermResolver resolver;

  public Committer(GatewayContext context, TermResolver resolver) {
    this.context = context;
    this.resolver = resolver;
  }

  /** Returns the commit timestamp. */
  public CompletableFuture<Long> commit(Request request, Duration timeout) {
    return submit(request, request.baseSnapshot(), FIRST_PAUSE, timeout);
  }

  /** Like {@link #commit}, after the sequencer has asked to validate up to {@code position}. */
  CompletableFuture<Long> validateAndCommit(Request request, long position, Duration timeout) {
    return validate(
        request, request.baseSnapshot(), position, context.loop().getNanoTime(), timeout);
  }

  public CompletableFuture<Optional<Submission.Committed>> findOutcome(
      IdempotencyKey key, Duration timeout) {
    return context
        .leader()
        .call(
            LeaderMethods.FIND_OUTCOME,
            new LeaderMethods.OutcomeQuery(context.createTransactionId(key), key.binding()),
            timeout)
        .thenApply(result ->
            result instanceof Submission.Absent
                ? Optional.empty()
                : Optional.of(getCommit(result)));
  }

  private CompletableFuture<Long> submit(
      Request request, long validatedPosition, Duration pause, Duration timeout) {
    long startNanos = context.loop().getNanoTime();
    ChangeScope scope = request.scope();
    Submission.Fence fence = scope == null ? null : new Submission.Fence(scope, pause.toMillis());
    return context
        .leader()
        .submit(
            request.record(), request.binding(), request.user(), validatedPosition, fence, timeout)
        .thenCompose(result ->
            result instanceof Submission.ValidationRequired(long position)
                ? validate(request, validatedPosition, position, startNanos, timeout)
                : CompletableFuture.completedFuture(getTimestamp(result)));
  }

  /** {@code timeout} counts from {@code startNanos}. */
  private CompletableFuture<Long> validate(
      Request request, long validatedPosition, long position, long startNanos, Duration timeout) {
    return request
        .validator()
        .findCollisions(validatedPosition, position)
        .thenCompose(collisions -> {
          Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
          return collisions.isEmpty()
              ? submit(
                  request,
                  Math.max(validatedPosition, position),
                  FIRST_PAUSE.plus(elapsed.multipliedBy(2)),
                  timeout.minus(elapsed))
              : abort(request, collisions.getFirst(), timeout.minus(elapsed));
        });
  }

  private CompletableFuture<Long> abort(Request request, Key statement, Duration timeout) {
    long[] ids = {statement.first(), statement.second(), statement.third(), statement.fourth()};
    TransactionId id = request.record().id();
    return resolver
        .getTerms(ids, statement.fourth() == IndexOrder.DEFAULT_GRAPH ? 3 : 4)
        .thenCompose(terms -> {
          String message =
              "the retracted statement %s was changed after snapshot %d"
                  .formatted(formatStatement(terms), request.baseSnapshot());
          return id.isClientKey()
              ? context
                  .leader()
                  .submit(
                      new LogRecord.Abort(id, message),
                      request.binding(),
                      request.user(),
                      0,
                      null,
                      timeout)
              : CompletableFuture.<Submission.Result>completedFuture(
                  new Submission.Aborted(message));
        })
        .thenApply(this::getTimestamp);
  }

  /** Returns the timestamp of a final {@code result}, or throws its abort. */
  public long getTimestamp(Submission.Result result) {
    return getCommit(result).timestamp();
  }

  private Submission.Committed getCommit(Submission.Result result) {
    if (result instanceof Submission.Aborted(String message)) {
      throw new StoreException(StoreException.Code.CONFLICT, message);
    }
    Submission.Committed commit = (Submission.Committed) result;
    context.leaderTracker().observeSnapshot(commit.timestamp());
    return commit;
  }

  private static String formatStatement(TermBatch terms) {
    return IntStream.range(0, terms.getCount())
        .mapToObj(index -> NodeFmtLib.strNT(terms.getNode(index)))
        .map(term -> Ascii.truncate(term, TERM_LENGTH_IN_MESSAGE, "..."))
        .collect(Collectors.joining(" "));
  }
}
