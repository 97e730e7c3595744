package org.nunatak.gateway.commit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.dictionary.ClusterTermResolver;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.dictionary.NewTermFinder;
import org.nunatak.gateway.dictionary.PartialEncoding;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.dictionary.TermEncoder;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/**
 * Commits transactions that travel in the log. Most take one request to the leader, which carries
 * their new terms and needs no snapshot (journal/one-trip-commits.md).
 */
public final class TransactionService {

  private final GatewayContext context;
  private final SnapshotService snapshots;
  private final TermEncoder encoder;
  private final NewTermFinder newTermFinder;
  private final CollisionFinder collisionFinder;
  private final Committer committer;
  private final CommitWindow window;

  public TransactionService(
      GatewayContext context,
      RangeReader reader,
      SnapshotService snapshots,
      ClusterTermResolver resolver,
      Committer committer) {
    this.context = context;
    this.snapshots = snapshots;
    this.committer = committer;
    encoder = resolver.getEncoder();
    newTermFinder = encoder.getNewTermFinder();
    collisionFinder = new CollisionFinder(context, reader);
    window =
        new CommitWindow(context.loop()::getNanoTime, () -> context.getState().getNodes().size());
    expirePermits();
  }

  public CompletableFuture<Long> commit(
      Transaction transaction, @Nullable EarlyLookup earlyLookup, Deadline deadline) {
    int quadCount =
        (transaction.adds().length + transaction.retractions().length) / IndexOrder.COLUMN_COUNT;
    checkArgument(
        quadCount <= Transaction.QUAD_LIMIT,
        "the transaction has %s quads, more than %s",
        quadCount,
        Transaction.QUAD_LIMIT);
    long startNanos = context.loop().getNanoTime();
    ReadSet reads = transaction.reads();
    // Other commits wait for the owner of a reservation, so it must not queue behind them.
    CommitWindow.Permit permit =
        reads != null && reads.retry() != null && reads.retry().hasReservation()
            ? window.grantPermit()
            : window.requestPermit(deadline.getRemaining());
    // A later grant comes on the control thread, which must not read the lexicon.
    Executor executor =
        permit.grant.isDone() ? Runnable::run : context.environment().getIoExecutor();
    return committer
        .runWithKeyWatch(
            transaction.idempotencyKey(),
            () ->
                permit.grant.thenComposeAsync(
                    _ -> startCommit(transaction, earlyLookup, permit, startNanos, deadline),
                    executor))
        .whenComplete((_, failure) -> window.releasePermit(permit, failure == null));
  }

  private void expirePermits() {
    context.loop().schedule(CommitWindow.TARGET_DELAY, this::expirePermits);
    window.expirePermits(isRangeUnavailable());
  }

  private boolean isRangeUnavailable() {
    ClusterState state = context.getState();
    LeaderTracker tracker = context.leaderTracker();
    return state.getNodes().stream().anyMatch(node -> tracker.isSuspected(node.getNodeId()))
        && state.getRangeMap().getRanges().stream()
            .anyMatch(range -> !range.hasMajority(nodeId -> !tracker.isSuspected(nodeId)));
  }

  private CompletableFuture<Long> startCommit(
      Transaction transaction,
      @Nullable EarlyLookup earlyLookup,
      CommitWindow.Permit permit,
      long startNanos,
      Deadline deadline) {
    if (earlyLookup != null && earlyLookup.terms().equals(transaction.terms())) {
      return new RunningCommit(transaction, earlyLookup.encoding(), permit, startNanos, deadline)
          .submitAfterLookup(earlyLookup.result());
    }
    return encodeTerms(transaction.terms(), deadline)
        .thenCompose(encoding -> {
          RunningCommit commit =
              new RunningCommit(transaction, encoding, permit, startNanos, deadline);
          return commit.submitAfterLookup(
              newTermFinder.findCommitTerms(
                  encoding.unknownTerms(), commit.adds, commit.retractions));
        });
  }

  /** Waits only if the terms need a trip through the log of their own, such as a new template. */
  private CompletableFuture<PartialEncoding> encodeTerms(TermBatch terms, Deadline deadline) {
    CompletableFuture<PartialEncoding> encoding = encoder.encodeKnownTerms(terms);
    return encoding.isDone()
        ? encoding
        : waitForEncoding(encoding, deadline)
            .whenComplete((_, _) -> RequestDictionary.reserveUntilDone(encoding, terms, deadline));
  }

  private CompletableFuture<PartialEncoding> waitForEncoding(
      CompletableFuture<PartialEncoding> encoding, Deadline deadline) {
    return Futures.waitAtMost(context.loop(), encoding, Deadline.CHECK_INTERVAL)
        .thenCompose(_ -> {
          if (encoding.isDone()) {
            return encoding;
          }
          deadline.checkActive();
          return waitForEncoding(encoding, deadline);
        });
  }

  /** Resolves the new terms of one transaction for each submission. */
  private final class RunningCommit {
    private final TransactionId id;
    private final long baseSnapshot;

    /**
     * The terms for which {@link #adds}, {@link #retractions} and {@link #reads} hold placeholders.
     */
    private final TermBatch unknownTerms;

    private final long[] adds;
    private final long[] retractions;
    private final @Nullable ReadSet reads;
    private final long[] knownIds;
    private final long startNanos;
    private final CommitAttempt attempt;

    RunningCommit(
        Transaction transaction,
        PartialEncoding encoding,
        CommitWindow.Permit permit,
        long startNanos,
        Deadline deadline) {
      IdempotencyKey key = transaction.idempotencyKey();
      id = context.createTransactionId(key);
      baseSnapshot = transaction.baseSnapshot();
      unknownTerms = encoding.unknownTerms();
      adds = Placeholders.resolve(transaction.adds(), encoding.ids());
      retractions = Placeholders.resolve(transaction.retractions(), encoding.ids());
      reads = resolveReads(transaction.reads(), encoding.ids());
      this.startNanos = startNanos;
      knownIds = encoding.ids();
      attempt = committer.startAttempt(id, key, transaction.user(), deadline);
      attempt.setHoldListener(() -> window.releasePermit(permit, false));
      attempt.setShapeChecker(transaction.shapeChecker());
    }

    CompletableFuture<Long> submitAfterLookup(CompletableFuture<NewTermFinder.Result> firstLookup) {
      CommitTimer timer = context.environment().getCommitTimer();
      return limitToDeadline(firstLookup)
          .thenCompose(lookup -> {
            long submissionNanos = context.loop().getNanoTime();
            timer.recordPhase(CommitTimer.Phase.LOOKUP, submissionNanos - startNanos);
            return submitRecord(lookup)
                .exceptionally(failure -> {
                  throw attempt.interpretFailure(StoreException.from(failure));
                })
                .whenComplete((_, _) ->
                    timer.recordPhase(
                        CommitTimer.Phase.SUBMISSION,
                        context.loop().getNanoTime() - submissionNanos));
          });
    }

    private CompletableFuture<Long> repeatLookup(long position) {

      return lookUpTerms(position).thenCompose(this::submitRecord);
    }

    private CompletableFuture<Long> submitRecord(NewTermFinder.Result lookup) {
      attempt.resolveShapeCheck(knownIds, lookup.ids());
      // Retractions that are unchanged since any committed position are so since later ones too.
      long validatedPosition =
          baseSnapshot == Transaction.CURRENT_SNAPSHOT
              ? Math.max(
                  context.leaderTracker().getKnownSnapshot(),
                  context.replica().getAppliedPosition())
              : baseSnapshot;
      return attempt
          .submitRecord(
              createRecord(lookup.ids()),
              validatedPosition,
              lookup.newTerms(),
              resolveReads(reads, lookup.ids()))
          .thenCompose(result ->
              switch (result) {
                case Submission.TermsMayExist refusal -> {
                  newTermFinder.recordRefusal(lookup, refusal, adds, retractions);
                  yield repeatLookup(RangeReader.ANY_SNAPSHOT);
                }
                case Submission.LookupRequired(long position) -> repeatLookup(position);
                case Submission.ValidationRequired validation ->
                    lookUpTerms(validation.position())
                        .thenCompose(found -> {
                          checkState(
                              found.newTerms() == null,
                              "a term that was minted by position %s has no ID",
                              validation.position());
                          return validateRecord(found.ids(), validation);
                        });
                default -> CompletableFuture.completedFuture(attempt.getCommit(result).timestamp());
              });
    }

    /** Only an abort needs the current snapshot, which excludes all earlier acknowledgements. */
    private CompletableFuture<Long> validateRecord(
        long[] ids, Submission.ValidationRequired validation) {
      if (baseSnapshot != Transaction.CURRENT_SNAPSHOT) {
        return validateRecord(ids, baseSnapshot, validation);
      }
      return snapshots
          .openSnapshot(getRemainingTime())
          .thenCompose(snapshot ->
              validateRecord(ids, snapshot.getTimestamp(), validation)
                  .whenComplete((_, _) -> snapshot.close()));
    }

    private CompletableFuture<Long> validateRecord(
        long[] ids, long afterTimestamp, Submission.ValidationRequired validation) {
      LogRecord.Commit record = createRecord(ids);
      CommitAttempt.Validator validator =
          (after, through, replacements) ->
              collisionFinder.findCollisions(
                  record.retractions(), after, through, replacements, getRemainingTime());
      return attempt.validateAndCommit(
          new CommitAttempt.Request(
              record, afterTimestamp, null, resolveReads(reads, ids), validator),
          validation);
    }

    private CompletableFuture<NewTermFinder.Result> lookUpTerms(long position) {
      return limitToDeadline(
          context
              .waitForAppliedOrTimeout(position)
              .thenCompose(
                  _ -> newTermFinder.findNewTerms(unknownTerms, position, SearchStarts.NONE)));
    }

    /** A lookup has a timeout of its own, which may exceed that of the request. */
    private <T> CompletableFuture<T> limitToDeadline(CompletableFuture<T> lookup) {
      return Futures.waitAtMost(context.loop(), lookup, getRemainingTime())
          .thenCompose(_ -> {
            if (!lookup.isDone()) {
              attempt.getDeadline().checkActive();
            }
            return lookup;
          });
    }

    private static @Nullable ReadSet resolveReads(@Nullable ReadSet reads, long[] ids) {
      return reads == null ? null : reads.resolvePlaceholders(ids);
    }

    private LogRecord.Commit createRecord(long[] ids) {
      return new LogRecord.Commit(id, adds, retractions).resolvePlaceholders(ids);
    }

    private Duration getRemainingTime() {
      return attempt.getDeadline().getRemaining();
    }
  }
}
