package org.nunatak.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the bulk bytes that a node has in flight on all its connections, since small messages
 * queue behind them on the machine's link. See journal/bulk-window.md. Confined to the network
 * thread of {@link TrafficClass#BULK}.
 */
final class BulkWindow {
  /** This takes 3 ms at 340 MB/s. */
  static final int LIMIT_BYTES = 1 << 20;

  /** On a longer path, a chunk counts less in proportion, so that the throughput stays the same. */
  private static final long BASE_ROUND_TRIP_NANOS = Duration.ofMillis(2).toNanos();

  /** A chunk that is this late waits at its receiver, and must not stall the other connections. */
  static final long STALL_NANOS = Duration.ofMillis(15).toNanos();

  /** The bytes that all senders together may keep in flight to a slow receiver. */
  private static final int RECEIVER_BACKLOG_BYTES = 5 << 19;

  private static final long PEER_CLIENTS_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** The share of the window that one unacknowledged chunk holds. */
  static final class Lease {
    private final long expiryNanos;
    private long byteCount;

    private Lease(long expiryNanos, long byteCount) {
      this.expiryNanos = expiryNanos;
      this.byteCount = byteCount;
    }
  }

  private final ScheduledExecutorService thread;
  private final LongSupplier nanoClock;
  private final BooleanSupplier isServingClients;
  private final Queue<Lease> leases = new ArrayDeque<>();
  private final SequencedSet<BulkStream> waitingStreams = new LinkedHashSet<>();
  private long leasedBytes;
  private long peerClientsExpiryNanos;
  private int streamCount;
  private boolean isExpiryScheduled;
  private boolean isGranting;

  BulkWindow(
      ScheduledExecutorService thread, LongSupplier nanoClock, BooleanSupplier isServingClients) {
    this.thread = thread;
    this.nanoClock = nanoClock;
    this.isServingClients = isServingClients;
    peerClientsExpiryNanos = nanoClock.getAsLong();
  }

  boolean isServingClients() {
    return isServingClients.getAsBoolean();
  }

  /** A slow node gets no clients, but its transfers delay those of its peers. */
  void recordPeerWithClients() {
    peerClientsExpiryNanos = getNanoTime() + PEER_CLIENTS_TIMEOUT_NANOS;
  }

  boolean isEnforced() {
    return getNanoTime() - peerClientsExpiryNanos < 0 || isServingClients();
  }

  long getNanoTime() {
    return nanoClock.getAsLong();
  }

  void addStream() {
    streamCount++;
  }

  void removeStream(BulkStream stream) {
    streamCount--;
    waitingStreams.remove(stream);
  }

  /** Returns the bytes that a stream may have in flight however slow its receiver is. */
  int getMinStreamBytes() {
    // A peer has two streams, one opened by each end.
    return Math.min(LIMIT_BYTES, RECEIVER_BACKLOG_BYTES / Math.ceilDiv(streamCount, 2));
  }

  /** Calls {@link BulkStream#sendHeldChunk} once the window has room, in the order of requests. */
  void requestLease(BulkStream stream) {
    waitingStreams.add(stream);
    grantLeases();
  }

  Lease createLease(int byteCount, long minRoundTripNanos) {
    Lease lease =
        new Lease(
            getNanoTime() + minRoundTripNanos + STALL_NANOS,
            byteCount * BASE_ROUND_TRIP_NANOS / Math.max(BASE_ROUND_TRIP_NANOS, minRoundTripNanos));
    leasedBytes += lease.byteCount;
    leases.add(lease);
    return lease;
  }

  /** Is idempotent. The caller must call {@link #grantLeases} afterwards. */
  void releaseLease(Lease lease) {
    leasedBytes -= lease.byteCount;
    lease.byteCount = 0;
  }

  void grantLeases() {
    if (isGranting) {
      return;
    }
    long nowNanos = getNanoTime();
    Lease oldest = leases.peek();
    while (oldest != null && (oldest.byteCount == 0 || nowNanos - oldest.expiryNanos >= 0)) {
      releaseLease(leases.remove());
      oldest = leases.peek();
    }
    isGranting = true;
    try {
      while (leasedBytes < LIMIT_BYTES && !waitingStreams.isEmpty()) {
        waitingStreams.removeFirst().sendHeldChunk();
      }
    } finally {
      isGranting = false;
    }
    if (!waitingStreams.isEmpty() && !isExpiryScheduled && !thread.isShutdown()) {
      isExpiryScheduled = true;
      var _ =
          thread.schedule(
              () -> {
                isExpiryScheduled = false;
                grantLeases();
              },
              leases.element().expiryNanos - nowNanos,
              TimeUnit.NANOSECONDS);
    }
  }
}
