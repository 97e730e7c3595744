package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;

/** Remembers the nodes that did not answer, until they answer again. Thread-safe. */
final class NodeHealth {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NO_SESSION = 0;

  private final Transport transport;

  /** The time of the last probe of each silent node. */
  private final Map<Long, Long> probeNanosByNode = new ConcurrentHashMap<>();

  NodeHealth(Transport transport) {
    this.transport = transport;
  }

  /** Returns whether {@code peer} failed its last probe, and probes such a node now and then. */
  boolean isSilent(Peer peer) {
    Long probeNanos = probeNanosByNode.get(peer.nodeId());
    long now = System.nanoTime();
    if (probeNanos != null
        && now - probeNanos > PROBE_INTERVAL_NANOS
        && probeNanosByNode.replace(peer.nodeId(), probeNanos, now)) {
      probeNode(peer, NO_SESSION);
    }
    return probeNanos != null;
  }

  /** Renews the lease of a session on {@code peer}, and returns whether the node answered. */
  CompletableFuture<Boolean> probeNode(Peer peer, long sessionId) {
    return transport
        .call(peer, StageMessages.RENEW_SESSION, sessionId, PROBE_TIMEOUT)
        .handle((_, failure) -> {
          if (failure == null) {
            probeNanosByNode.remove(peer.nodeId());
          } else {
            probeNanosByNode.put(peer.nodeId(), System.nanoTime());
          }
          return failure == null;
        });
  }
}
