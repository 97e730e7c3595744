package org.nunatak.protocol;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.nunatak.rpc.Peer;

/**
 * Derives the timeout of a call with a large message from the durations of the previous ones to the
 * same peer. A message still occupies the link after its call has timed out, so with a fixed
 * timeout that is too short, each retry queues behind it and fails too. Thread-safe.
 */
public final class TransferTimeouts {
  /** Suffices for four messages of 4 MiB at 1.5 Mbit/s. */
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(90);

  private static final int DURATION_FACTOR = 3;

  /** Each response reduces the timeout by at most its quotient by this. */
  private static final int DECAY_DIVISOR = 4;

  private final LongSupplier nanoClock;
  private final long minTimeoutNanos;
  private final Map<Long, AtomicLong> timeoutNanosByNode = new ConcurrentHashMap<>();

  public TransferTimeouts(LongSupplier nanoClock, Duration minTimeout) {
    this.nanoClock = nanoClock;
    minTimeoutNanos = minTimeout.toNanos();
  }

  /** Returns the timeout of the next call to {@code peer}. */
  public long getTimeoutNanos(Peer peer) {
    AtomicLong timeoutNanos = timeoutNanosByNode.get(peer.nodeId());
    return timeoutNanos == null ? minTimeoutNanos : timeoutNanos.get();
  }

  /** Starts {@code call} with the timeout of {@code peer}, and records its duration. */
  public <R> CompletableFuture<R> startCall(
      Peer peer, Function<Duration, CompletableFuture<R>> call) {
    AtomicLong timeoutNanos =
        timeoutNanosByNode.computeIfAbsent(peer.nodeId(), _ -> new AtomicLong(minTimeoutNanos));
    long startNanos = nanoClock.getAsLong();
    return call.apply(Duration.ofNanos(timeoutNanos.get()))
        .whenComplete((_, failure) -> {
          long requiredNanos =
              Math.clamp(
                  DURATION_FACTOR * (nanoClock.getAsLong() - startNanos),
                  minTimeoutNanos,
                  MAX_TIMEOUT.toNanos());
          timeoutNanos.updateAndGet(nanos ->
              Math.max(requiredNanos, failure == null ? nanos - nanos / DECAY_DIVISOR : nanos));
        });
  }
}
