package org.nunatak.gateway;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.NodeInfo;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends staging requests to replicas, and gives up on a node only if it has really failed. */
final class StagingClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingClient.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** A load that skips two replicas of one range cannot be published, so a pause is waited out. */
  private static final Duration SUSPECTED_NODE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration FAILING_NODE_TIMEOUT = Duration.ofSeconds(60);

  private final GatewayContext context;

  /** Nodes that were given up on. They are skipped for as long as the leader suspects them. */
  private final Set<Long> abandonedNodeIds = ConcurrentHashMap.newKeySet();

  StagingClient(GatewayContext context) {
    this.context = context;
  }

  /** Returns whether the node has stored the segment. */
  CompletableFuture<Boolean> stageSegment(long nodeId, ReplicaMethods.Segment segment) {
    return call(nodeId, ReplicaMethods.STAGE_SEGMENT, segment, context.loop().getNanoTime())
        .thenApply(Optional::isPresent);
  }

  /** Returns whether the node has sealed the load. */
  CompletableFuture<Boolean> sealLoad(long nodeId, ReplicaMethods.Seal seal) {
    return call(nodeId, ReplicaMethods.SEAL_LOAD, seal, context.loop().getNanoTime())
        .thenCompose(isSealed ->
            isSealed.orElse(true)
                ? CompletableFuture.completedFuture(isSealed.isPresent())
                : sealLoad(nodeId, seal));
  }

  /** Returns the response, or nothing if the node cannot give one. */
  private <Q, R> CompletableFuture<Optional<R>> call(
      long nodeId, RpcMethod<Q, R> method, Q request, long startNanos) {
    NodeInfo node = context.getState().findNode(nodeId);
    if (!context.leaderTracker().isSuspected(nodeId)) {
      abandonedNodeIds.remove(nodeId);
    }
    if (node == null || node.state() == NodeInfo.State.LOST || abandonedNodeIds.contains(nodeId)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return context
        .transport()
        .call(node.peer(), method, request, CALL_TIMEOUT)
        .thenApply(Optional::of)
        .exceptionallyCompose(error -> {
          StoreException failure = StoreException.from(error);
          if (failure.getCode() == StoreException.Code.CANCELLED) {
            throw failure;
          }
          Duration timeout =
              context.leaderTracker().isSuspected(nodeId)
                  ? SUSPECTED_NODE_TIMEOUT
                  : FAILING_NODE_TIMEOUT;
          if (!RoutedRead.isRetryable(failure)
              || context.loop().getNanoTime() - startNanos > timeout.toNanos()) {
            LOGGER.warn("node {} failed {}: {}", nodeId, method.name(), failure.getMessage());
            abandonedNodeIds.add(nodeId);
            return CompletableFuture.completedFuture(Optional.empty());
          }
          return Futures.delay(context.loop(), RETRY_DELAY)
              .thenCompose(_ -> call(nodeId, method, request, startNanos));
        });
  }
}
