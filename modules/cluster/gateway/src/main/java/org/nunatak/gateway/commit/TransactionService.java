package org.nunatak.gateway.commit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.List;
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
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/**
 * Commits transactions that travel in the log. Most take one request to the leader, which carries
 * their new terms and needs no snapshot (journal/one-trip-commits.md).
 */
public final class TransactionService {

  private final GatewayContext context;

  private final TermEncoder encoder;
  private final NewTermFinder newTermFinder;
  private final CollisionFinder collisionFinder;
  private final Committer committer;
  private final CommitWindow window;

  public TransactionService(
      GatewayContext context,
      RangeReader reader,
      ClusterTermResolver resolver,
      Committer committer) {
    this.context = context;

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
    EarlyLookup lookup =
        earlyLookup != null && earlyLookup.terms().equals(transaction.terms()) ? earlyLookup : null;
    CompletableFuture<PartialEncoding> encoding =
        lookup != null
            ? CompletableFuture.completedFuture(lookup.encoding())
            : encodeTerms(transaction.terms(), deadline);
    return encoding.thenCompose(known -> {
      IdempotencyKey key = transaction.idempotencyKey();
      TransactionId id = context.createTransactionId(key);
      CommitAttempt attempt = committer.startAttempt(id, key, transaction.user(), deadline);
      TransactionSource source = new TransactionSource(id, transaction, known, lookup, deadline);
      return attempt
          .commitRecord(
              source,
              transaction.baseSnapshot(),
              transaction.reads(),
              () -> window.releasePermit(permit, false))
          .exceptionally(failure -> {
            throw attempt.interpretFailure(StoreException.from(failure));
          })
          .whenComplete((_, _) -> source.recordPhases(startNanos));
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

  /** Resolves the unknown terms of one transaction for each submission. */
  private final class TransactionSource implements RecordSource {
    private final PartialEncoding encoding;
    private final @Nullable EarlyLookup earlyLookup;
    private final @Nullable ShapeChecker shapeChecker;
    private final Deadline deadline;

    // These hold placeholders for the unknown terms of the encoding.
    private final LogRecord.Commit commit;
    private final @Nullable ReadSet reads;

    private NewTermFinder.@Nullable Result lastLookup;
    private long firstLookupNanos;

    TransactionSource(
        TransactionId id,
        Transaction transaction,
        PartialEncoding encoding,
        @Nullable EarlyLookup earlyLookup,
        Deadline deadline) {
      this.encoding = encoding;
      this.earlyLookup = earlyLookup;
      this.deadline = deadline;
      shapeChecker = transaction.shapeChecker();
      commit =
          new LogRecord.Commit(id, transaction.adds(), transaction.retractions())
              .resolvePlaceholders(encoding.ids());
      reads =
          transaction.reads() == null
              ? null
              : transaction.reads().resolvePlaceholders(encoding.ids());
    }

    @Override
    public CompletableFuture<Candidate> prepareRecord() {
      return createCandidate(
          earlyLookup != null
              ? earlyLookup.result()
              : newTermFinder.findCommitTerms(
                  encoding.unknownTerms(), commit.adds(), commit.retractions()));
    }

    @Override
    public CompletableFuture<Candidate> lookUpTerms(long position) {
      return createCandidate(
          context
              .waitForAppliedOrTimeout(position)
              .thenCompose(_ ->
                  newTermFinder.findNewTerms(
                      encoding.unknownTerms(), position, SearchStarts.NONE)));
    }

    @Override
    public CompletableFuture<Candidate> checkDeferredTerms(Submission.TermsMayExist refusal) {
      newTermFinder.recordRefusal(
          requireNonNull(lastLookup), refusal, commit.adds(), commit.retractions());
      return lookUpTerms(RangeReader.ANY_SNAPSHOT);
    }

    @Override
    public CompletableFuture<List<Key>> findCollisions(
        LogRecord.Outcome record,
        long afterTimestamp,
        long throughTimestamp,
        List<GraphReplacement> replacements) {
      return collisionFinder.findCollisions(
          ((LogRecord.Commit) record).retractions(),
          afterTimestamp,
          throughTimestamp,
          replacements,
          deadline.getRemaining());
    }

    void recordPhases(long startNanos) {
      if (lastLookup != null) {
        CommitTimer timer = context.environment().getCommitTimer();
        timer.recordPhase(CommitTimer.Phase.LOOKUP, firstLookupNanos - startNanos);
        timer.recordPhase(
            CommitTimer.Phase.SUBMISSION, context.loop().getNanoTime() - firstLookupNanos);
      }
    }

    /** A lookup has a timeout of its own, which may exceed that of the request. */
    private CompletableFuture<Candidate> createCandidate(
        CompletableFuture<NewTermFinder.Result> lookup) {
      return Futures.waitAtMost(context.loop(), lookup, deadline.getRemaining())
          .thenCompose(_ -> {
            if (!lookup.isDone()) {
              deadline.checkActive();
            }
            return lookup;
          })
          .thenApply(this::resolvePlaceholders);
    }

    private Candidate resolvePlaceholders(NewTermFinder.Result lookup) {
      if (lastLookup == null) {
        firstLookupNanos = context.loop().getNanoTime();
      }
      lastLookup = lookup;
      return new Candidate(
          commit.resolvePlaceholders(lookup.ids()),
          lookup.newTerms(),
          reads == null ? null : reads.resolvePlaceholders(lookup.ids()),
          shapeChecker,
          shapeChecker == null
              ? null
              : shapeChecker
                  .getInitialCheck()
                  .resolvePlaceholders(encoding.ids())
                  .resolvePlaceholders(lookup.ids()));
    }
  }
}
