package org.nunatak.sequencer.committed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;

/** A sparse index of the times in the retained log. They decrease only at a {@link Correction}. */
public final class TimeIndex {
  static final int BLOCK_BYTES = 256 << 10;

  /** Consecutive attributed records, whose times do not decrease. */
  private record Block(long firstPosition, long firstEpochMillis, long byteOffset) {}

  /**
   * The record at {@code position} has the time {@code toMillis}, after one with the later time
   * {@code fromMillis}.
   *
   * @param closedMillis the closed time at that position
   * @param jump the corrected jump, or null if a release before 0.4.0 wrote the record
   */
  record Correction(
      long position,
      long fromMillis,
      long toMillis,
      long closedMillis,
      ClockState.@Nullable Jump jump) {
    /** Returns whether it is unknown which of the corrected records precede {@code epochMillis}. */
    boolean invalidatesTime(long epochMillis) {
      if (epochMillis <= closedMillis || epochMillis >= fromMillis) {
        return false;
      }
      return jump == null
          || epochMillis >= jump.toMillis()
          || (epochMillis > jump.fromMillis() && epochMillis < toMillis);
    }

    /** Returns the time at which a record counts, given its recorded time. */
    long correctTime(long recordPosition, long epochMillis) {
      return recordPosition < position && jump != null
          ? Math.min(epochMillis, toMillis)
          : epochMillis;
    }
  }

  /**
   * The snapshots that no time names: the commits that follow them have no true time, or a recovery
   * or a restore may have dropped some.
   */
  private final RangeSet<Long> untimedSnapshots = TreeRangeSet.create();

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Deque<Correction> corrections = new ArrayDeque<>();
  private ClockState clockState = ClockState.INITIAL;
  private long lastEpochMillis;

  void addRecord(LogPayload.AttributedRecord attributed, long position, long byteOffset) {
    long epochMillis = attributed.attribution().epochMillis();
    boolean isCorrection = epochMillis < lastEpochMillis;
    if (isCorrection) {
      // Without a recorded jump, the clock was wrong from the start.
      ClockState.Jump jump =
          attributed.record() instanceof LogRecord.SetClock
              ? Objects.requireNonNullElse(
                  clockState.findJump(epochMillis), new ClockState.Jump(0, lastEpochMillis))
              : null;
      corrections.add(
          new Correction(position, lastEpochMillis, epochMillis, clockState.closedMillis(), jump));
    }
    // The log is truncated at checkpoints, so a block is retained or released as a whole.
    if (isCorrection
        || blocks.isEmpty()
        || byteOffset - blocks.getLast().byteOffset() > BLOCK_BYTES
        || attributed.record() instanceof LogRecord.Checkpoint) {
      blocks.add(new Block(position, epochMillis, byteOffset));
    }
    if (attributed.record() instanceof LogRecord.SetClock(ClockState state)) {
      clockState = state;
    }
    if (clockState.isUnknown()) {
      openInterval(position - 1);
    } else if (hasOpenInterval()) {
      untimedSnapshots.remove(Range.atLeast(position));
    }
    lastEpochMillis = epochMillis;
  }

  /** Lets no time name the snapshots from {@code position} to the next record with a true time. */
  void openInterval(long position) {
    untimedSnapshots.add(Range.atLeast(position));
  }

  /** Returns whether no record with a true time has followed {@link #openInterval}. */
  public boolean hasOpenInterval() {
    return untimedSnapshots.contains(Long.MAX_VALUE);
  }

  ImmutableRangeSet<Long> getUntimedSnapshots() {
    return ImmutableRangeSet.copyOf(untimedSnapshots);
  }

  /** Returns the time of the last attributed record, or 0. */
  public long getLastEpochMillis() {
    return lastEpochMillis;
  }

  public ClockState getClockState() {
    return clockState;
  }

  /** Returns the position of the first attributed record, or 0. */
  public long getFirstPosition() {
    return blocks.isEmpty() ? 0 : blocks.getFirst().firstPosition();
  }

  void releaseBefore(long position) {
    blocks.removeIf(block -> block.firstPosition() < position);
    corrections.removeIf(correction -> correction.position() <= position);
    untimedSnapshots.remove(Range.lessThan(position));
  }

  List<Correction> listCorrections() {
    return List.copyOf(corrections);
  }

  /** Returns the earliest time of a retained record. */
  OptionalLong findEarliestTime() {
    return blocks.stream().mapToLong(Block::firstEpochMillis).min();
  }

  /** Returns the start of the block with the last record at or before {@code epochMillis}. */
  OptionalLong findBlockStart(long epochMillis) {
    return blocks.reversed().stream()
        .filter(block -> block.firstEpochMillis() <= epochMillis)
        .mapToLong(Block::firstPosition)
        .findFirst();
  }
}
