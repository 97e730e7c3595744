package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.Pacing;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.rpc.Peer;

/**
 * Obtains the timestamps of current snapshots, one request for all waiting readers. A request that
 * started before a reader arrived may predate an acknowledged commit, so the two are never paired.
 * A ticket records the arrival of a reader that has to wait for a core. Thread-safe.
 *
 * <p>While this node stays within its share of the voters' capacity, a reader costs one round trip
 * and does not wait for earlier requests. A busier node batches: in a small cluster by sending one
 * request at a time, and in a large one by pacing its requests and sending them to its relay.
 */
final class SnapshotTimestamps {
  /** All nodes together send about 6,700 unbatched requests per second at most. */
  private static final long COST_NANOS_PER_NODE = 150_000;

  /** The number of readers by which a node may exceed its share. */
  private static final int BURST_READER_COUNT = 8;

  private static final int IN_FLIGHT_LIMIT = 4;

  /** Slower requests suggest overloaded voters, whose load their repeated probes would multiply. */
  private static final Duration CONGESTION_LATENCY = Duration.ofMillis(20);

  /** Fewer successive slow requests may have met one stall, which a relay would not avoid. */
  private static final int CONGESTION_REQUEST_COUNT = 3;

  private static final Duration MIN_RELAY_TIMEOUT = Duration.ofMillis(40);
  private static final Duration MAX_RELAY_TIMEOUT = Duration.ofMillis(160);

  /** About as long as the leader takes to replace a failed relay. */
  private static final Duration RELAY_AVOIDANCE_DURATION = Duration.ofMillis(400);

  /** Requests are numbered from 1, in the order of their starts. */
  private record StartedRequest(long number, CompletableFuture<Long> timestamp) {}

  private final GatewayContext context;
  private final ProbeTargets probeTargets;
  private final AtomicLong highestAnsweredNumber = new AtomicLong();

  /** Written before the request's first message is sent. */
  private volatile StartedRequest lastRequest = new StartedRequest(0, new CompletableFuture<>());

  /**
   * Follows the latency, because bypassing a relay that waits for the voters adds to their load.
   */
  private volatile Duration relayTimeout = MIN_RELAY_TIMEOUT;

  // Guarded by this.
  private @Nullable CompletableFuture<Long> nextTimestamp;
  private boolean isNextForwarded;
  private int inFlightCount;
  private long slowRequestCount;
  private boolean isPacing;
  private boolean isBusy;
  private long lastStartNanos;
  private long relayRetryNanos;

  /** The time at which this node's share will have paid for the readers so far. */
  private long nextPermitNanos;

  SnapshotTimestamps(GatewayContext context) {
    this.context = context;
    probeTargets =
        new ProbeTargets(
            context.peers().getHealth(), context.self().nodeId(), context.loop()::getNanoTime);
    lastStartNanos = context.loop().getNanoTime();
    relayRetryNanos = lastStartNanos;
    nextPermitNanos = lastStartNanos;
    context
        .transport()
        .register(RelayMethods.GET_SNAPSHOT, Runnable::run, this::addForwardedReader);
  }

  /** Returns the number of requests that have started. */
  long getTicket() {
    return lastRequest.number();
  }

  /**
   * Returns a future, possibly shared, of a timestamp that was requested after {@code ticket} was
   * taken, or else after this call.
   */
  CompletableFuture<Long> requestTimestamp(long ticket) {
    if (highestAnsweredNumber.get() > ticket) {
      // The known snapshot is at least that answer, and further from being collected.
      return CompletableFuture.completedFuture(context.leaderTracker().getKnownSnapshot());
    }
    StartedRequest request = lastRequest;
    return request.number() > ticket && !request.timestamp().isCompletedExceptionally()
        ? request.timestamp()
        : addReader(false);
  }

  private CompletableFuture<Long> addForwardedReader(long senderTerm) {
    return addReader(true)
        .thenApply(timestamp -> {
          Heartbeat.checkSenderTerm(senderTerm, context.leaderTracker().getTerm());
          return timestamp;
        });
  }

  private CompletableFuture<Long> addReader(boolean isForwarded) {
    long costNanos = getReaderCostNanos();
    long nowNanos = context.loop().getNanoTime();
    CompletableFuture<Long> timestamp;
    synchronized (this) {
      long backlogNanos =
          Math.clamp(nextPermitNanos - nowNanos, 0, 2 * BURST_READER_COUNT * costNanos);
      nextPermitNanos = nowNanos + backlogNanos + costNanos;
      isBusy = backlogNanos > BURST_READER_COUNT * costNanos;
      isNextForwarded |= isForwarded;
      if (nextTimestamp == null) {
        nextTimestamp = new CompletableFuture<>();
      }
      timestamp = nextTimestamp;
    }
    sendNextRequest();
    return timestamp;
  }

  private void sendNextRequest() {
    StartedRequest request;
    Peer relay;
    synchronized (this) {
      if (nextTimestamp == null || isPacing) {
        return;
      }
      long nowNanos = context.loop().getNanoTime();
      int relayCount = context.leaderTracker().getRelayCount();
      boolean isBypassing = nowNanos - relayRetryNanos < 0;
      if (inFlightCount >= (isBusy && (relayCount == 0 || isBypassing) ? 1 : IN_FLIGHT_LIMIT)) {
        return;
      }
      Duration delay = getInterval(relayCount, isBypassing).minusNanos(nowNanos - lastStartNanos);
      if (isBusy && delay.isPositive()) {
        isPacing = true;
        context.loop().schedule(delay, this::endPacing);
        return;
      }
      // Forwarding at most once rules out a cycle of nodes that disagree about the relays.
      relay = isBusy && !isBypassing && !isNextForwarded ? findRemoteRelay() : null;
      request = new StartedRequest(lastRequest.number() + 1, nextTimestamp);
      lastRequest = request;
      nextTimestamp = null;
      isNextForwarded = false;
      lastStartNanos = nowNanos;
      inFlightCount++;
    }
    Futures.forward(
        relay == null ? askVoters(request.number()) : askRelay(relay, request.number()),
        request.timestamp());
  }

  private Duration getInterval(int relayCount, boolean isBypassing) {
    if (isBypassing) {
      return Duration.ofNanos(getReaderCostNanos());
    }
    return findRemoteRelay() == null
        ? Pacing.getInterval(relayCount)
        : Pacing.getMemberInterval(context.leaderTracker().getRelayFanOut(context.getState()));
  }

  private @Nullable Peer findRemoteRelay() {
    Peer relay = context.leaderTracker().getRelay();
    return relay == null || relay.nodeId() == context.self().nodeId() ? null : relay;
  }

  private CompletableFuture<Long> askVoters(long requestNumber) {
    long startNanos = context.loop().getNanoTime();
    return SnapshotRequest.start(context, probeTargets)
        .whenComplete((timestamp, failure) -> {
          if (failure == null) {
            recordAnswer(requestNumber, timestamp);
          }
          recordVoterLatency(context.loop().getNanoTime() - startNanos);
          endRequest();
        });
  }

  private long getReaderCostNanos() {
    return COST_NANOS_PER_NODE * context.getState().getNodes().size();
  }

  private synchronized void recordVoterLatency(long latencyNanos) {
    slowRequestCount = latencyNanos > CONGESTION_LATENCY.toNanos() ? slowRequestCount + 1 : 0;
    if (slowRequestCount >= CONGESTION_REQUEST_COUNT) {
      nextPermitNanos =
          context.loop().getNanoTime() + 2 * BURST_READER_COUNT * getReaderCostNanos();
    }
  }

  private CompletableFuture<Long> askRelay(Peer relay, long requestNumber) {
    long startNanos = context.loop().getNanoTime();
    return context
        .transport()
        .call(relay, RelayMethods.GET_SNAPSHOT, context.leaderTracker().getTerm(), relayTimeout)
        .handle((timestamp, failure) -> {
          long latencyNanos = context.loop().getNanoTime() - startNanos;
          relayTimeout =
              Duration.ofNanos(
                  Math.clamp(
                      3 * latencyNanos, MIN_RELAY_TIMEOUT.toNanos(), MAX_RELAY_TIMEOUT.toNanos()));
          CompletableFuture<Long> result;
          if (failure == null) {
            recordAnswer(requestNumber, timestamp);
            result = CompletableFuture.completedFuture(timestamp);
          } else {
            avoidRelay();
            result = addReader(true);
          }
          endRequest();
          return result;
        })
        .thenCompose(result -> result);
  }

  private void recordAnswer(long requestNumber, long timestamp) {
    context.leaderTracker().observeSnapshot(timestamp);
    highestAnsweredNumber.accumulateAndGet(requestNumber, Math::max);
  }

  private synchronized void avoidRelay() {
    relayRetryNanos = context.loop().getNanoTime() + RELAY_AVOIDANCE_DURATION.toNanos();
  }

  private void endPacing() {
    synchronized (this) {
      isPacing = false;
    }
    sendNextRequest();
  }

  private void endRequest() {
    synchronized (this) {
      inFlightCount--;
    }
    sendNextRequest();
  }
}
