package org.nunatak.sequencer.coordination;

import java.util.List;
import org.nunatak.log.LogEntry;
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
    appendLineage();
  }

  /** Returns whether the first record of this leadership is committed. */
  boolean isRecorded() {
    return getLineage().getLastLeadershipId() == leadershipId;
  }

  /** Follows each checkpoint, at which the retained log may start. Needs {@link #isRecorded}. */
  void appendLineage() {
    context
        .appender()
        .append(new LogRecord.SetLineage(predictedLineage.marks().getLast(), getLineage()));
  }

  /** Returns the end of the lineage, which names this leadership last. */
  Lineage getRecentLineage() {
    return (isRecorded() ? getLineage() : predictedLineage).selectLast(HEARTBEAT_MARK_COUNT);
  }

  /**
   * Returns whether a node has applied a prefix of this log. The verdict is unknown if the node is
   * ahead, unless the cluster has gone on without those entries: else this log is the one that is
   * incomplete, or this leader is deposed.
   */
  public Lineage.Verdict checkHistory(Lineage.Point point) {
    CommittedLog committedLog = context.committedLog();
    if (point.position() > committedLog.getHead().position()) {
      long forkPosition = getLineage().findEnd(point.leadershipId());
      long usedPosition =
          Math.max(committedLog.getLastChangePosition(), context.log().getFirstPosition());
      return forkPosition > 0 && usedPosition > forkPosition
          ? Lineage.Verdict.CONTRADICTED
          : Lineage.Verdict.UNKNOWN;
    }
    List<LogEntry> entries = context.log().read(point.position(), 0);
    boolean isContradicted =
        entries.isEmpty()
            ? getLineage().checkPoint(point) == Lineage.Verdict.CONTRADICTED
            : entries.getFirst().hash() != point.hash();
    return isContradicted ? Lineage.Verdict.CONTRADICTED : Lineage.Verdict.CONFIRMED;
  }

  private Lineage getLineage() {
    return context.committedLog().getLineages().getLineage();
  }
}
