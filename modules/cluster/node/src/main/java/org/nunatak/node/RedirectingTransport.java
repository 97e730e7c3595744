package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.EventLoop;

/**
 * Sends to the address at which a node was last discovered, in place of its recorded one. Without
 * it, voters that all restart on new addresses could not elect the leader that records them.
 */
final class RedirectingTransport implements Transport {
  private final Transport delegate;
  private final Map<Long, Peer> discoveredPeersById = new ConcurrentSkipListMap<>();

  RedirectingTransport(Transport delegate) {
    this.delegate = delegate;
  }

  void addDiscoveredPeer(Peer peer) {
    discoveredPeersById.put(peer.nodeId(), peer);
  }

  List<Peer> getDiscoveredPeers() {
    return List.copyOf(discoveredPeersById.values());
  }

  /** Returns to the recorded addresses. A working cluster keeps those current by itself. */
  void clearDiscoveredPeers() {
    discoveredPeersById.clear();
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
    return delegate.call(redirect(peer), method, request, timeout);
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    delegate.send(redirect(peer), method, request);
  }

  @Override
  public boolean isCongested() {
    return delegate.isCongested();
  }

  private Peer redirect(Peer peer) {
    return discoveredPeersById.isEmpty()
        ? peer
        : discoveredPeersById.getOrDefault(peer.nodeId(), peer);
  }
}
