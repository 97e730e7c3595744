package org.nunatak.sequencer.delivery;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.committed.IndexedRecord;

/** The log as a voter serves it. */
public final class VoterLog implements ServedLog {
  private final ReplicatedLog log;
  private final CommittedLog committedLog;
  private List<LogEntry> tentativeEntries = List.of();

  public VoterLog(ReplicatedLog log, CommittedLog committedLog) {
    this.log = log;
    this.committedLog = committedLog;
  }

  @Override
  public long getLastPosition() {
    CommittedLog.Head head = committedLog.getDeliverableHead();
    return head.state().getNodes().isEmpty() ? 0 : head.position();
  }

  /**
   * Follows a change of the log. The empty entry of a new leader ends the tentative entries, so
   * they are all of the leadership of the last committed one.
   */
  public void updateTentativeEntries() {
    ClusterState state = getState();
    List<LogEntry> entries = new ArrayList<>();
    if (state.getMetadata().getClusterVersion() >= 6) {
      long byteCount = 0;
      long expectedPosition = getLastPosition() + 1;
      for (LogEntry entry : log.readUndeliveredEntries()) {
        byteCount += entry.payload().length;
        if (entry.position() != expectedPosition++
            || entry.payload().length == 0
            || byteCount > BATCH_BYTE_LIMIT) {
          break;
        }
        entries.add(entry);
      }
    }
    tentativeEntries = entries;
  }

  @Override
  public List<LogEntry> getTentativeEntries() {
    return tentativeEntries;
  }

  @Override
  public ClusterState getState() {
    return committedLog.getHead().state();
  }

  @Override
  public LogFetch.@Nullable Response findAlternativeResponse(LogFetch request) {
    CommittedLog.Head head = committedLog.getDeliverableHead();
    Lineage lineage = head.lineage();
    if (lineage == null) {
      return new LogFetch.Unavailable();
    }
    // A new node has no use for the history, unless it is one of the replicas that must have it.
    if (request.afterPosition() == 0
        && head.position() >= log.getFirstPosition()
        && head.state().getRangeMap().getRanges().stream()
            .noneMatch(range -> range.voters().contains(request.nodeId()))) {
      LogFetch.Reset reset =
          new LogFetch.Reset(head.state().getMetadata(), head.position(), head.hash());
      return new LogFetch.LineageReset(reset, lineage);
    }
    Lineage.Point point = request.getPoint();
    if (log.isLastReleased(point.position(), point.hash())) {
      return null;
    }
    if (lineage.checkPoint(point) == Lineage.Verdict.CONTRADICTED) {
      return new LogFetch.Diverged();
    }
    if (lineage.startsAfter(point)) {
      // The node learns the reason from the leader.
      return new LogFetch.Unavailable();
    }
    return request.afterPosition() + 1 < log.getFirstPosition()
        ? createReset(lineage, head.position())
        : null;
  }

  @Override
  public List<LogEntry> readEntries(long position, int byteLimit) {
    return log.read(position, byteLimit);
  }

  @Override
  public IndexedRecord getRecord(LogEntry entry) {
    return committedLog.getRecord(entry);
  }

  /**
   * Skips only the released entries, which a majority of each range has. A later record may publish
   * a load or terms that count as durable because this node has staged them.
   */
  private LogFetch.Response createReset(Lineage lineage, long lineagePosition) {
    for (LogEntry entry : log.read(log.getFirstPosition(), BATCH_BYTE_LIMIT)) {
      if (entry.payload().length > 0
          && entry.position() <= lineagePosition
          && LogRecord.decode(entry.payload()) instanceof LogRecord.Checkpoint checkpoint) {
        return new LogFetch.LineageReset(
            new LogFetch.Reset(checkpoint.metadata(), entry.position(), entry.hash()),
            lineage.selectThrough(entry.position()));
      }
    }
    return new LogFetch.Unavailable();
  }
}
