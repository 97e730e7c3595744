package org.nunatak.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What restricts the times of further log records. Times are in milliseconds since the epoch.
 *
 * @param closedMillis the latest time that may have named a snapshot; all further records are later
 * @param jumps the last forward jumps of the cluster's clock, in ascending order
 * @param isConfirmed whether the log's times have been compared with the median of three or more
 *     clocks; until then, they may come from one wrong clock, such as the founder's
 * @param isUnknown whether the following records repeat an earlier time, because the clock is
 *     behind the log, or two clocks disagree and nothing breaks the tie
 */
public record ClockState(
    long closedMillis, List<Jump> jumps, boolean isConfirmed, boolean isUnknown) {
  public static final ClockState INITIAL = new ClockState(0, List.of(), false, false);

  private static final int JUMP_COUNT_LIMIT = 8;

  /**
   * The cluster's clock never showed a time between these: it was set forward, or had no leader.
   */
  public record Jump(long fromMillis, long toMillis) {}

  public ClockState withClosedTime(long epochMillis) {
    return new ClockState(Math.max(closedMillis, epochMillis), jumps, isConfirmed, isUnknown);
  }

  public ClockState withConfirmation() {
    return new ClockState(closedMillis, jumps, true, isUnknown);
  }

  public ClockState withUnknownTime(boolean isNowUnknown) {
    return new ClockState(closedMillis, jumps, isConfirmed, isNowUnknown);
  }

  /** Returns this state with {@code jump} as the last one. */
  public ClockState withJump(Jump jump) {
    List<Jump> extended = new ArrayList<>(withoutJumpsAfter(jump.fromMillis()).jumps());
    extended.add(jump);
    if (extended.size() > JUMP_COUNT_LIMIT) {
      extended.removeFirst();
    }
    return new ClockState(closedMillis, List.copyOf(extended), isConfirmed, isUnknown);
  }

  /** Returns this state with only the jumps that end at or before {@code epochMillis}. */
  public ClockState withoutJumpsAfter(long epochMillis) {
    return new ClockState(
        closedMillis,
        jumps.stream().filter(jump -> jump.toMillis() <= epochMillis).toList(),
        isConfirmed,
        isUnknown);
  }

  /** Returns the jump that skipped {@code epochMillis}, or null. */
  public @Nullable Jump findJump(long epochMillis) {
    return jumps.stream()
        .filter(jump -> jump.fromMillis() < epochMillis && epochMillis < jump.toMillis())
        .findFirst()
        .orElse(null);
  }
}
