package org.nunatak.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.LeaderTracker;
import org.nunatak.cluster.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/** One read of a list of spans, with its hedges and retries. */
final class RoutedRead<Q, R> {

  /** After this time a request is repeated elsewhere even if its node answers others. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration SHORT_STRAGGLER_TIMEOUT = Duration.ofMillis(150);

  /** After this time a short request counts as failed, so that the read can start over. */
  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(10);

  /** How long a read is retried while some range has no usable replica. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  private static final Duration REPEAT_DELAY = Duration.ofMillis(50);

  private static final Duration BULK_CHECK_INTERVAL = Duration.ofMillis(20);

  /** A long request does not show whether its node is alive, so a silent node is pinged first. */
  private static final int PING_SILENT_INTERVAL_COUNT = 3;

  private static final int BULK_SILENT_INTERVAL_COUNT = 6;

  static final RpcMethod<Empty, Empty> PING = RpcMethod.of("read.ping", Empty.class, Empty.class);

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
      // A repeated read goes to the replicas, which are certain to have the data.
      boolean usesCopies = endpoint.usesCopies() && excludedNodeIds.isEmpty();
      Map<ReplicaChooser.Target, List<Span>> spansByTarget =
          chooser.assignSpans(spans, snapshot, excludedNodeIds, usesCopies);
      boolean hasLocalPart =
          spansByTarget.containsKey(new ReplicaChooser.Target(context.self(), false));
      RoundTrace.recordRound(endpoint.getName(), spansByTarget.size() - (hasLocalPart ? 1 : 0));
      spansByTarget.forEach((target, group) ->
          results.add(new GroupRead(target.peer(), group, excludedNodeIds).start()));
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
    private final CompletableFuture<List<RangeReader.Part<R>>> result = new CompletableFuture<>();
    private final AtomicBoolean isBackupRunning = new AtomicBoolean();
    private volatile long sendNanos;
    private volatile boolean isAwaitingResponse;
    private volatile boolean hasRequestFailed;
    private volatile @Nullable Cancellable timer;

    GroupRead(Peer peer, List<Span> spans, Set<Long> excludedNodeIds) {
      this.peer = peer;
      this.spans = spans;
      this.excludedNodeIds = excludedNodeIds;
      load = chooser.getLoad(peer.nodeId());
    }

    CompletableFuture<List<RangeReader.Part<R>>> start() {
      sendNanos = context.loop().getNanoTime();
      CompletableFuture<R> response =
          endpoint.read(peer, snapshot, spans, createRequest.apply(spans), getRemainingTime());
      load.unansweredCount.incrementAndGet();
      isAwaitingResponse = true;
      if (peer.nodeId() != context.self().nodeId()) {
        scheduleCheck(0);
      }
      response.whenComplete(this::handleResponse);
      return result;
    }

    private void handleResponse(R response, @Nullable Throwable error) {
      isAwaitingResponse = false;
      load.unansweredCount.decrementAndGet();
      Cancellable currentTimer = timer;
      if (currentTimer != null) {
        currentTimer.cancel();
      }
      if (error == null) {
        load.answerCount.incrementAndGet();
        if (currentTimer != null && !endpoint.isBulk()) {
          chooser.recordLatency(load, sendNanos);
        }
        result.complete(List.of(new RangeReader.Part<>(spans, response)));
        return;
      }
      StoreException failure = StoreException.from(error);
      if (isRetryable(failure) && getRemainingTime().isPositive()) {
        load.lastFailureNanos = context.loop().getNanoTime();
        hasRequestFailed = true;
        startBackup();
        if (failure.getCode() == StoreException.Code.WRONG_NODE && !result.isDone()) {
          context.loop().schedule(REPEAT_DELAY, this::repeatRequest);
        }
      } else {
        result.completeExceptionally(failure);
      }
    }

    /** A replica that lagged may catch up while the backup waits for a dead one. */
    private void repeatRequest() {
      try {
        if (!result.isDone()) {
          start();
        }
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }

    private void scheduleCheck(int silentIntervalCount) {
      long answerCount = load.answerCount.get();
      timer =
          context
              .loop()
              .schedule(
                  endpoint.isBulk() ? BULK_CHECK_INTERVAL : chooser.getHedgeDelay(),
                  () ->
                      checkProgress(
                          load.answerCount.get() == answerCount ? silentIntervalCount + 1 : 0));
    }

    /** In an overload, a node that still answers is hedged later, because hedges add to it. */
    private void checkProgress(int silentIntervalCount) {
      if (result.isDone() || !isAwaitingResponse) {
        return;
      }
      LeaderTracker tracker = context.leaderTracker();
      boolean isSuspected = tracker.isSuspected(peer.nodeId()) || tracker.getLeader() == null;
      boolean isStraggler = getElapsedSince(sendNanos).compareTo(STRAGGLER_TIMEOUT) > 0;
      boolean isLost = !endpoint.isBulk() && getElapsedSince(sendNanos).compareTo(LOSS_TIMEOUT) > 0;
      if (isLost || (isSuspected && isStraggler)) {
        hasRequestFailed = true;
      }
      boolean isSilent =
          silentIntervalCount >= (endpoint.isBulk() ? BULK_SILENT_INTERVAL_COUNT : 1);
      boolean isLate =
          !endpoint.isBulk()
              && (chooser.getHedgeDelay().compareTo(HedgeDelay.MAXIMUM) < 0
                  || getElapsedSince(sendNanos).compareTo(SHORT_STRAGGLER_TIMEOUT) > 0);
      if (isSuspected || isStraggler || isSilent || isLate) {
        startBackup();
      } else if (silentIntervalCount == PING_SILENT_INTERVAL_COUNT) {
        context
            .transport()
            .call(peer, PING, Empty.INSTANCE, STRAGGLER_TIMEOUT)
            .thenRun(load.answerCount::incrementAndGet);
      }
      scheduleCheck(silentIntervalCount);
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
