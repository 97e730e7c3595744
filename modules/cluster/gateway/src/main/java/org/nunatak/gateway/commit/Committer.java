package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Refusal;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Starts commit attempts, and looks up the outcomes of idempotency keys. */
public final class Committer {
  private final GatewayContext context;
  private final CommitDriver.Services services;
  private final SnapshotService snapshots;
  private final KeyWatches keyWatches;
  private final StaleReadFinder staleReadFinder;

  public Committer(
      GatewayContext context,
      RangeReader reader,
      TermResolver resolver,
      SnapshotService snapshots) {
    this.context = context;
    this.snapshots = snapshots;

    keyWatches = new KeyWatches(context);
    staleReadFinder = new StaleReadFinder(context, reader, resolver);
    services =
        new CommitDriver.Services(
            snapshots, staleReadFinder, new ConflictDescriber(context, resolver));
  }

  /** Starts an attempt at the transaction {@code id}, whose client key is {@code key}, if any. */
  public CommitAttempt startAttempt(
      TransactionId id, @Nullable IdempotencyKey key, String user, Deadline deadline) {
    return new CommitAttempt(
        context,
        services,
        id,
        key == null ? null : key.binding(),
        user,
        id.isClientKey() ? keyWatches.getWatch(id) : null,
        deadline);
  }

  public CompletableFuture<Boolean> hasOutcome(String keyValue, Duration timeout) {
    return lookUpCurrentOutcome(TransactionId.ofIdempotencyKey(keyValue), timeout)
        .thenApply(result -> result instanceof Submission.Outcome);
  }

  public Cancellable watchKey(String keyValue, long expiredKeyPosition) {
    return keyWatches.openWatch(TransactionId.ofIdempotencyKey(keyValue), expiredKeyPosition);
  }

  /**
   * Keeps the watch of {@code key} open until {@code commit} ends, which may be after its request.
   */
  public <T> CompletableFuture<T> runWithKeyWatch(
      @Nullable IdempotencyKey key, Supplier<CompletableFuture<T>> commit) {
    if (key == null) {
      return commit.get();
    }
    Cancellable watch = keyWatches.openWatch(context.createTransactionId(key));
    return commit.get().whenComplete((_, _) -> watch.cancel());
  }

  /** Returns whether the leader has said that it no longer knows if the watched key was used. */
  public boolean isOutcomeLost(IdempotencyKey key) {
    return keyWatches.getWatch(context.createTransactionId(key)).isOutcomeLost();
  }

  public CompletableFuture<Optional<Submission.Committed>> findOutcome(
      IdempotencyKey key, Duration timeout) {
    TransactionId id = context.createTransactionId(key);
    CommitAttempt attempt =
        startAttempt(id, key, Attribution.NO_USER, context.startDeadline(timeout));
    return lookUpCurrentOutcome(id, timeout)
        .thenApply(result ->
            result instanceof Submission.Absent
                ? Optional.empty()
                : Optional.of(attempt.getCommit(result)));
  }

  /**
   * Makes {@code failure}, which has the code of a {@link Refusal}, the outcome of {@code key} and
   * fails with it. If the key has an outcome already, it answers like {@link #findOutcome}.
   */
  public CompletableFuture<Submission.Committed> refuseKey(
      IdempotencyKey key, StoreException failure, String user, Duration timeout) {
    return runWithKeyWatch(
        key,
        () ->
            startAttempt(
                    context.createTransactionId(key), key, user, context.startDeadline(timeout))
                .logRefusal(failure));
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

  /**
   * Returns whether {@code reads} have other matches at {@code timestamp} than at their snapshot.
   */
  public CompletableFuture<Boolean> hasStaleReads(
      ReadSet reads, long timestamp, Deadline deadline) {
    return staleReadFinder
        .findDifferences(reads, reads.snapshot(), timestamp, deadline)
        .thenApply(differences -> !differences.isEmpty());
  }
}
