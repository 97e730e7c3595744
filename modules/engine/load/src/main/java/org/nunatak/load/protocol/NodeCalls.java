package org.nunatak.load.protocol;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Idempotent calls between the nodes of a load. */
public final class NodeCalls {
  private NodeCalls() {}

  /**
   * Repeats a call while its failures are transient, {@code policy} permits and {@code deadline} is
   * active.
   */
  public static <Q, R> CompletableFuture<R> callNode(
      Gateway gateway,
      long nodeId,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout,
      RetryPolicy policy,
      Deadline deadline) {
    return gateway
        .getRetrier()
        .retryAsync(
            policy,
            deadline,
            () -> {
              NodeInfo node = gateway.getClusterState().findNode(nodeId);
              if (node == null) {
                throw new StoreException(
                    StoreException.Code.UNAVAILABLE, "node %d is not a member".formatted(nodeId));
              }
              return gateway.getTransport().call(node.peer(), method, request, timeout);
            });
  }
}
