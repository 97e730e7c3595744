package org.nunatak.gateway.read;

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
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.HedgePolicy;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.PeerState;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** One read of a list of spans, with its hedges and retries. */
final class RoutedRead<Q, R> {

  private static final Duration REPEAT_DELAY = Duration.ofMillis(50);

  private final GatewayContext context;
  private final ReplicaChooser chooser;
  private final ReadEndpoint<Q, R> endpoint;
  private final long snapshot;
  private final Function<List<Span>, Q> createRequest;
  private final Deadline deadline;
  private final PeerHealth health;
  private final HedgePolicy hedgePolicy;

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
    deadline = context.startDeadline(timeout);
    health = context.peers().getHealth();
    hedgePolicy = new HedgePolicy(health, endpoint.isBulk());
  }

  /** Reads {@code spans}, and starts over with a newer range map if all replicas of one fail. */
  CompletableFuture<List<RangeReader.Part<R>>> read(List<Span> spans, boolean hedgesImmediately) {
    return context
        .retrier()
        .retryAsync(
            RetryPolicy.INTERACTIVE, deadline, () -> readSpans(spans, Set.of(), hedgesImmediately))
        .exceptionally(error -> {
          StoreException failure = StoreException.from(error);
          throw failure.isTransient() && !deadline.hasPassed()
              ? new StoreException(
                  StoreException.Code.UNAVAILABLE, String.valueOf(failure.getMessage()))
              : failure;
        });
  }

  private CompletableFuture<List<RangeReader.Part<R>>> readSpans(
      List<Span> spans, Set<Long> excludedNodeIds, boolean hedgesImmediately) {
    List<CompletableFuture<List<RangeReader.Part<R>>>> results = new ArrayList<>();
    try {
      // A repeated read goes to the replicas, which are certain to have the data.

      Map<Peer, List<Span>> spansByTarget = chooser.assignSpans(spans, snapshot, excludedNodeIds);
      boolean hasLocalPart = spansByTarget.containsKey(context.self());
      int callCount = spansByTarget.size() - (hasLocalPart ? 1 : 0);
      if (excludedNodeIds.isEmpty()) {
        RoundTrace.recordRound(endpoint.getName(), callCount);
      }
      List<GroupRead> reads = new ArrayList<>();
      spansByTarget.forEach(
          (target, group) -> reads.add(new GroupRead(target, group, excludedNodeIds)));
      reads.forEach(read -> results.add(read.start()));
      if (hedgesImmediately && health.tryReserveImmediateHedges(callCount)) {
        reads.stream().filter(GroupRead::isRemote).forEach(GroupRead::startBackup);
      }
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    return results.size() == 1
        ? results.getFirst()
        : Futures.collect(results)
            .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  /** A request to one node, raced against the other replicas if it is late or fails. */
  private final class GroupRead {
    private final Peer peer;
    private final List<Span> spans;
    private final Set<Long> excludedNodeIds;
    private final PeerState peerState;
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
      peerState = health.getPeer(peer.nodeId());
    }

    CompletableFuture<List<RangeReader.Part<R>>> start() {
      sendNanos = context.loop().getNanoTime();
      CompletableFuture<R> response =
          endpoint.read(peer, snapshot, spans, createRequest.apply(spans), deadline.getRemaining());
      peerState.recordRequest();
      isAwaitingResponse = true;
      if (isRemote()) {
        scheduleCheck();
      }
      response.whenComplete(this::handleResponse);
      return result;
    }

    boolean isRemote() {
      return peer.nodeId() != context.self().nodeId();
    }

    private void handleResponse(R response, @Nullable Throwable error) {
      isAwaitingResponse = false;

      Cancellable currentTimer = timer;
      if (currentTimer != null) {
        currentTimer.cancel();
      }
      if (error == null) {
        peerState.recordResponse();
        if (currentTimer != null && !endpoint.isBulk()) {
          health.recordReadLatency(peerState, context.loop().getNanoTime() - sendNanos);
        }
        result.complete(List.of(new RangeReader.Part<>(spans, response)));
        return;
      }
      StoreException failure = StoreException.from(error);
      boolean isRetryable = failure.isTransient() && !deadline.hasPassed();
      peerState.recordFailure(isRetryable);
      if (isRetryable) {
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

    private void scheduleCheck() {
      long nowNanos = context.loop().getNanoTime();
      timer =
          context
              .loop()
              .schedule(
                  hedgePolicy.getCheckInterval(),
                  () -> checkProgress(peerState.hasAnsweredSince(nowNanos)));
    }

    private void checkProgress(boolean hasAnsweredOthers) {
      if (result.isDone() || !isAwaitingResponse) {
        return;
      }
      Duration elapsed = Duration.ofNanos(context.loop().getNanoTime() - sendNanos);
      if (hedgePolicy.needsProbe(elapsed, hasAnsweredOthers)) {
        context.peers().probePeer(peer);
      }
      HedgePolicy.Action action =
          hedgePolicy.chooseAction(peer.nodeId(), elapsed, hasAnsweredOthers);
      if (action == HedgePolicy.Action.ABANDON) {
        hasRequestFailed = true;
      }
      if (action != HedgePolicy.Action.WAIT) {
        startBackup();
      }
      scheduleCheck();
    }

    void startBackup() {
      if (result.isDone() || isBackupRunning.getAndSet(true)) {
        return;
      }
      Set<Long> excluded = new HashSet<>(excludedNodeIds);
      excluded.add(peer.nodeId());
      readSpans(spans, excluded, /* hedgesImmediately= */ false)
          .whenComplete((parts, error) -> {
            if (error == null) {
              result.complete(parts);
              return;
            }
            isBackupRunning.set(false);
            if (hasRequestFailed || !StoreException.from(error).isTransient()) {
              result.completeExceptionally(error);
            }
          });
    }
  }
}
