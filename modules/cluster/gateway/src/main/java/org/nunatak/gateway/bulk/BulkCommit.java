package org.nunatak.gateway.bulk;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.Committer;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.StoreException;

/**
 * The state machine of one load, from its beginning to a known outcome. Every kind of bulk write
 * and the simulation drive this class. Thread-safe; all transitions run on the gateway's loop.
 *
 * <pre>
 * BEGINNING -> PREPARING -> STAGING -> PUBLISHING -> ENDED
 *     +------------+-----------+----------+-> ABORTING -> ENDED
 * </pre>
 *
 * <p>Several instances may drive one load, so an abort ends by asking whether it was published.
 */
public final class BulkCommit {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMillis(500);

  private enum Phase {
    BEGINNING,
    PREPARING,
    STAGING,
    PUBLISHING,
    ABORTING,
    ENDED
  }

  private final GatewayContext context;
  private final LoadRequests requests;
  private final Committer committer;
  private final CompletableFuture<Long> preparedLoadId = new CompletableFuture<>();
  private final CompletableFuture<Long> outcome = new CompletableFuture<>();
  private Phase phase = Phase.BEGINNING;
  private long loadId;
  private volatile @Nullable IdempotencyKey idempotencyKey;

  /** A position at which the load was open, and so precedes its publication. */
  private long openPosition;

  private boolean isResumed;
  private volatile @Nullable LoadPolicy policy;

  /** Present if this instance acts for the owner of a held load, whose segments are sealed. */
  private volatile @Nullable Function<BulkCommits.Publication, CompletableFuture<Long>>
      heldPublisher;

  private boolean isKeptAlive = true;
  private boolean isKeepAlivePending;
  private volatile boolean isReleased;

  BulkCommit(GatewayContext context, LoadRequests requests, Committer committer) {
    this.committer = committer;
    this.context = context;
    this.requests = requests;
  }

  void beginLoad(List<KeySample> samples, Duration outageTimeout) {
    Futures.onCompletion(
        context
            .retrier()
            .retryAsync(RetryPolicy.BULK.withOutageTimeout(outageTimeout), requests::beginLoad),
        context.loop(),
        newLoadId -> prepareRanges(newLoadId, samples),
        error -> startAbort(StoreException.from(error)));
  }

  void resumeLoad(long knownLoadId) {
    context
        .loop()
        .execute(() -> {
          isResumed = true;
          openLoad(knownLoadId);
          startStaging();
        });
  }

  void resumeHeldLoad(
      long heldLoadId, Function<BulkCommits.Publication, CompletableFuture<Long>> publisher) {
    heldPublisher = publisher;
    resumeLoad(heldLoadId);
  }

  /** Applies {@code newPolicy} to a later publication. Needs cluster version 6. */
  public void setPolicy(LoadPolicy newPolicy) {
    policy = newPolicy;
  }

  /** Returns the load's ID once segments can be staged. Fails as {@link #getOutcome} does. */
  public CompletableFuture<Long> getLoadId() {
    return preparedLoadId.copy();
  }

  /**
   * Returns the commit timestamp, or {@link LeaderMethods#LOAD_HELD}. After a failure other than
   * {@code TIMEOUT}, nothing commits.
   */
  public CompletableFuture<Long> getOutcome() {
    return outcome.copy();
  }

  /**
   * Like the other form, for a load that has read nothing, may add any statement, and is refused
   * while shapes are bound.
   */
  public CompletableFuture<Long> publishLoad(
      List<Receipt> receipts,
      @Nullable RetractionCheck check,
      @Nullable IdempotencyKey key,
      String user) {
    return publishLoad(
        new BulkCommits.Publication(
            receipts, PatternSet.createUniversalPattern(), check, null, key, user));
  }

  /** Commits the load, unless it is already ending. */
  public CompletableFuture<Long> publishLoad(BulkCommits.Publication publication) {
    return committer
        .runWithKeyWatch(
            publication.key(),
            () -> {
              context.loop().execute(() -> startPublication(publication));
              return outcome;
            })
        .copy();
  }

  /**
   * Makes {@code cause} the outcome, unless a publication, here or elsewhere, precedes the abort.
   */
  public CompletableFuture<Long> abortLoad(StoreException cause) {
    context.loop().execute(() -> startAbort(cause));
    return getOutcome();
  }

  /** The leader aborts a load that no instance keeps alive. Initially true. */
  public void setKeptAlive(boolean isEnabled) {
    context
        .loop()
        .execute(() -> {
          isKeptAlive = isEnabled;
          sendKeepAlive();
        });
  }

  /**
   * Leaves the load to other instances, or to the leader's timeout. This one starts no further
   * attempt, and aborts the load only if it has not yet returned its ID.
   */
  public void releaseLoad() {
    isReleased = true;
    context
        .loop()
        .execute(() -> {
          if (!preparedLoadId.isDone()) {
            startAbort(new StoreException(StoreException.Code.CANCELLED, "the load was released"));
          }
        });
  }

  /** Repeats {@code attempt} until it succeeds, fails for good, or this instance is released. */
  private <T> CompletableFuture<T> retryUnlessReleased(Supplier<CompletableFuture<T>> attempt) {
    return context
        .retrier()
        .retryAsync(
            RetryPolicy.BULK,
            () ->
                isReleased
                    ? CompletableFuture.failedFuture(
                        new StoreException(StoreException.Code.CANCELLED, "the load was released"))
                    : attempt
                        .get()
                        .exceptionally(error -> {
                          throw makeFinalIfOutcomeLost(StoreException.from(error));
                        }));
  }

  private void openLoad(long newLoadId) {
    loadId = newLoadId;
    openPosition = newLoadId;
    phase = Phase.PREPARING;
    sendKeepAlive();
  }

  private void prepareRanges(long newLoadId, List<KeySample> samples) {
    if (phase != Phase.BEGINNING) {
      requests.abortLoad(newLoadId);
      return;
    }
    openLoad(newLoadId);
    runStep(() -> requests.prepareRanges(newLoadId, samples), _ -> startStaging());
  }

  private void startStaging() {
    phase = Phase.STAGING;
    preparedLoadId.complete(loadId);
  }

  private void startPublication(BulkCommits.Publication publication) {
    checkState(preparedLoadId.isDone(), "load %s is published in the phase %s", loadId, phase);
    if (phase != Phase.STAGING) {
      return;
    }
    phase = Phase.PUBLISHING;
    IdempotencyKey key = publication.key();
    idempotencyKey = key;
    long publishedLoadId = loadId;
    var publisher = heldPublisher;
    runStep(
        () ->
            publisher != null
                ? publisher.apply(publication)
                : requests.publishLoad(publishedLoadId, publication, policy),
        timestamp -> {
          // The outcome may be that of an earlier load with the same key.
          if (key != null) {
            requests.abortLoad(publishedLoadId);
          }
          succeed(timestamp);
        });
  }

  /** Repeats {@code step}, and aborts if it fails. Its result is void once the phase has ended. */
  private <T> void runStep(Supplier<CompletableFuture<T>> step, Consumer<T> nextStep) {
    Phase stepPhase = phase;
    Futures.onCompletion(
        retryUnlessReleased(step),
        context.loop(),
        result -> {
          if (phase == stepPhase) {
            nextStep.accept(result);
          }
        },
        error -> startAbort(StoreException.from(error)));
  }

  private void sendKeepAlive() {
    boolean isOpen =
        phase == Phase.PREPARING || phase == Phase.STAGING || phase == Phase.PUBLISHING;
    if (!isOpen || !isKeptAlive || isReleased || isKeepAlivePending) {
      return;
    }
    isKeepAlivePending = true;
    long position = context.leaderTracker().getCommittedPosition();
    Futures.onCompletion(
        requests.keepLoadAlive(loadId),
        context.loop(),
        _ -> {
          openPosition = Math.max(openPosition, position);
          scheduleKeepAlive();
        },
        error -> {
          StoreException failure = StoreException.from(error);
          // The load is also closed while its publication waits for the replicas.
          if (failure.getCode() == StoreException.Code.CANCELLED && phase != Phase.PUBLISHING) {
            startAbort(failure);
          }
          scheduleKeepAlive();
        });
  }

  private void scheduleKeepAlive() {
    context
        .loop()
        .schedule(
            KEEP_ALIVE_INTERVAL,
            () -> {
              isKeepAlivePending = false;
              sendKeepAlive();
            });
  }

  private void startAbort(StoreException cause) {
    if (phase == Phase.ABORTING || phase == Phase.ENDED) {
      return;
    }
    // The first failure of a step may have been a timeout, but the outcome is about to be known.
    StoreException refusal =
        cause.isTransient()
            ? new StoreException(
                StoreException.Code.UNAVAILABLE, String.valueOf(cause.getMessage()))
            : cause;
    if (!preparedLoadId.isDone()) {
      if (loadId != 0) {
        requests.abortLoad(loadId);
      }
      fail(refusal);
      return;
    }
    phase = Phase.ABORTING;
    Futures.onCompletion(
        closeLoad(loadId, idempotencyKey, openPosition),
        context.loop(),
        this::succeed,
        error -> fail(interpretFailure(StoreException.from(error), refusal)));
  }

  /** Aborts the load unless it is published or held, and then returns that outcome. */
  private CompletableFuture<Long> closeLoad(
      long closedLoadId, @Nullable IdempotencyKey key, long earliestPosition) {
    // The log may have released the beginning of a resumed load, and the abort ends the evidence.
    CompletableFuture<Long> lookupStart =
        isResumed && earliestPosition == closedLoadId
            ? retryUnlessReleased(() -> fetchOpenPosition(closedLoadId))
            : CompletableFuture.completedFuture(earliestPosition);
    return lookupStart.thenCompose(position ->
        retryUnlessReleased(() ->
            (heldPublisher != null
                    ? requests.abortHeldLoad(closedLoadId)
                    : requests.abortLoad(closedLoadId))
                .thenCompose(closedPosition ->
                    closedPosition == LeaderMethods.LOAD_HELD
                        ? CompletableFuture.completedFuture(closedPosition)
                        : requests.findOutcome(closedLoadId, key, position, closedPosition))));
  }

  /** Returns the last committed position if the load is still open, and else its beginning. */
  private CompletableFuture<Long> fetchOpenPosition(long openLoadId) {
    long position = Math.max(openLoadId, context.leaderTracker().getCommittedPosition());
    return requests
        .keepLoadAlive(openLoadId)
        .thenApply(_ -> position)
        .exceptionally(error -> {
          StoreException failure = StoreException.from(error);
          if (failure.getCode() != StoreException.Code.CANCELLED) {
            throw failure;
          }
          return openLoadId;
        });
  }

  private StoreException interpretFailure(StoreException lookupFailure, StoreException refusal) {
    if (lookupFailure.isTransient() || isReleased || isKeyOutcomeLost()) {
      return new StoreException(
          StoreException.Code.TIMEOUT,
          "the outcome of load %d is unknown: %s".formatted(loadId, refusal.getMessage()));
    }
    return lookupFailure.getCode() == StoreException.Code.CANCELLED ? refusal : lookupFailure;
  }

  /** No repetition can find an outcome that the log has released. */
  private StoreException makeFinalIfOutcomeLost(StoreException failure) {
    return isKeyOutcomeLost()
        ? new StoreException(StoreException.Code.CANCELLED, String.valueOf(failure.getMessage()))
        : failure;
  }

  private boolean isKeyOutcomeLost() {
    IdempotencyKey key = idempotencyKey;
    return key != null && committer.isOutcomeLost(key);
  }

  private void succeed(long timestamp) {
    phase = Phase.ENDED;
    outcome.complete(timestamp);
  }

  private void fail(StoreException failure) {
    phase = Phase.ENDED;
    outcome.completeExceptionally(failure);
    preparedLoadId.completeExceptionally(failure);
  }
}
