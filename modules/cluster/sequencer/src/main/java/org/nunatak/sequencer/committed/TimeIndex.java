package org.nunatak.sequencer.committed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;

/**
 * A sparse index of the wall-clock times in the retained log. The times need not increase: a clock
 * may be set back, and each leader has its own.
 */
public final class TimeIndex {
  static final int BLOCK_BYTES = 256 << 10;

  /** Consecutive attributed records. */
  private static final class Block {
    final long firstPosition;
    final long byteOffset;
    long checkpointEpochMillis = Long.MAX_VALUE;
    long maximumCommitEpochMillis = Long.MIN_VALUE;

    Block(long firstPosition, long byteOffset) {
      this.firstPosition = firstPosition;
      this.byteOffset = byteOffset;
    }
  }

  /** The position of a commit or publication, and its recorded time. */
  record CommitTime(long position, long epochMillis) {}

  private final Deque<Block> blocks = new ArrayDeque<>();
  private final Deque<CommitTime> clockRegressions = new ArrayDeque<>();
  private long previousCommitEpochMillis = Long.MIN_VALUE;
  private long latestCommitEpochMillis = Long.MIN_VALUE;

  /** Whether the next checkpoint follows commits whose times this index has not seen. */
  private boolean hasUnknownCommits = true;

  void setHasUnknownCommits(boolean hasUnknownCommits) {
    this.hasUnknownCommits = hasUnknownCommits;
  }

  void addRecord(LogPayload.AttributedRecord attributed, long position, long byteOffset) {
    Block block = blocks.peekLast();
    // The log is truncated at checkpoints, so a block is retained or released as a whole.
    if (block == null
        || byteOffset - block.byteOffset > BLOCK_BYTES
        || attributed.record() instanceof LogRecord.Checkpoint) {
      block = new Block(position, byteOffset);
      blocks.add(block);
    }
    long epochMillis = attributed.attribution().epochMillis();
    if (isCommit(attributed)) {
      block.maximumCommitEpochMillis = Math.max(block.maximumCommitEpochMillis, epochMillis);
      if (epochMillis < previousCommitEpochMillis) {
        clockRegressions.add(new CommitTime(position, epochMillis));
      }
      previousCommitEpochMillis = epochMillis;
    } else {
      block.checkpointEpochMillis = epochMillis;
    }
    if (isCommit(attributed) || hasUnknownCommits) {
      latestCommitEpochMillis = Math.max(latestCommitEpochMillis, epochMillis);
    }
    hasUnknownCommits &= isCommit(attributed);
  }

  /** A checkpoint has a time too, but changes no statement. */
  static boolean isCommit(LogPayload.AttributedRecord attributed) {
    return !(attributed.record() instanceof LogRecord.Checkpoint);
  }

  /**
   * Returns the latest time of any commit or publication, or {@code Long.MIN_VALUE} if there is
   * none. The checkpoint that follows commits with unknown times stands for them.
   */
  public long getLatestCommitEpochMillis() {
    return latestCommitEpochMillis;
  }

  /**
   * Returns the time for a new checkpoint. It depends on {@code nowMillis} only while no commit
   * time can replace that, because after a restart the time of a checkpoint bounds all later ones.
   */
  public long getCheckpointEpochMillis(long nowMillis) {
    return hasUnknownCommits || latestCommitEpochMillis == Long.MIN_VALUE
        ? Math.max(nowMillis, latestCommitEpochMillis)
        : latestCommitEpochMillis;
  }

  void releaseBefore(long position) {
    while (!blocks.isEmpty() && blocks.getFirst().firstPosition < position) {
      blocks.removeFirst();
    }
    clockRegressions.removeIf(commit -> commit.position() < position);
  }

  /** Returns the retained commits that have an earlier time than the preceding commit. */
  List<CommitTime> listClockRegressions() {
    return List.copyOf(clockRegressions);
  }

  /** Returns the position of the first attributed record, or 0. */
  public long getFirstPosition() {
    return blocks.isEmpty() ? 0 : blocks.getFirst().firstPosition;
  }

  /** Returns the start of the first block with a commit after {@code epochMillis}. */
  OptionalLong findBlockAfter(long epochMillis) {
    return blocks.stream()
        .filter(block -> block.maximumCommitEpochMillis > epochMillis)
        .mapToLong(block -> block.firstPosition)
        .findFirst();
  }

  /** Returns whether a checkpoint shows that no released commit is after {@code epochMillis}. */
  boolean hasCheckpointUpTo(long epochMillis) {
    return blocks.stream().anyMatch(block -> block.checkpointEpochMillis <= epochMillis);
  }
}
