package org.nunatak.sequencer.coordination;

import java.util.List;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.leader.LeaderContext;

/** Records one leadership in the {@link Lineage}, and checks the histories of nodes against it. */
public final class LineageCoordinator {
  /** A node that was in step with the previous leader needs only these to check itself. */
  private static final int HEARTBEAT_MARK_COUNT = 2;

  private final LeaderContext context;
  private final long leadershipId;
  private final Lineage predictedLineage;

  /** Appends the first record of the leadership. */
  public LineageCoordinator(LeaderContext context, long leadershipId) {
    this.context = context;
    this.leadershipId = leadershipId;
    predictedLineage = context.committedLog().getLineages().predictLineage(leadershipId);
    if (context.committedLog().getLineages().isComplete()) {
      context.appender().append(new LogRecord.BeginLeadership(predictedLineage.marks().getLast()));
    } else {
      appendLineage();
    }
  }

  /**
   * Gives new timestamps to all positions of this leadership, which another continuation of the
   * same directories may have used. Returns the position that must be committed before the leader
   * serves.
   *
   * @param isLogRestored whether the log may be an old copy. Another continuation may then have
   *     resolved the times after its last entry that is known to be committed. So may one on the
   *     originals of other voters' copies.
   */
  public long forkTimeline(boolean isLogRestored) {
    ClusterMetadata metadata = context.getState().getMetadata();

    if (isLogRestored || context.log().hasUnverifiedPeer()) {
      context
          .appender()
          .append(new LogRecord.AbandonTimes(context.log().getRecoveredCommitPosition()));
    }
    long basePosition = predictedLineage.marks().getLast().firstPosition() - 1;
    return context
        .appender()
        .append(
            new LogRecord.SetTimeline(
                metadata.getTimeline().restartAt(basePosition, leadershipId)));
  }

  /** Returns whether the first record of this leadership is committed. */
  boolean isRecorded() {
    return getLineage().getLastLeadershipId() == leadershipId;
  }

  /**
   * Repeats the lineage if the log is about to release its last copy. Needs {@link #isRecorded}.
   */
  void retainLineage(long firstRetainedPosition) {
    if (context.committedLog().getLineages().getCopyPosition() < firstRetainedPosition) {
      appendLineage();
    }
  }

  private void appendLineage() {
    context
        .appender()
        .append(new LogRecord.SetLineage(predictedLineage.marks().getLast(), getLineage()));
  }

  /** Returns the end of the lineage, which names this leadership last. */
  Lineage getRecentLineage() {
    return (isRecorded() ? getLineage() : predictedLineage).selectLast(HEARTBEAT_MARK_COUNT);
  }

  /** Returns whether a node has applied a prefix of this log. Only evidence confirms that. */
  public HistoryCheck.Result checkHistory(HistoryCheck check) {
    if (check.leadershipId() != leadershipId) {
      return HistoryCheck.Result.NOT_LEADER;
    }
    Lineage.Point point = check.point();
    CommittedLog committedLog = context.committedLog();
    boolean isAhead = point.position() > committedLog.getHead().position();
    HistoryCheck.Result result =
        isAhead ? HistoryCheck.Result.LEADER_INCOMPLETE : checkCommittedPoint(point);
    long forkPosition = findForkPosition(check);
    if (result == HistoryCheck.Result.CONFIRMED
        || result == HistoryCheck.Result.UNVERIFIABLE
        || forkPosition == 0) {
      return result;
    }
    // The leaders' own records may have covered the node's positions, but they can be given up.
    long usedPosition =
        Math.max(committedLog.getLastChangePosition(), context.log().getFirstPosition());
    return usedPosition > forkPosition
        ? HistoryCheck.Result.DIVERGED
        : HistoryCheck.Result.LEADER_INCOMPLETE;
  }

  private HistoryCheck.Result checkCommittedPoint(Lineage.Point point) {
    List<LogEntry> entries = context.log().read(point.position(), 0);
    boolean isContradicted;
    if (!entries.isEmpty()) {
      isContradicted = entries.getFirst().hash() != point.hash();
    } else if (context.log().isLastReleased(point.position(), point.hash())) {
      isContradicted = false;
    } else if (getLineage().startsAfter(point)) {
      return HistoryCheck.Result.UNVERIFIABLE;
    } else {
      isContradicted = getLineage().checkPoint(point) == Lineage.Verdict.CONTRADICTED;
    }
    return isContradicted ? HistoryCheck.Result.DIVERGED : HistoryCheck.Result.CONFIRMED;
  }

  /**
   * Returns a position from which this log has other leaderships than the node, or 0 if none is
   * known, as when the node has followed the successor of this leader.
   */
  private long findForkPosition(HistoryCheck check) {
    Lineage lineage = getLineage();
    Lineage.Mark mark = check.headMark();
    if (mark == null) {
      // The node has applied nothing since before the first mark.
      return check.point().leadershipId() == Lineage.NO_LEADERSHIP && !lineage.marks().isEmpty()
          ? lineage.marks().getFirst().firstPosition()
          : 0;
    }
    if (mark.leadershipId() == lineage.getLastLeadershipId()
        || mark.leadershipId() == leadershipId) {
      return 0;
    }
    long endPosition = lineage.findEnd(mark.leadershipId());
    return endPosition > 0 ? endPosition : mark.firstPosition();
  }

  private Lineage getLineage() {
    return context.committedLog().getLineages().getLineage();
  }
}
