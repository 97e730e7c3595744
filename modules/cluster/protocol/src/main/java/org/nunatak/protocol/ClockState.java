package org.nunatak.protocol;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;

/**
 * What restricts the times of further log records. Times are in milliseconds since the epoch.
 *
 * @param closedMillis the latest time that may have named a snapshot; all further records are later
 * @param jumps the last forward jumps of the cluster's clock, in ascending order
 * @param isConfirmed whether the log's times have been compared with the median of three or more
 *     clocks; until then, they may come from one wrong clock, such as the founder's
 * @param isUnknown whether the following records repeat an earlier time, because the clock is
 *     behind the log, or two clocks disagree and nothing breaks the tie
 * @param openIntervals for each of the jumps, a part in which no time has named a snapshot
 * @param retiredIntervals times that may have named a snapshot before a correction went back past
 *     them, in ascending order. They name none again
 * @param settings null until a leader has read the clocks, and in a record of release 0.4.0. See
 *     {@link EmbeddedClockSettings} for cluster version 4
 * @param revertedRanges the snapshots between a step of the clock and its return, in ascending
 *     order. They outlast the log's records, for an archive that ended before the return
 */
public record ClockState(
    long closedMillis,
    List<Jump> jumps,
    boolean isConfirmed,
    boolean isUnknown,
    @Since(5) List<Interval> openIntervals,
    @Since(5) List<Interval> retiredIntervals,
    @Since(5) @Nullable ClockSettings settings,
    @Since(6) List<LeaderMethods.SnapshotRange> revertedRanges) {
  public static final ClockState INITIAL =
      new ClockState(0, List.of(), false, false, List.of(), List.of(), null, List.of());

  private static final int JUMP_COUNT_LIMIT = 8;

  /** Beyond this, the two oldest ranges are merged, which refuses the right times between them. */
  private static final int REVERTED_RANGE_LIMIT = 32;

  /**
   * The cluster's clock never showed a time between these: it was set forward, or had no leader.
   */
  public record Jump(long fromMillis, long toMillis) {}

  /** The times after {@code afterMillis} and before {@code beforeMillis}. */
  public record Interval(long afterMillis, long beforeMillis) {
    public boolean containsTime(long epochMillis) {
      return afterMillis < epochMillis && epochMillis < beforeMillis;
    }

    /** Returns the longest part that lacks {@code epochMillis}. */
    private Interval withoutTime(long epochMillis) {
      if (!containsTime(epochMillis)) {
        return this;
      }
      return epochMillis - afterMillis > beforeMillis - epochMillis
          ? new Interval(afterMillis, epochMillis)
          : new Interval(epochMillis, beforeMillis);
    }

    private Range<Long> toRange() {
      return Range.closedOpen(afterMillis + 1, beforeMillis);
    }
  }

  /** Returns whether {@code epochMillis} can name a snapshot without a change of this state. */
  public boolean isClosed(long epochMillis) {
    return epochMillis <= closedMillis && !containsTime(openIntervals, epochMillis);
  }

  public boolean isRetired(long epochMillis) {
    return containsTime(retiredIntervals, epochMillis);
  }

  public ClockState withClosedTime(long epochMillis) {
    return new ClockState(
        Math.max(closedMillis, epochMillis),
        jumps,
        isConfirmed,
        isUnknown,
        openIntervals.stream().map(interval -> interval.withoutTime(epochMillis)).toList(),
        retiredIntervals,
        settings,
        revertedRanges);
  }

  /** Returns this state with all of the last jump as an open interval. */
  public ClockState withOpenLastJump() {
    Jump jump = jumps.getLast();
    List<Interval> extended = new ArrayList<>(openIntervals);
    extended.add(new Interval(jump.fromMillis(), jump.toMillis()));
    return new ClockState(
        closedMillis,
        jumps,
        isConfirmed,
        isUnknown,
        List.copyOf(extended),
        retiredIntervals,
        settings,
        revertedRanges);
  }

  /**
   * Returns a state that permits records at {@code epochMillis}, which is at most the closed time.
   * It retires the times that may have named a snapshot since the jump over it.
   */
  public ClockState withReopenedTime(long epochMillis) {
    Jump jump = findJump(epochMillis);
    long newClosedMillis = jump == null ? 0 : jump.fromMillis();
    RangeSet<Long> retired = TreeRangeSet.create();
    retired.add(Range.closedOpen(newClosedMillis + 1, closedMillis + 1));
    openIntervals.stream()
        .filter(interval -> interval.afterMillis() + 1 < interval.beforeMillis())
        .forEach(interval -> retired.remove(interval.toRange()));
    retiredIntervals.forEach(interval -> retired.add(interval.toRange()));
    while (retired.asRanges().size() > JUMP_COUNT_LIMIT) {
      Iterator<Range<Long>> ranges = retired.asRanges().iterator();
      retired.add(ranges.next().span(ranges.next()));
    }
    return new ClockState(
        newClosedMillis,
        jumps,
        isConfirmed,
        isUnknown,
        openIntervals,
        retired.asRanges().stream()
            .map(range -> new Interval(range.lowerEndpoint() - 1, range.upperEndpoint()))
            .toList(),
        settings,
        revertedRanges);
  }

  public ClockState withConfirmation() {
    return new ClockState(
        closedMillis,
        jumps,
        true,
        isUnknown,
        openIntervals,
        retiredIntervals,
        settings,
        revertedRanges);
  }

  public ClockState withUnknownTime(boolean isNowUnknown) {
    return new ClockState(
        closedMillis,
        jumps,
        isConfirmed,
        isNowUnknown,
        openIntervals,
        retiredIntervals,
        settings,
        revertedRanges);
  }

  public ClockState withSettings(@Nullable ClockSettings newSettings) {
    return new ClockState(
        closedMillis,
        jumps,
        isConfirmed,
        isUnknown,
        openIntervals,
        retiredIntervals,
        newSettings,
        revertedRanges);
  }

  /** Returns this state with {@code range}, which ends after all others, as a reverted one. */
  public ClockState withRevertedRange(LeaderMethods.SnapshotRange range) {
    List<LeaderMethods.SnapshotRange> ranges = new ArrayList<>(revertedRanges);
    ranges.removeIf(earlier -> earlier.firstPosition() >= range.firstPosition());
    ranges.add(range);
    if (ranges.size() > REVERTED_RANGE_LIMIT) {
      long firstPosition = ranges.removeFirst().firstPosition();
      ranges.set(
          0, new LeaderMethods.SnapshotRange(firstPosition, ranges.getFirst().lastPosition()));
    }
    return new ClockState(
        closedMillis,
        jumps,
        isConfirmed,
        isUnknown,
        openIntervals,
        retiredIntervals,
        settings,
        List.copyOf(ranges));
  }

  /** Returns this state with {@code jump} as the last one. */
  public ClockState withJump(Jump jump) {
    List<Jump> extended = new ArrayList<>(withoutJumpsAfter(jump.fromMillis()).jumps());
    extended.add(jump);
    if (extended.size() > JUMP_COUNT_LIMIT) {
      extended.removeFirst();
    }
    return withJumps(List.copyOf(extended));
  }

  /** Returns this state with only the jumps that end at or before {@code epochMillis}. */
  public ClockState withoutJumpsAfter(long epochMillis) {
    return withJumps(jumps.stream().filter(jump -> jump.toMillis() <= epochMillis).toList());
  }

  /** Returns the jump that skipped {@code epochMillis}, or null. */
  public @Nullable Jump findJump(long epochMillis) {
    return jumps.stream()
        .filter(jump -> jump.fromMillis() < epochMillis && epochMillis < jump.toMillis())
        .findFirst()
        .orElse(null);
  }

  /** Keeps only the open intervals of those current jumps that are among {@code newJumps}. */
  private ClockState withJumps(List<Jump> newJumps) {
    return new ClockState(
        closedMillis,
        newJumps,
        isConfirmed,
        isUnknown,
        openIntervals.stream()
            .filter(interval -> {
              Jump jump = findJump(interval.afterMillis() + 1);
              return jump != null && newJumps.contains(jump);
            })
            .toList(),
        retiredIntervals,
        settings,
        revertedRanges);
  }

  private static boolean containsTime(List<Interval> intervals, long epochMillis) {
    return intervals.stream().anyMatch(interval -> interval.containsTime(epochMillis));
  }
}
