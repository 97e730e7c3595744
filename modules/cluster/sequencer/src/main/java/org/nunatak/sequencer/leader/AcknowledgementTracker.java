package org.nunatak.sequencer.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Submission;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.snapshot.SnapshotIssuer;

/**
 * Acknowledges a record once it is committed and a majority of each touched range has fsynced it.
 * Every later snapshot includes it.
 */
public final class AcknowledgementTracker {
  private static final int PENDING_LIMIT = 20_000;

  /** The gateway asks again after this time, so records on blocked ranges do not accumulate. */
  private static final Duration PENDING_TIMEOUT = Duration.ofSeconds(2);

  private static final class Pending {
    final Submission.Committed result;
    final long position;
    final List<Range> ranges;
    final long lastEpoch;
    final long startNanos;
    final CompletableFuture<Submission.Result> future = new CompletableFuture<>();
    int durableRangeCount;
    boolean isCommitted;
    long commitNanos;

    Pending(Submission.Committed result, List<Range> ranges, long lastEpoch, long startNanos) {
      this.result = result;
      position = result.timestamp();
      this.ranges = ranges;
      this.lastEpoch = lastEpoch;
      this.startNanos = startNanos;
    }
  }

  private final CommittedLog committedLog;
  private final NodeTracker nodes;
  private final CommitTimer timer;
  private final List<Pending> pending = new ArrayList<>();

  /** What {@link NodeTracker#findAcknowledgeablePosition} has returned during the current pass. */
  private final IdentityHashMap<Range, Long> durablePositions = new IdentityHashMap<>();

  private final SnapshotIssuer issuer;

  public AcknowledgementTracker(
      CommittedLog committedLog, NodeTracker nodes, SnapshotIssuer issuer, CommitTimer timer) {
    this.committedLog = committedLog;
    this.nodes = nodes;
    this.timer = timer;
    this.issuer = issuer;
  }

  public long getSnapshot() {
    return issuer.getSnapshot();
  }

  public boolean isOverloaded() {
    return pending.size() >= PENDING_LIMIT;
  }

  /** Waits for the record of {@code result}, which touches {@code ranges} of the latest map. */
  public CompletableFuture<Submission.Result> waitForDurability(
      Submission.Committed result, List<Range> ranges) {
    Pending entry =
        new Pending(
            result, ranges, nodes.getState().getRangeMap().getLastEpoch(), nodes.getNanoTime());
    // A repeated submission can be durable already.
    if (!tryAcknowledge(entry)) {
      pending.add(entry);
    }
    if (!durablePositions.isEmpty()) {
      durablePositions.clear();
    }
    return entry.future;
  }

  /** Completes once every new snapshot includes {@code position}, which need touch no range. */
  public CompletableFuture<Empty> waitForVisibility(long position) {
    return waitForDurability(new Submission.Committed(position, null), List.of())
        .thenApply(_ -> Empty.INSTANCE);
  }

  /** Acknowledges what has become durable. Called after each report and each log commit. */
  public void acknowledgeDurable() {
    pending.removeIf(this::tryAcknowledge);
    durablePositions.clear();
  }

  /** Lets the snapshot pass records that change no statement, so that retention can follow. */
  public void advanceSnapshot(long committedPosition) {
    issuer.tryAdvance(committedPosition);
  }

  public void expirePending() {
    long oldestStartNanos = nodes.getNanoTime() - PENDING_TIMEOUT.toNanos();
    pending.removeIf(entry ->
        entry.startNanos - oldestStartNanos < 0
            && entry.future.completeExceptionally(
                new StoreException(
                    StoreException.Code.TIMEOUT,
                    "commit %d is not yet durable on a majority of each of its ranges"
                        .formatted(entry.position))));
  }

  public void close(StoreException failure) {
    pending.forEach(entry -> entry.future.completeExceptionally(failure));
    pending.clear();
  }

  private boolean isDurable(Range range, long position) {
    return position <= durablePositions.computeIfAbsent(range, nodes::findAcknowledgeablePosition);
  }

  private boolean tryAcknowledge(Pending entry) {
    CommittedLog.Head head = committedLog.getHead();
    if (head.position() < entry.position) {
      return false;
    }
    if (!entry.isCommitted) {
      entry.isCommitted = true;
      entry.commitNanos = nodes.getNanoTime();
    }
    RangeMap currentMap = head.state().getRangeMap();
    for (; entry.durableRangeCount < entry.ranges.size(); entry.durableRangeCount++) {
      Range range = entry.ranges.get(entry.durableRangeCount);
      boolean isDurable =
          currentMap.getLastEpoch() == entry.lastEpoch
              ? isDurable(range, entry.position)
              : currentMap.findRanges(range.span()).stream()
                  .allMatch(current -> isDurable(current, entry.position));
      if (!isDurable) {
        return false;
      }
    }
    if (!issuer.tryAdvance(entry.position)) {
      return false;
    }
    timer.recordPhase(CommitTimer.Phase.REPLICATION, entry.commitNanos - entry.startNanos);
    timer.recordPhase(CommitTimer.Phase.DELIVERY, nodes.getNanoTime() - entry.commitNanos);
    entry.future.complete(entry.result);
    return true;
  }
}
