package org.nunatak.sequencer.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /**
   * With more pending records, each first waits for all ranges, which spares the leader a quarter
   * of its admission. Their rounds then touch all ranges anyway.
   */
  private static final int BUSY_PENDING_COUNT = 256;

  /**
   * A record waits only for the ranges that it touches once some range has made no progress for
   * this long. At the peak every delivery takes longer, so the record's own wait does not decide.
   */
  private static final Duration COMMON_STALL_LIMIT = Duration.ofMillis(40);

  /** The same after this wait of the record, for a range that advances but lags. */
  private static final Duration COMMON_WAIT_LIMIT = Duration.ofMillis(200);

  /** The parts of the delivery are timed for one in this many records. */
  private static final int TIMING_PERIOD = 32;

  private static final class Pending {
    final Submission.Committed result;
    final long position;
    final Function<RangeMap, List<Range>> findRanges;
    final long startNanos;
    final CompletableFuture<Submission.Result> future = new CompletableFuture<>();

    /** The touched ranges of the map with {@link #lastEpoch}, once they are needed. */
    @Nullable List<Range> ranges;

    long lastEpoch;
    int durableRangeCount;
    boolean isCommitted;
    long commitNanos;

    /** The parts of the delivery that are still to be timed. */
    Set<CommitTimer.Phase> untimedPhases = Set.of();

    Pending(
        Submission.Committed result, Function<RangeMap, List<Range>> findRanges, long startNanos) {
      this.result = result;
      position = result.timestamp();
      this.findRanges = findRanges;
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

  /** The position that all ranges had at the last pass, and the time of its last change. */
  private long commonPosition = -1;

  private long commonAdvanceNanos;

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

  /** Waits for the record of {@code result}, whose ranges in a map {@code findRanges} returns. */
  public CompletableFuture<Submission.Result> waitForDurability(
      Submission.Committed result, Function<RangeMap, List<Range>> findRanges) {
    return addPending(result, findRanges, pending.size() < BUSY_PENDING_COUNT);
  }

  private CompletableFuture<Submission.Result> addPending(
      Submission.Committed result,
      Function<RangeMap, List<Range>> findRanges,
      boolean findsRangesNow) {
    Pending entry = new Pending(result, findRanges, nodes.getNanoTime());
    if (findsRangesNow) {
      // Now the work overlaps the wait for the next round.
      findTouchedRanges(entry, nodes.getState().getRangeMap());
      if (++addedCount % TIMING_PERIOD == 0) {
        entry.untimedPhases =
            EnumSet.range(CommitTimer.Phase.DELIVERY_COPIES, CommitTimer.Phase.DELIVERY_DELEGATES);
      }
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
    return addPending(new Submission.Committed(position, null), _ -> List.of(), true)
        .thenApply(_ -> Empty.INSTANCE);
  }

  /** Acknowledges what has become durable. Called after each report and each log commit. */
  public void acknowledgeDurable() {
    if (pending.isEmpty()) {
      return;
    }
    long nowNanos = nodes.getNanoTime();
    long position =
        nodes.findCommonAcknowledgeablePosition(committedLog.getHead().state().getRangeMap());
    if (position != commonPosition) {
      commonPosition = position;
      commonAdvanceNanos = nowNanos;
    }
    pending.removeIf(entry -> tryAcknowledge(entry, position, nowNanos));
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

  private static List<Range> findTouchedRanges(Pending entry, RangeMap rangeMap) {
    if (entry.ranges == null) {
      entry.ranges = entry.findRanges.apply(rangeMap);
      entry.lastEpoch = rangeMap.getLastEpoch();
    }
    return entry.ranges;
  }

  private boolean areTouchedRangesDurable(Pending entry, RangeMap currentMap) {
    List<Range> ranges = findTouchedRanges(entry, currentMap);
    for (; entry.durableRangeCount < ranges.size(); entry.durableRangeCount++) {
      Range range = ranges.get(entry.durableRangeCount);
      boolean isDurable =
          currentMap.getLastEpoch() == entry.lastEpoch
              ? isDurable(range, entry.position)
              : currentMap.findRanges(range.span()).stream()
                  .allMatch(current -> isDurable(current, entry.position));
      if (!isDurable) {
        return false;
      }
    }
    return true;
  }

  private void timeDelivery(Pending entry, boolean isAcknowledged, long nowNanos) {
    for (CommitTimer.Phase phase : List.copyOf(entry.untimedPhases)) {
      if (isAcknowledged || hasEnded(phase, entry)) {
        entry.untimedPhases.remove(phase);
        timer.recordPhase(phase, nowNanos - entry.commitNanos);
      }
    }
  }

  private boolean hasEnded(CommitTimer.Phase phase, Pending entry) {
    return switch (phase) {
      case DELIVERY_COPIES ->
          findTouchedRanges(entry, nodes.getState().getRangeMap()).stream()
              .allMatch(range -> entry.position <= nodes.findCopiedPosition(range));
      case DELIVERY_MARKERS -> entry.position <= nodes.getMarkerPosition();
      default -> !issuer.isDelegating() || entry.position <= issuer.getSnapshot();
    };
  }

  private boolean hasCommonWaitEnded(Pending entry, long nowNanos) {
    long waitNanos = nowNanos - entry.commitNanos;
    return waitNanos > COMMON_WAIT_LIMIT.toNanos()
        || Math.min(waitNanos, nowNanos - commonAdvanceNanos) > COMMON_STALL_LIMIT.toNanos();
  }

  /** {@code durablePosition} is durable on all ranges. */
  private boolean tryAcknowledge(Pending entry, long durablePosition, long nowNanos) {
    CommittedLog.Head head = committedLog.getHead();
    if (head.position() < entry.position) {
      return false;
    }
    if (!entry.isCommitted) {
      entry.isCommitted = true;
      entry.commitNanos = nowNanos;
    }
    boolean isDurable =
        entry.position <= durablePosition
            || ((entry.ranges != null || hasCommonWaitEnded(entry, nowNanos))
                && areTouchedRangesDurable(entry, head.state().getRangeMap()));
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
