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
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;

/**
 * A sparse index of the times in the retained log. They decrease only at a {@link ClockCorrection}.
 */
public final class TimeIndex {
  static final int BLOCK_BYTES = 256 << 10;

  /** Consecutive attributed records, whose times do not decrease. */
  private record Block(long firstPosition, long firstEpochMillis, long byteOffset) {}

  /**
   * The snapshots that no time names: the commits that follow them have no true time, or a
   * recovery, a restore or a start from copies may have dropped some.
   */
  private final RangeSet<Long> untimedSnapshots = TreeRangeSet.create();

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Deque<ClockCorrection> corrections = new ArrayDeque<>();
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
          new ClockCorrection(
              position, lastEpochMillis, epochMillis, clockState.closedMillis(), jump));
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
    // An archive needs the start of a range, which may have been released before it was abandoned.
    untimedSnapshots
        .asRanges()
        .removeIf(range -> range.hasUpperBound() && range.upperEndpoint() <= position);
  }

  List<ClockCorrection> listCorrections() {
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
