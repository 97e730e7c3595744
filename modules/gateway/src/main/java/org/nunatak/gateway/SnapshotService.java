package org.nunatak.gateway;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.cluster.Pacing;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.StoreException;

/** Obtains snapshots from the leader, one request for all waiting readers, and pins them. */
final class SnapshotService {

  private final GatewayContext context;
  private final Duration maximumQueryAge;
  private final Set<PinnedSnapshot> pins = ConcurrentHashMap.newKeySet();
  private volatile SnapshotRequest.Result lastResult = SnapshotRequest.Result.NONE;

  // Guarded by this.
  private boolean isRequestInFlight;
  private @Nullable CompletableFuture<Long> nextTimestamp;

  SnapshotService(GatewayContext context, Duration maximumQueryAge) {
    this.context = context;
    this.maximumQueryAge = maximumQueryAge;
  }

  CompletableFuture<Snapshot> openSnapshot(Duration timeout) {
    return requestTimestamp(timeout).thenCompose(this::pinSnapshot);
  }

  CompletableFuture<Snapshot> openSnapshotAt(long timestamp, Duration timeout) {
    // Reading beyond the issued snapshots would let a later query see an older one.
    if (timestamp <= context.leaderTracker().getKnownSnapshot()) {
      return pinSnapshot(timestamp);
    }
    return requestTimestamp(timeout)
        .thenCompose(current -> {
          if (timestamp > current) {
            throw new StoreException(
                StoreException.Code.INVALID_INPUT,
                "snapshot %d is newer than the current snapshot %d".formatted(timestamp, current));
          }
          return pinSnapshot(timestamp);
        });
  }

  /** Returns the oldest snapshot of a request below the maximum age, or {@code Long.MAX_VALUE}. */
  long findOldestPin() {
    long nowNanos = context.loop().getNanoTime();
    return pins.stream()
        .filter(pin -> nowNanos - pin.startNanos < maximumQueryAge.toNanos())
        .mapToLong(PinnedSnapshot::getTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * A request that is already in flight may predate an acknowledged commit, so it is not shared.
   */
  private CompletableFuture<Long> requestTimestamp(Duration timeout) {
    CompletableFuture<Long> timestamp;
    synchronized (this) {
      if (nextTimestamp == null) {
        nextTimestamp = new CompletableFuture<>();
      }
      timestamp = nextTimestamp;
    }
    sendNextRequest();
    if (timeout.compareTo(SnapshotRequest.TIMEOUT) >= 0) {
      return timestamp;
    }
    return Futures.waitAtMost(context.loop(), timestamp, timeout)
        .thenCompose(_ -> {
          if (!timestamp.isDone()) {
            throw new StoreException(
                StoreException.Code.TIMEOUT, "the deadline passed before a snapshot was issued");
          }
          return timestamp;
        });
  }

  private void sendNextRequest() {
    CompletableFuture<Long> timestamp;
    synchronized (this) {
      if (isRequestInFlight || nextTimestamp == null) {
        return;
      }
      isRequestInFlight = true;
      timestamp = nextTimestamp;
      nextTimestamp = null;
    }
    long startNanos = context.loop().getNanoTime();
    Futures.forward(
        SnapshotRequest.start(context, lastResult)
            .whenComplete((result, failure) -> {
              if (failure == null) {
                lastResult = result;
                context.leaderTracker().observeSnapshot(result.snapshot());
              }
              Duration delay =
                  Pacing.getDelay(context.getState(), context.loop().getNanoTime() - startNanos);
              if (delay.isPositive()) {
                context.loop().schedule(delay, this::allowNextRequest);
              } else {
                allowNextRequest();
              }
            })
            .thenApply(SnapshotRequest.Result::snapshot),
        timestamp);
  }

  private void allowNextRequest() {
    synchronized (this) {
      isRequestInFlight = false;
    }
    sendNextRequest();
  }

  private CompletableFuture<Snapshot> pinSnapshot(long timestamp) {
    return context
        .waitBrieflyForApplied(timestamp)
        .thenApply(_ -> {
          if (context.getState().getNodes().isEmpty()) {
            throw new StoreException(
                StoreException.Code.UNAVAILABLE, "this node is still joining the cluster");
          }
          PinnedSnapshot snapshot = new PinnedSnapshot(context.replica().openRead(timestamp));
          pins.add(snapshot);
          return snapshot;
        });
  }

  private final class PinnedSnapshot implements Snapshot {
    final long startNanos = context.loop().getNanoTime();
    private final LocalRead read;

    PinnedSnapshot(LocalRead read) {
      this.read = read;
    }

    @Override
    public long getTimestamp() {
      return read.getTimestamp();
    }

    @Override
    public LocalRead getLocalRead() {
      return read;
    }

    @Override
    public void close() {
      if (pins.remove(this)) {
        read.close();
      }
    }
  }
}
