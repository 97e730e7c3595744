package org.nunatak.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;

/**
 * Sends to the address at which a node was last discovered, in place of its recorded one. Without
 * it, voters that all restart on new addresses could not elect the leader that records them.
 */
final class RedirectingTransport extends ForwardingTransport {
  private final Map<Long, Peer> discoveredPeersById = new ConcurrentSkipListMap<>();

  RedirectingTransport(Transport delegate) {
    super(delegate);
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
  public <Q, R> CompletableFuture<R> call(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return super.call(redirect(peer), method, request, timeout);
  }

  @Override
  public <Q> void send(Peer peer, RpcMethod<Q, ?> method, Q request) {
    super.send(redirect(peer), method, request);
  }

  private Peer redirect(Peer peer) {
    return discoveredPeersById.isEmpty()
        ? peer
        : discoveredPeersById.getOrDefault(peer.nodeId(), peer);
  }
}
