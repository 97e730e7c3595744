package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Placeholders;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Clients that commit transactions, and the steps that loads share with them. */
final class Writers {
  private static final int MAX_RETRY_COUNT = 3;
  private static final int MAX_READ_DELAY_MILLIS = 15_000;

  private final RunContext context;
  private final Checkers checkers;
  private final TermGenerator vocabulary;
  private final Readers readers;
  private final RandomGenerator random;
  private boolean areKeysEnabled = true;

  Writers(RunContext context, Checkers checkers, TermGenerator vocabulary, Readers readers) {
    this.context = context;
    this.checkers = checkers;
    this.vocabulary = vocabulary;
    this.readers = readers;
    random = context.getRandom();
  }

  TermBatch findTerms(long[] ids) {
    return vocabulary.findTerms(ids);
  }

  /** Commits new and earlier quads, often with retractions, sometimes under an idempotency key. */
  CompletableFuture<Long> runTransaction(Session session, int retractionCount) {
    Duration timeout =
        random.nextInt(10) == 0 ? Choices.drawDuration(random, 200) : Readers.TIMEOUT;
    return createChange(session, 1 + random.nextInt(4), retractionCount)
        .thenCompose(
            change -> context.delay(Choices.drawDuration(random, 500)).thenApply(_ -> change))
        .thenCompose(change -> commitChange(session, change, timeout));
  }

  /** Commits new and earlier quads, without a retraction or a delay. */
  CompletableFuture<Long> runPlainTransaction(Session session) {
    return createChange(session, 4, 0)
        .thenCompose(change -> commitChange(session, change, Readers.TIMEOUT));
  }

  /** Commits an update that reads patterns. Each of its evaluations gives another change. */
  CompletableFuture<Long> runUpdate(Session session) {
    long keyNumber = random.nextLong();
    IdempotencyKey key =
        random.nextBoolean() ? new IdempotencyKey("update " + keyNumber, keyNumber) : null;
    Duration timeout =
        random.nextInt(4) == 0 ? Choices.drawDuration(random, 1000) : Readers.TIMEOUT;
    return runUpdate(
        session,
        key,
        timeout,
        retry ->
            createChange(
                    session,
                    random.nextBoolean()
                        ? requestBaseTimestamp(session, retry)
                        : readers.requestTimestamp(session),
                    1 + random.nextInt(4),
                    1)
                .thenCompose(change ->
                    context
                        .delay(Choices.drawDuration(random, 300))
                        .thenApply(_ -> addReads(change))));
  }

  /** Returns a base snapshot, which is speculative in the first evaluation. */
  CompletableFuture<Long> requestBaseTimestamp(Session session, ConflictRetry retry) {
    return session
        .call("base snapshot", gateway -> gateway.openBaseSnapshot(retry, Readers.TIMEOUT))
        .thenApply(snapshot -> {
          snapshot.close();
          return snapshot.getTimestamp();
        });
  }

  /** Commits the change of {@code evaluation}, which is called again after each conflict. */
  CompletableFuture<Long> runUpdate(
      Session session,
      @Nullable IdempotencyKey key,
      Duration timeout,
      Function<ConflictRetry, CompletableFuture<Change>> evaluation) {
    long seenTimestamp = checkers.monotonicSnapshots().getHighestTimestamp();
    AtomicLong lastBase = new AtomicLong();
    return session
        .call(
            "update",
            _ -> {
              Deadline deadline = new Deadline(timeout, session.getLoop()::getNanoTime);
              return ConflictRetry.runUpdate(
                  session.getNode().getGateway().getUpdateQueues(),
                  deadline,
                  session.getLoop(),
                  retry ->
                      evaluation
                          .apply(retry)
                          .thenCompose(change -> {
                            lastBase.set(change.baseSnapshot());
                            context.history().registerCommit(change);
                            context.recorder().countEvent("evaluation");
                            if (change.baseSnapshot() < seenTimestamp) {
                              context.recorder().countEvent("outdated evaluation");
                            }
                            Transaction transaction =
                                new Transaction(
                                    key,
                                    "updater",
                                    change.baseSnapshot(),
                                    Quads.flatten(change.adds()),
                                    Quads.flatten(change.retractions()),
                                    TermBatch.EMPTY,
                                    change.createReadSet(retry));
                            return submitChange(
                                session,
                                change,
                                false,
                                gateway -> gateway.commit(transaction, deadline));
                          })
                          .whenCompleteAsync((_, _) -> {}, session.getLoop()));
            })
        .whenComplete((_, error) -> {
          if (error != null
              && StoreException.from(error).getCode() == StoreException.Code.CONFLICT) {
            checkers.monotonicSnapshots().checkSnapshot(session, seenTimestamp, lastBase.get());
          }
        });
  }

  /** Returns {@code change} with reads of random patterns, which earlier quads match. */
  Change addReads(Change change) {
    List<Key> reads =
        vocabulary.pickKnownQuads(1 + random.nextInt(3)).stream()
            .map(quad ->
                PatternSet.projectPattern(
                    quad.toArray(), 0, random.nextInt(PatternSet.ALL_COLUMNS + 1)))
            .toList();
    return change.withReads(reads);
  }

  /** Sends a keyed commit to two nodes, of which one may read it only after the key has expired. */
  CompletableFuture<Void> runDuplicatedTransaction(Session session) {
    return createChange(session, 1, 0)
        .thenCompose(change -> {
          context.history().registerCommit(change);
          Session other = Objects.requireNonNullElse(context.cluster().pickSession(), session);
          return CompletableFuture.allOf(
              sendAttempt(session, change, Duration.ZERO),
              sendAttempt(other, change, Duration.ofMillis(random.nextInt(MAX_READ_DELAY_MILLIS))));
        });
  }

  private CompletableFuture<Long> sendAttempt(Session session, Change change, Duration readDelay) {
    ClientConnection connection = new ClientConnection(session);
    IdempotencyKey key = change.createKey();
    Transaction transaction = new Transaction(key, 0, Quads.flatten(change.adds()), new long[0]);
    return context
        .delay(readDelay)
        .thenCompose(_ ->
            connection.deliverRequest(key, gateway -> gateway.commit(transaction, Readers.TIMEOUT)))
        .whenComplete((timestamp, error) -> checkAnswer(change, timestamp, error, false));
  }

  CompletableFuture<Change> createChange(Session session, int newQuadCount, int retractionCount) {
    CompletableFuture<Long> base =
        retractionCount == 0
            ? CompletableFuture.completedFuture(0L)
            : readers.requestTimestamp(session);
    return createChange(session, base, newQuadCount, retractionCount);
  }

  private CompletableFuture<Change> createChange(
      Session session, CompletableFuture<Long> base, int newQuadCount, int retractionCount) {
    return base.thenCompose(baseSnapshot ->
        vocabulary
            .createQuads(session, newQuadCount)
            .thenApply(quads -> {
              Set<Key> adds = new LinkedHashSet<>(quads);
              adds.addAll(vocabulary.pickKnownQuads(random.nextInt(1 + newQuadCount)));
              List<Key> retractions =
                  vocabulary.pickKnownQuads(retractionCount).stream().distinct().toList();
              return new Change(baseSnapshot, List.copyOf(adds), retractions);
            }));
  }

  /** Submits {@code change} and checks the answer. An idempotent one is also retried elsewhere. */
  CompletableFuture<Long> submitChange(
      Session session,
      Change change,
      boolean isIdempotent,
      Function<Gateway, CompletableFuture<Long>> submission) {
    boolean retries = isIdempotent && context.scenario().retainsOutcomes() && random.nextBoolean();
    for (int count = retries ? 1 + random.nextInt(MAX_RETRY_COUNT) : 0; count > 0; count--) {
      context
          .delay(Choices.drawDuration(random, 4000))
          .thenRun(() -> retryChange(change, submission));
    }
    long startNanos = context.getNanoTime();
    return session
        .call("commit", submission)
        .whenComplete((timestamp, error) -> {
          if (error == null && !retries) {
            checkers.minorityRefusal().checkAcknowledged(session, startNanos, change);
          }
          checkAnswer(change, timestamp, error, !retries);
        });
  }

  /** Makes the later plain transactions and loads omit their idempotency keys. */
  void disableKeys() {
    areKeysEnabled = false;
  }

  /** Returns the idempotency key of {@code change} for about half of the calls. */
  @Nullable IdempotencyKey drawKey(Change change) {
    return random.nextBoolean() && areKeysEnabled ? change.createKey() : null;
  }

  /** Commits {@code draft} with further terms, and sometimes without its base snapshot. */
  CompletableFuture<Long> commitChange(Session session, Change draft, Duration timeout) {
    boolean isBaseExact = random.nextInt(3) > 0;
    Change change =
        new Change(
            isBaseExact
                ? draft.baseSnapshot()
                : checkers.monotonicSnapshots().getHighestTimestamp(),
            draft.adds(),
            draft.retractions(),
            isBaseExact,
            vocabulary.drawTerms(),
            false);
    long[] placeholders =
        IntStream.range(0, change.terms().getCount()).mapToLong(Placeholders::create).toArray();
    context.history().registerCommit(change);
    IdempotencyKey key = drawKey(change);
    Transaction transaction =
        new Transaction(
            key,
            "writer",
            isBaseExact ? change.baseSnapshot() : Transaction.CURRENT_SNAPSHOT,
            Quads.flatten(change.listAllAdds(placeholders)),
            Quads.flatten(change.retractions()),
            change.terms());
    return submitChange(
        session, change, key != null, gateway -> gateway.commit(transaction, timeout));
  }

  private void retryChange(Change change, Function<Gateway, CompletableFuture<Long>> submission) {
    Session session = context.cluster().pickSession();
    if (session != null) {
      session
          .call("retry", submission)
          .whenComplete((timestamp, error) -> {
            checkAnswer(change, timestamp, error, false);
            checkers.noInternalErrors().checkOutcome("retry", error);
          });
    }
  }

  /** A refusal speaks only for its own attempt, whereas an abort is final for all of them. */
  private void checkAnswer(
      Change change, Long timestamp, @Nullable Throwable error, boolean isOnlyAttempt) {
    if (error == null) {
      checkers.monotonicSnapshots().addTimestamp(timestamp);
      checkers.truthfulOutcomes().checkAcknowledged(change, timestamp);
      return;
    }
    StoreException failure = StoreException.from(error);
    if (failure.getCode() == StoreException.Code.CONFLICT) {
      checkers.retractionConflicts().checkAborted(change);
      checkers.truthfulOutcomes().checkNotApplied(change, failure);
    } else if (isOnlyAttempt && failure.getCode() != StoreException.Code.TIMEOUT) {
      checkers.truthfulOutcomes().checkNotApplied(change, failure);
    }
  }
}
