package org.nunatak.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;

/** Passes all operations to another transport. Subclasses override some of them. */
abstract class ForwardingTransport implements Transport {
  private final Transport delegate;

  ForwardingTransport(Transport delegate) {
    this.delegate = delegate;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return delegate.getClusterVersion();
  }

  @Override
  public void setIdentity(long clusterId, long nodeId) {
    delegate.setIdentity(clusterId, nodeId);
  }

  @Override
  public EventLoop createControlLoop(Consumer<Throwable> failureHandler) {
    return delegate.createControlLoop(failureHandler);
  }

  @Override
  public <Q, R> void register(
      RpcMethod<Q, R> method, Executor executor, Function<Q, CompletableFuture<R>> handler) {
    delegate.register(method, executor, handler);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return delegate.call(peer, method, request, timeout);
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    delegate.send(peer, method, request);
  }

  @Override
  public boolean isCongested() {
    return delegate.isCongested();
  }
}
