package org.nunatak.sparql;

import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.query.ReadRecorder;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Runs a forwarded query without asking for a snapshot, and finds the timestamps at which its
 * result is valid. Thread-safe.
 */
final class HolderRunner {
  /**
   * Writes a result at {@code snapshot}, and reports its reads to {@code recorder} if there is one.
   */
  @FunctionalInterface
  interface ResultWriter {
    void writeResult(Snapshot snapshot, @Nullable ReadRecorder recorder);
  }

  /**
   * Recording lookups takes time, so a shape does it for this many runs after its triple patterns
   * were too coarse.
   */
  private static final int RECORDED_RUN_COUNT = 256;

  private final Gateway gateway;
  private final ShapeHistory.Table histories = new ShapeHistory.Table();

  HolderRunner(Gateway gateway) {
    this.gateway = gateway;
  }

  ForwardMessages.HolderReport runQuery(
      long shapeKey,
      long @Nullable [] predicates,
      ForwardMessages.HolderRequest request,
      Deadline deadline,
      ResultWriter writer) {
    boolean isSpeculative = request.timestamp() == ForwardMessages.HolderRequest.APPLIED_POSITION;
    long timestamp =
        isSpeculative
            ? Math.max(gateway.getAppliedPosition(), gateway.getKnownTimestamp())
            : request.timestamp();
    try (Snapshot snapshot = Futures.await(gateway.openPeerSnapshot(timestamp))) {
      if (snapshot.getCopyRead() == null) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "the read copies lack snapshot %d".formatted(timestamp));
      }
      long startNanos = System.nanoTime();
      SnapshotInterval validity;
      if (isSpeculative) {
        validity = runRecorded(histories.getHistory(shapeKey), snapshot, writer);
      } else {
        writer.writeResult(snapshot, null);
        validity = gateway.getSnapshotPredictor().findUnchangedInterval(predicates, timestamp);
      }
      return new ForwardMessages.HolderReport(
          validity,
          gateway.getLeaderTracker().getKnownPoint(validity.last()),
          System.nanoTime() - startNanos,
          deadline.isLongRequest());
    }
  }

  private SnapshotInterval runRecorded(
      ShapeHistory history, Snapshot snapshot, ResultWriter writer) {
    ReadRecorder recorder = new ReadRecorder();
    boolean recordsLookups =
        history.recordedRunCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    if (!recordsLookups) {
      recorder.recordUnobservedReads();
    }
    long knownTimestamp = gateway.getKnownTimestamp();
    writer.writeResult(snapshot, recorder);
    SnapshotInterval validity =
        gateway
            .getReadCopies()
            .findUnchangedInterval(recorder.getReads().patterns(), snapshot.getTimestamp());
    if (!recordsLookups && !validity.containsTimestamp(knownTimestamp)) {
      history.recordedRunCount.set(RECORDED_RUN_COUNT);
    }
    return validity;
  }
}
