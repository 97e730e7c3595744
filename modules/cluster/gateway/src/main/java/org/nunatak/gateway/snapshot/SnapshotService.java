package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.Futures;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.StoreException;

/** Opens snapshots and pins them. */
public final class SnapshotService {

  /** Stands for a ticket that is taken at the time of its use. */
  public static final long NO_TICKET = Long.MAX_VALUE;

  private final GatewayContext context;
  private final Duration maximumQueryAge;
  private final Set<PinnedSnapshot> pins = ConcurrentHashMap.newKeySet();
  private final SnapshotTimestamps timestamps;

  public SnapshotService(GatewayContext context, Duration maximumQueryAge) {
    this.context = context;
    this.maximumQueryAge = maximumQueryAge;
    timestamps = new SnapshotTimestamps(context);
  }

  /** See {@code Gateway#getSnapshotTicket}. */
  public long getTicket() {
    return timestamps.getTicket();
  }

  public CompletableFuture<Snapshot> openSnapshot(Duration timeout) {
    return requestTimestamp(NO_TICKET, timeout).thenCompose(this::pinSnapshot);
  }

  public CompletableFuture<Snapshot> openSnapshotAt(long timestamp, Duration timeout) {
    // Reading beyond the issued snapshots would let a later query see an older one.
    if (timestamp <= context.leaderTracker().getKnownSnapshot()) {
      return pinSnapshot(timestamp);
    }
    return requestTimestamp(NO_TICKET, timeout)
        .thenCompose(current -> {
          checkIssued(timestamp, current);
          return pinSnapshot(timestamp);
        });
  }

  static void checkIssued(long timestamp, long current) {
    if (timestamp > current) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "snapshot %d is newer than the current snapshot %d".formatted(timestamp, current));
    }
  }

  /** Returns the oldest snapshot of a request below the maximum age, or {@code Long.MAX_VALUE}. */
  public long findOldestPin() {
    long nowNanos = context.loop().getNanoTime();
    return pins.stream()
        .filter(pin -> nowNanos - pin.startNanos < maximumQueryAge.toNanos())
        .mapToLong(PinnedSnapshot::getTimestamp)
        // A read of a named snapshot before the watermark must not stop collection.
        .filter(timestamp -> timestamp >= context.getState().getWatermark())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public CompletableFuture<Long> requestTimestamp(long ticket, Duration timeout) {
    CompletableFuture<Long> timestamp = timestamps.requestTimestamp(ticket);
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

  /** Opens {@code timestamp} without checking that a leader has issued it. */
  public CompletableFuture<Snapshot> pinSnapshot(long timestamp) {
    return context
        .waitForLocalData(timestamp)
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
    volatile long startNanos = context.loop().getNanoTime();
    private final LocalRead read;
    private final @Nullable LocalRead copyRead;

    PinnedSnapshot(LocalRead read) {
      this.read = read;
      copyRead = context.getCopies().openRead(read.getTimestamp());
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
    public @Nullable LocalRead getCopyRead() {
      return copyRead;
    }

    @Override
    public void renewPin() {
      startNanos = context.loop().getNanoTime();
    }

    @Override
    public void close() {
      if (pins.remove(this)) {
        read.close();
        if (copyRead != null) {
          copyRead.close();
        }
      }
    }
  }
}
