package org.nunatak.sequencer.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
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

  /** The parts of the delivery are timed for one in this many records. */
  private static final int TIMING_PERIOD = 32;

  /** Goes through the ranges that one record touches. */
  public interface RangeCursor {
    /**
     * Returns the next range of {@code rangeMap} that is not durable, or null if there is none. A
     * later call need not test the keys before it again.
     */
    @Nullable Range findPendingRange(RangeMap rangeMap, Predicate<Range> isDurable);
  }

  private static final class Pending {
    final Submission.Committed result;
    final long position;
    final RangeCursor cursor;
    final long startNanos;
    final CompletableFuture<Submission.Result> future = new CompletableFuture<>();

    /** The last result of {@link #cursor}, in the map with {@link #lastEpoch}. */
    @Nullable Range pendingRange;

    long lastEpoch;
    boolean isCommitted;
    long commitNanos;

    /** The parts of the delivery that are still to be timed, by their tests for the end. */
    Map<CommitTimer.Phase, BooleanSupplier> untimedPhases = Map.of();

    Pending(Submission.Committed result, RangeCursor cursor, long startNanos) {
      this.result = result;
      position = result.timestamp();
      this.cursor = cursor;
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
  private long addedCount;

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

  /** Waits for the record of {@code result}, whose ranges each of the {@code cursors} visits. */
  public CompletableFuture<Submission.Result> waitForDurability(
      Submission.Committed result, Supplier<RangeCursor> cursors) {
    Pending entry = new Pending(result, cursors.get(), nodes.getNanoTime());
    if (++addedCount % TIMING_PERIOD == 0) {
      entry.untimedPhases = createPhaseTests(entry.position, cursors.get());
    }
    // A repeated submission can be durable already.
    if (!tryAcknowledge(entry, -1, entry.startNanos)) {
      pending.add(entry);
    }
    if (!durablePositions.isEmpty()) {
      durablePositions.clear();
    }
    return entry.future;
  }

  /** Completes once every new snapshot includes {@code position}, which need touch no range. */
  public CompletableFuture<Empty> waitForVisibility(long position) {
    return waitForDurability(new Submission.Committed(position, null), () -> (_, _) -> null)
        .thenApply(_ -> Empty.INSTANCE);
  }

  /** Acknowledges what has become durable. Called after each report and each log commit. */
  public void acknowledgeDurable() {
    if (pending.isEmpty()) {
      return;
    }
    long nowNanos = nodes.getNanoTime();
    long commonPosition =
        nodes.findCommonAcknowledgeablePosition(committedLog.getHead().state().getRangeMap());
    pending.removeIf(entry -> tryAcknowledge(entry, commonPosition, nowNanos));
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

  /**
   * Most commits touch the slowest replica group, so the cursor stops after a few keys, and the
   * position of all ranges later covers the others.
   */
  private boolean areTouchedRangesDurable(Pending entry, RangeMap rangeMap) {
    if (entry.pendingRange == null
        || entry.lastEpoch != rangeMap.getLastEpoch()
        || isDurable(entry.pendingRange, entry.position)) {
      entry.pendingRange =
          entry.cursor.findPendingRange(rangeMap, range -> isDurable(range, entry.position));
      entry.lastEpoch = rangeMap.getLastEpoch();
    }
    return entry.pendingRange == null;
  }

  private Map<CommitTimer.Phase, BooleanSupplier> createPhaseTests(
      long position, RangeCursor cursor) {
    Map<CommitTimer.Phase, BooleanSupplier> tests = new EnumMap<>(CommitTimer.Phase.class);
    tests.put(
        CommitTimer.Phase.DELIVERY_COPIES,
        () ->
            cursor.findPendingRange(
                    committedLog.getHead().state().getRangeMap(),
                    range -> position <= nodes.findCopiedPosition(range))
                == null);
    tests.put(CommitTimer.Phase.DELIVERY_MARKERS, () -> position <= nodes.getMarkerPosition());
    tests.put(
        CommitTimer.Phase.DELIVERY_DELEGATES,
        () -> !issuer.isDelegating() || position <= issuer.getSnapshot());
    return tests;
  }

  private void timeDelivery(Pending entry, boolean isAcknowledged, long nowNanos) {
    entry
        .untimedPhases
        .entrySet()
        .removeIf(test -> {
          boolean hasEnded = isAcknowledged || test.getValue().getAsBoolean();
          if (hasEnded) {
            timer.recordPhase(test.getKey(), nowNanos - entry.commitNanos);
          }
          return hasEnded;
        });
  }

  /** {@code commonPosition} is durable on all ranges. */
  private boolean tryAcknowledge(Pending entry, long commonPosition, long nowNanos) {
    CommittedLog.Head head = committedLog.getHead();
    if (head.position() < entry.position) {
      return false;
    }
    if (!entry.isCommitted) {
      entry.isCommitted = true;
      entry.commitNanos = nowNanos;
    }
    boolean isDurable =
        entry.position <= commonPosition
            || areTouchedRangesDurable(entry, head.state().getRangeMap());
    boolean isAcknowledged = isDurable && issuer.tryAdvance(entry.position);
    if (!entry.untimedPhases.isEmpty()) {
      timeDelivery(entry, isAcknowledged, nowNanos);
    }
    if (!isAcknowledged) {
      return false;
    }
    timer.recordPhase(CommitTimer.Phase.REPLICATION, entry.commitNanos - entry.startNanos);
    timer.recordPhase(CommitTimer.Phase.DELIVERY, nowNanos - entry.commitNanos);
    entry.future.complete(entry.result);
    return true;
  }
}
