package org.nunatak.gateway.bulk;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.staging.StagedSegments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends staging requests to replicas. It does not wait for a node that is suspected or has a slow
 * disk, since {@link LoadSealer} later copies what that node has missed.
 */
final class StagingClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingClient.class);
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A node that misses the seal copies its whole ranges afterwards, so a pause is waited out. */
  private static final RetryPolicy SEAL_RETRY_POLICY =
      RetryPolicy.BULK.withOutageTimeout(Duration.ofSeconds(5));

  private final GatewayContext context;
  private final TransferTimeouts timeouts;

  StagingClient(GatewayContext context) {
    this.context = context;
    timeouts = new TransferTimeouts(context.loop()::getNanoTime, MIN_CALL_TIMEOUT);
  }

  EventLoop getLoop() {
    return context.loop();
  }

  Executor getBackgroundExecutor() {
    return context.environment().getBackgroundExecutor();
  }

  /** Returns whether the node has stored the segment. Fails if the load is not open. */
  CompletableFuture<Boolean> stageSegment(long nodeId, ReplicaMethods.Segment segment) {
    return stageSegment(nodeId, segment, _ -> {});
  }

  /** Like the other form, and passes a refusal for lack of space to {@code refusalListener}. */
  CompletableFuture<Boolean> stageSegment(
      long nodeId, ReplicaMethods.Segment segment, Consumer<StoreException> refusalListener) {
    return callNode(nodeId, ReplicaMethods.STAGE_SEGMENT, segment)
        .thenApply(_ -> true)
        .exceptionally(error -> {
          StoreException failure = StoreException.from(error);
          if (failure.getCode() == StoreException.Code.CANCELLED) {
            throw failure;
          }
          if (failure.getCode() == StoreException.Code.LIMIT_EXCEEDED) {
            refusalListener.accept(
                new StoreException(
                    failure.getCode(), "node %d: %s".formatted(nodeId, failure.getMessage())));
          }
          logFailure(nodeId, ReplicaMethods.STAGE_SEGMENT, failure);
          return false;
        });
  }

  CompletableFuture<Optional<StagedSegments>> listSegments(long nodeId, long loadId) {
    return tryCall(nodeId, ReplicaMethods.LIST_SEGMENTS, loadId);
  }

  /** The result is empty if the node does not answer. */
  CompletableFuture<SpanSet> listSealedSpans(long nodeId, long loadId) {
    return tryCall(nodeId, ReplicaMethods.LIST_SEALED_SPANS, loadId)
        .thenApply(
            response -> response.map(sealed -> SpanSet.of(sealed.spans())).orElse(SpanSet.EMPTY));
  }

  CompletableFuture<Optional<byte[]>> readSegment(long nodeId, ReplicaMethods.SegmentName name) {
    return tryCall(nodeId, ReplicaMethods.READ_SEGMENT, name);
  }

  /** Returns whether the node has sealed the load. */
  CompletableFuture<Boolean> sealLoad(long nodeId, ReplicaMethods.Seal seal) {
    CompletableFuture<Boolean> poll =
        context
            .retrier()
            .retryAsync(SEAL_RETRY_POLICY, () -> callNode(nodeId, ReplicaMethods.SEAL_LOAD, seal));
    return toOptional(nodeId, ReplicaMethods.SEAL_LOAD, poll)
        .thenCompose(isSealed ->
            isSealed.orElse(true)
                ? CompletableFuture.completedFuture(isSealed.isPresent())
                : sealLoad(nodeId, seal));
  }

  private <Q, R> CompletableFuture<Optional<R>> tryCall(
      long nodeId, RpcMethod<Q, R> method, Q request) {
    return toOptional(nodeId, method, callNode(nodeId, method, request));
  }

  private <R> CompletableFuture<Optional<R>> toOptional(
      long nodeId, RpcMethod<?, R> method, CompletableFuture<R> response) {
    return response
        .thenApply(Optional::of)
        .exceptionally(error -> {
          logFailure(nodeId, method, StoreException.from(error));
          return Optional.empty();
        });
  }

  private void logFailure(long nodeId, RpcMethod<?, ?> method, StoreException failure) {
    if (!failure.isTransient()) {
      LOGGER.warn("node {} failed {}: {}", nodeId, method.name(), failure.getMessage());
    }
  }

  private <Q, R> CompletableFuture<R> callNode(long nodeId, RpcMethod<Q, R> method, Q request) {
    NodeInfo node = context.getState().findNode(nodeId);
    if (node == null || node.state() == NodeInfo.State.LOST) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE, "node %d is unreachable".formatted(nodeId)));
    }
    return timeouts.startCall(
        node.peer(),
        timeout -> context.peers().callForStaging(node.peer(), method, request, timeout));
  }
}
