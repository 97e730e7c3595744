package org.nunatak.gateway.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Evaluates an update again after each conflict, while its deadline allows. Only the last conflict
 * becomes the outcome of its idempotency key. After a conflict, the update waits in the {@link
 * UpdateQueues} for a reservation. Thread-safe.
 *
 * <p>The first evaluation may be speculative: its snapshot may lack acknowledged commits. So is one
 * in an {@link UpdateChain}. That is safe because the leader validates its reads, provided that no
 * failure of it is final.
 */
public final class ConflictRetry {
  /** The time that remains, after the last evaluation, to log its conflict. */
  private static final Duration ABORT_MARGIN = Duration.ofMillis(100);

  /** Larger updates, and those with placeholders, join a queue only after a conflict. */
  private static final int JOIN_CELL_LIMIT = 512;

  private final UpdateQueues queues;
  private final Deadline deadline;
  private int evaluationCount;

  /** Present from the first conflict after which a reservation is useful. */
  private UpdateQueues.@Nullable Request queueRequest;

  // The state of the current evaluation.
  private UpdateChain.@Nullable Member member;
  private @Nullable Reservation ownReservation;
  private Duration remainingAtStart = Duration.ZERO;
  private @Nullable Duration preparationTime;
  private boolean isRetryGranted;
  private boolean isSpeculative;
  private boolean isChainable;

  private ConflictRetry(UpdateQueues queues, Deadline deadline) {
    this.queues = queues;
    this.deadline = deadline;
  }

  /**
   * Calls {@code evaluation} on this thread, and after each conflict on {@code executor}. It must
   * read a new snapshot or {@link #getChainMember}, and pass its argument on in the {@link ReadSet}
   * of its commit.
   */
  public static <T> CompletableFuture<T> runUpdate(
      UpdateQueues queues,
      Deadline deadline,
      Executor executor,
      Function<ConflictRetry, CompletableFuture<T>> evaluation) {
    return new ConflictRetry(queues, deadline).evaluateUpdate(null, executor, evaluation);
  }

  private <T> CompletableFuture<T> evaluateUpdate(
      UpdateChain.@Nullable Member newMember,
      Executor executor,
      Function<ConflictRetry, CompletableFuture<T>> evaluation) {
    synchronized (this) {
      member = newMember;
      ownReservation = null;
      remainingAtStart = deadline.getRemaining();
      preparationTime = null;
      isRetryGranted = false;
      isSpeculative = false;
      isChainable = false;
      evaluationCount++;
    }
    CompletableFuture<T> attempt;
    try {
      // A member of a chain must end, whatever it throws.
      attempt =
          newMember == null
              ? evaluation.apply(this)
              : CompletableFuture.completedFuture(this).thenCompose(evaluation);
    } catch (StoreException failure) {
      attempt = CompletableFuture.failedFuture(failure);
    }
    return attempt
        .handle((value, failure) -> {
          var nextStart = endEvaluation(failure == null ? null : StoreException.from(failure));
          if (nextStart != null) {
            return nextStart.thenComposeAsync(
                nextMember -> evaluateUpdate(nextMember.orElse(null), executor, evaluation),
                executor);
          }
          return failure == null
              ? CompletableFuture.completedFuture(value)
              : CompletableFuture.<T>failedFuture(failure);
        })
        .thenCompose(result -> result);
  }

  /** Returns the start of the next evaluation, or null if this one is the last. */
  private @Nullable CompletableFuture<Optional<UpdateChain.Member>> endEvaluation(
      @Nullable StoreException failure) {
    UpdateChain.Member ended;
    Reservation reservation;
    UpdateQueues.Request request;
    boolean isRetryDue;
    boolean hasConflict;
    synchronized (this) {
      ended = member;
      reservation = ownReservation;
      isRetryDue = failure != null && prepareNextEvaluation(failure);
      hasConflict = isRetryDue && isRetryGranted;
      request = queueRequest;
    }
    if (reservation != null) {
      reservation.releasePatterns();
    }
    CompletableFuture<Optional<UpdateChain.Member>> nextStart = null;
    if (isRetryDue) {
      deadline.abandonCommit();
      nextStart =
          request == null
              ? CompletableFuture.completedFuture(Optional.empty())
              : queues.addUpdate(request, deadline).thenApply(Optional::of);
    }
    if (ended != null) {
      ended.endMember(
          failure == null
              ? UpdateChain.Result.COMMITTED
              : hasConflict && request != null
                  ? UpdateChain.Result.CONFLICTED
                  : UpdateChain.Result.FAILED);
    }
    return nextStart;
  }

  /** Returns whether {@code failure} leads to another evaluation. */
  private boolean prepareNextEvaluation(StoreException failure) {
    return switch (failure.getCode()) {
      case CONFLICT -> isRetryGranted || (member != null && member.hasPredecessor());
      // Outdated data may have caused these. After an unanswered submission, the code is TIMEOUT.
      case FORBIDDEN, LIMIT_EXCEEDED, SNAPSHOT_COLLECTED, INVALID_INPUT, INTERNAL -> {
        if (getChainMember() == null) {
          yield isSpeculative;
        }
        UpdateQueues.Request last = requireNonNull(queueRequest);
        queueRequest =
            new UpdateQueues.Request(
                last.key(),
                last.sequenceNumber(),
                last.dependencies(),
                last.expectedDuration(),
                false);
        yield true;
      }
      default -> false;
    };
  }

  /** Returns what the current evaluation must read, if it follows {@link #allowChaining}. */
  public synchronized UpdateChain.@Nullable Member getChainMember() {
    return member != null && member.isChained() ? member : null;
  }

  /** States that the next evaluation, if the current one has a conflict, may be part of a chain. */
  public synchronized void allowChaining() {
    isChainable = true;
  }

  synchronized Submission.@Nullable ChainLink getChainLink() {
    return member == null ? null : member.getLink();
  }

  /** Makes the current evaluation speculative, or returns false if it is not the first. */
  public synchronized boolean trySpeculate() {
    isSpeculative = evaluationCount == 1;
    return isSpeculative;
  }

  /** Ends the preparation of the current evaluation's record, and returns its reservation. */
  synchronized Reservation beginCommit(GatewayContext context) {
    if (preparationTime == null) {
      preparationTime = getElapsedTime();
    }
    if (member != null) {
      return member.getReservation();
    }
    if (ownReservation == null) {
      ownReservation = new Reservation(context);
    }
    return ownReservation;
  }

  /** Returns whether the conflict of the current evaluation leads to another one. */
  synchronized boolean requestRetry() {
    isRetryGranted =
        isSpeculative
            || (!deadline.isCancelled()
                && deadline
                        .getRemaining()
                        .compareTo(getElapsedTime().multipliedBy(2).plus(ABORT_MARGIN))
                    > 0);
    return isRetryGranted;
  }

  /**
   * Queues the next evaluation, if a reservation would hold back commits until it is submitted.
   *
   * @param statement a changed match of {@code dependencies}
   */
  synchronized void prepareRetry(Key statement, long[] dependencies) {
    UpdateQueues.Request last = queueRequest;
    boolean isReservationUseful =
        !isSpeculative
            && requireNonNull(preparationTime)
                    .compareTo(LeaderMethods.ReservationRequest.COMMIT_HOLD_LIMIT)
                < 0;
    queueRequest =
        isReservationUseful
            ? new UpdateQueues.Request(
                last == null ? computeQueueKey(statement, dependencies) : last.key(),
                last == null ? queues.createSequenceNumber() : last.sequenceNumber(),
                dependencies,
                getElapsedTime(),
                isChainable && (last == null || last.isChainable()))
            : null;
  }

  /**
   * Queues the update instead of {@code transaction}, which would only get a conflict, if updates
   * of a statement that it retracts are waiting on this node. It must then fail with {@code
   * CONFLICT}.
   */
  public synchronized boolean tryJoinQueue(Transaction transaction) {
    if (member != null || !isChainable || queues.isEmpty()) {
      return false;
    }
    long[] patterns = requireNonNull(transaction.reads()).patterns();
    long[] retractions = transaction.retractions();
    if (patterns.length + retractions.length > JOIN_CELL_LIMIT) {
      return false;
    }
    long[] dependencies = Longs.concat(patterns, retractions);
    if (Arrays.stream(dependencies).anyMatch(id -> id < 0)) {
      return false;
    }
    for (int offset = 0; offset < retractions.length; offset += IndexOrder.COLUMN_COUNT) {
      Key statement = Key.of(retractions, offset);
      if (queues.hasQueue(computeQueueKey(statement, dependencies))) {
        preparationTime = getElapsedTime();
        isSpeculative = false;
        isRetryGranted = true;
        prepareRetry(statement, dependencies);
        return true;
      }
    }
    return false;
  }

  /** Hashes the first pattern that covers {@code statement}. Updates of a property share a key. */
  private static long computeQueueKey(Key statement, long[] patterns) {
    long[] quad = statement.toArray();
    int mask = PatternSet.ALL_COLUMNS;
    for (int offset = 0; offset < patterns.length; offset += IndexOrder.COLUMN_COUNT) {
      int boundMask = PatternSet.getBoundMask(patterns, offset);
      if (PatternSet.projectPattern(quad, 0, boundMask).equals(Key.of(patterns, offset))) {
        mask = boundMask;
        break;
      }
    }
    if ((mask & PatternSet.SUBJECT) != 0) {
      mask &= PatternSet.SUBJECT | PatternSet.PREDICATE;
    }
    long hash = 0;
    for (long id : PatternSet.projectPattern(quad, 0, mask).toArray()) {
      hash = HashCommon.murmurHash3(hash + id);
    }
    return hash;
  }

  /** Returns whether the current evaluation runs under a reservation of its reads. */
  synchronized boolean hasReservation() {
    return member != null;
  }

  /** Returns the time since the current evaluation began. */
  private Duration getElapsedTime() {
    return remainingAtStart.minus(deadline.getRemaining());
  }
}
