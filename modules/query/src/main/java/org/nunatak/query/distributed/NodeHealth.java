package org.nunatak.query.distributed;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;

/** Knows for how long each node has left a probe unanswered. Thread-safe. */
final class NodeHealth {
  /** A node that is silent for this time gets no new stages. */
  static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long NO_SESSION = 0;

  /** The times of the first and the last probe since the node's last answer. */
  private record Silence(long firstNanos, long lastNanos) {}

  private final Transport transport;
  private final LongSupplier nanoClock;
  private final Map<Long, Silence> silencesByNode = new ConcurrentHashMap<>();

  NodeHealth(Transport transport, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.transport = transport;
  }

  long getSilentNanos(Peer peer) {
    Silence silence = silencesByNode.get(peer.nodeId());
    return silence == null ? 0 : nanoClock.getAsLong() - silence.firstNanos;
  }

  /** Returns whether {@code peer} should get no stages, and probes such a node now and then. */
  boolean isSilent(Peer peer) {
    Silence silence = silencesByNode.get(peer.nodeId());
    if (silence != null && nanoClock.getAsLong() - silence.lastNanos > RETRY_INTERVAL_NANOS) {
      probeNode(peer, NO_SESSION);
    }
    return getSilentNanos(peer) > MIN_SILENCE_NANOS;
  }

  /** Renews the lease of a session on {@code peer}, and returns whether the node answered. */
  CompletableFuture<Boolean> probeNode(Peer peer, long sessionId) {
    long now = nanoClock.getAsLong();
    silencesByNode.merge(
        peer.nodeId(), new Silence(now, now), (earlier, _) -> new Silence(earlier.firstNanos, now));
    return transport
        .call(peer, StageMessages.RENEW_SESSION, sessionId, PROBE_TIMEOUT)
        .handle((_, failure) -> {
          if (failure == null) {
            silencesByNode.remove(peer.nodeId());
          }
          return failure == null;
        });
  }
}
