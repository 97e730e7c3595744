package org.nunatak.server.http;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.runtime.StoreException;

/**
 * Makes a 403 the outcome of its idempotency key, so that no earlier attempt with other rights can
 * commit after it. Users without any grant cause these records, so they have a quota. Thread-safe.
 */
public final class KeyRefusals {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration QUOTA_PERIOD = Duration.ofMinutes(1);

  /** Per period. In the default key lifetime, that is 2% of the keys that a cluster holds. */
  private static final int CLUSTER_QUOTA = 6000;

  private final Gateway gateway;

  /** Guarded by this. */
  private final Deque<Long> recordNanos = new ArrayDeque<>();

  public KeyRefusals(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Returns whether the key of {@code exchange} has no other outcome than a 403. Throws {@link
   * StoreException} if that is unknown. Blocks.
   */
  boolean tryRefuseKey(String keyValue, HttpExchange exchange, String message) {
    IdempotencyKey key = new IdempotencyKey(keyValue, RequestBinding.UNKNOWN_DIGEST);
    boolean usesKey =
        gateway.getTransport().getClusterVersion().getActiveVersion() >= 6 && !isDryRun(exchange);
    try {
      if (usesKey && tryAcquireRecord()) {
        StoreException refusal = new StoreException(StoreException.Code.FORBIDDEN, message);
        Futures.await(gateway.refuseKey(key, refusal, exchange.getPrincipal().name(), TIMEOUT));
        return false;
      }
      if (Futures.await(gateway.findOutcome(key, TIMEOUT)).isPresent()) {
        return false;
      }
    } catch (StoreException outcome) {
      if (outcome.isTransient()) {
        throw outcome;
      }
      return outcome.getCode() == StoreException.Code.FORBIDDEN;
    }
    if (usesKey) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "this node has logged too many refusals within a minute");
    }
    return true;
  }

  private static boolean isDryRun(HttpExchange exchange) {
    try {
      return exchange.getParameters().getFlag("dry-run");
    } catch (HttpException _) {
      return false;
    }
  }

  private synchronized boolean tryAcquireRecord() {
    long nowNanos = System.nanoTime();
    while (!recordNanos.isEmpty() && nowNanos - recordNanos.getFirst() > QUOTA_PERIOD.toNanos()) {
      recordNanos.removeFirst();
    }
    int nodeCount = Math.max(1, gateway.getClusterState().getNodes().size());
    return recordNanos.size() < Math.ceilDiv(CLUSTER_QUOTA, nodeCount) && recordNanos.add(nowNanos);
  }
}
