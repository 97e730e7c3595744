package org.nunatak.protocol;

import java.util.List;
import org.nunatak.runtime.DiskSpeed;
import org.nunatak.runtime.Since;

/**
 * What a node has applied and made durable.
 *
 * @param bootId a random ID of this run of the process
 * @param sequenceNumber orders the reports of one run
 * @param appliedHash the log hash at {@code appliedPosition}
 * @param durablePosition all of this node's data up to here is fsynced, apart from {@code gaps}
 * @param resumePosition after a crash the node needs the log from this position on
 * @param voterPosition how far the node has fsynced its own copy of the log, or 0 if it has none or
 *     could not vote yet
 * @param hasDamage whether the node has damaged files whose repair has not begun
 * @param oldestPinnedSnapshot the oldest snapshot in use, or {@code Long.MAX_VALUE}
 * @param heartbeatTerm with {@code heartbeatNumber}, the latest heartbeat that the process has
 *     received, which orders the reports of different runs
 * @param tentativePosition like {@code durablePosition}, including the entries of {@code
 *     tentativeLeadershipId} that the node has fsynced before it knew them to be committed
 */
public record ProgressReport(
    long nodeId,
    long bootId,
    long sequenceNumber,
    long appliedPosition,
    long appliedHash,
    long durablePosition,
    long resumePosition,
    List<Gap> gaps,
    long voterPosition,
    boolean hasDamage,
    DiskSpeed diskSpeed,
    long oldestPinnedSnapshot,
    @Since(value = 5, ignorable = true) long heartbeatTerm,
    @Since(value = 5, ignorable = true) long heartbeatNumber,
    @Since(value = 6, ignorable = true) long tentativeLeadershipId,
    @Since(value = 6, ignorable = true) long tentativePosition) {

  /** Returns whether this report replaces {@code previous}, which is of the same node. */
  public boolean supersedes(ProgressReport previous) {
    if (bootId == previous.bootId) {
      return sequenceNumber > previous.sequenceNumber;
    }
    return heartbeatTerm == previous.heartbeatTerm
        ? heartbeatNumber > previous.heartbeatNumber || previous.heartbeatNumber == 0
        : heartbeatTerm > previous.heartbeatTerm;
  }

  public boolean hasGap(Span span) {
    return gaps.stream().anyMatch(gap -> gap.span().overlaps(span));
  }

  /** Returns whether the node has fsynced all of its data in {@code span} up to the position. */
  public boolean isDurable(Span span, long position) {
    return position <= findDurablePosition(span);
  }

  /** Returns the position up to which the node has fsynced all of its data in {@code span}. */
  public long findDurablePosition(Span span) {
    return findCompletePosition(span, durablePosition);
  }

  /** Returns the last position through {@code lastPosition} that no gap in {@code span} affects. */
  public long findCompletePosition(Span span, long lastPosition) {
    long position = lastPosition;
    for (Gap gap : gaps) {
      if (gap.affects(span, position)) {
        position = gap.afterTimestamp();
      }
    }
    return position;
  }
}
