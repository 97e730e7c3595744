package org.nunatak.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;

/**
 * Refuses all messages during a {@link Suspension}, including those to the local node. The node
 * then neither votes, leads nor serves, and resumes as it does after a network partition.
 */
final class SuspendableTransport extends ForwardingTransport {
  private final Suspension suspension;

  SuspendableTransport(Transport delegate, Suspension suspension) {
    super(delegate);
    this.suspension = suspension;
  }

  @Override
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    super.register(
        method,
        executor,
        request -> suspension.isActive() ? createRefusal() : handler.apply(request));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return suspension.isActive() ? createRefusal() : super.call(peer, method, request, timeout);
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    if (!suspension.isActive()) {
      super.send(peer, method, request);
    }
  }

  private static <R> CompletableFuture<R> createRefusal() {
    return CompletableFuture.failedFuture(
        new StoreException(
            StoreException.Code.WRONG_NODE,
            "the node is suspended, because 'nunatak recover' may have removed it"));
  }
}
