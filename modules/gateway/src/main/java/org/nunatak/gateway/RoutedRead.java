package org.nunatak.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.StoreException;

/** One read of a list of spans, with its hedges and retries. */
final class RoutedRead<Q, R> {

  /** After this time a request is repeated elsewhere even if its node answers others. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(3);

  /** After this time a short request counts as failed, so that the read can start over. */
  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(10);

  /** How long a read is retried while some range has no usable replica. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  private final GatewayContext context;
  private final ReplicaChooser chooser;
  private final ReadEndpoint<Q, R> endpoint;
  private final long snapshot;
  private final Function<List<Span>, Q> createRequest;
  private final Duration timeout;
  private final long startNanos;

  RoutedRead(
      GatewayContext context,
      ReplicaChooser chooser,
      ReadEndpoint<Q, R> endpoint,
      long snapshot,
      Function<List<Span>, Q> createRequest,
      Duration timeout) {
    this.context = context;
    this.chooser = chooser;
    this.endpoint = endpoint;
    this.snapshot = snapshot;
    this.createRequest = createRequest;
    this.timeout = timeout;
    startNanos = context.loop().getNanoTime();
  }

  /** Reads {@code spans}, and starts over with a newer range map if all replicas of one fail. */
  CompletableFuture<List<RangeReader.Part<R>>> read(List<Span> spans) {
    return read(spans, null);
  }

  private CompletableFuture<List<RangeReader.Part<R>>> read(
      List<Span> spans, @Nullable Long firstFailureNanos) {
    return readSpans(spans, Set.of())
        .exceptionallyCompose(error -> {
          StoreException failure = StoreException.from(error);
          if (!isRetryable(failure)) {
            throw failure;
          }
          if (!getRemainingTime().isPositive()) {
            throw new StoreException(
                StoreException.Code.TIMEOUT, "the deadline passed: " + failure.getMessage());
          }
          long failingSinceNanos =
              firstFailureNanos == null ? context.loop().getNanoTime() : firstFailureNanos;
          if (getElapsedSince(failingSinceNanos).compareTo(UNAVAILABLE_TIMEOUT) > 0) {
            throw new StoreException(
                StoreException.Code.UNAVAILABLE, String.valueOf(failure.getMessage()));
          }
          return Futures.delay(context.loop(), RETRY_DELAY)
              .thenCompose(_ -> read(spans, failingSinceNanos));
        });
  }

  private CompletableFuture<List<RangeReader.Part<R>>> readSpans(
      List<Span> spans, Set<Long> excludedNodeIds) {
    List<CompletableFuture<List<RangeReader.Part<R>>>> results = new ArrayList<>();
    try {
      chooser
          .assignSpans(spans, snapshot, excludedNodeIds)
          .forEach(
              (peer, group) -> results.add(new GroupRead(peer, group, excludedNodeIds).start()));
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return results.size() == 1
        ? results.getFirst()
        : Futures.collect(results)
            .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private Duration getRemainingTime() {
    return timeout.minus(getElapsedSince(startNanos));
  }

  private Duration getElapsedSince(long nanoTime) {
    return Duration.ofNanos(context.loop().getNanoTime() - nanoTime);
  }

  /** Returns whether another attempt, possibly on another node, may succeed. */
  static boolean isRetryable(StoreException failure) {
    return switch (failure.getCode()) {
      case WRONG_NODE, UNAVAILABLE, TIMEOUT -> true;
      default -> false;
    };
  }

  /** A request to one node, raced against the other replicas if it is late or fails. */
  private final class GroupRead {
    private final Peer peer;
    private final List<Span> spans;
    private final Set<Long> excludedNodeIds;
    private final ReplicaChooser.NodeLoad load;
    private final long answerCountAtStart;
    private final long sendNanos = context.loop().getNanoTime();
    private final CompletableFuture<List<RangeReader.Part<R>>> result = new CompletableFuture<>();
    private final AtomicBoolean isBackupRunning = new AtomicBoolean();
    private volatile boolean hasRequestFailed;
    private volatile @Nullable Cancellable timer;

    GroupRead(Peer peer, List<Span> spans, Set<Long> excludedNodeIds) {
      this.peer = peer;
      this.spans = spans;
      this.excludedNodeIds = excludedNodeIds;
      load = chooser.getLoad(peer.nodeId());
      answerCountAtStart = load.answerCount.get();
    }

    CompletableFuture<List<RangeReader.Part<R>>> start() {
      CompletableFuture<R> response =
          endpoint.read(peer, snapshot, spans, createRequest.apply(spans), getRemainingTime());
      load.unansweredCount.incrementAndGet();
      if (peer.nodeId() != context.self().nodeId()) {
        timer = context.loop().schedule(chooser.getHedgeDelay(), this::checkProgress);
      }
      response.whenComplete(this::handleResponse);
      return result;
    }

    private void handleResponse(R response, @Nullable Throwable error) {
      load.unansweredCount.decrementAndGet();
      Cancellable currentTimer = timer;
      if (currentTimer != null) {
        currentTimer.cancel();
      }
      if (error == null) {
        load.answerCount.incrementAndGet();
        if (currentTimer != null && !endpoint.isBulk()) {
          chooser.recordLatency(context.loop().getNanoTime() - sendNanos);
        }
        result.complete(List.of(new RangeReader.Part<>(spans, response)));
        return;
      }
      StoreException failure = StoreException.from(error);
      if (isRetryable(failure) && getRemainingTime().isPositive()) {
        load.lastFailureNanos = context.loop().getNanoTime();
        hasRequestFailed = true;
        startBackup();
      } else {
        result.completeExceptionally(failure);
      }
    }

    private void checkProgress() {
      if (result.isDone() || hasRequestFailed) {
        return;
      }
      LeaderTracker tracker = context.leaderTracker();
      boolean isSuspected = tracker.isSuspected(peer.nodeId()) || tracker.getLeader() == null;
      boolean isStraggler = getElapsedSince(sendNanos).compareTo(STRAGGLER_TIMEOUT) > 0;
      // A busy node that still answers is not hedged, because that would add to an overload.
      boolean isSilent = load.answerCount.get() == answerCountAtStart;
      boolean isLost = !endpoint.isBulk() && getElapsedSince(sendNanos).compareTo(LOSS_TIMEOUT) > 0;
      if (isLost || (isSuspected && isStraggler)) {
        hasRequestFailed = true;
      }
      if (isSuspected || isStraggler || (isSilent && !endpoint.isBulk())) {
        startBackup();
      }
      timer = context.loop().schedule(chooser.getHedgeDelay(), this::checkProgress);
    }

    private void startBackup() {
      if (result.isDone() || isBackupRunning.getAndSet(true)) {
        return;
      }
      Set<Long> excluded = new HashSet<>(excludedNodeIds);
      excluded.add(peer.nodeId());
      readSpans(spans, excluded)
          .whenComplete((parts, error) -> {
            if (error == null) {
              result.complete(parts);
              return;
            }
            isBackupRunning.set(false);
            if (hasRequestFailed || !isRetryable(StoreException.from(error))) {
              result.completeExceptionally(error);
            }
          });
    }
  }
}
