package org.nunatak.sequencer.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.committed.IndexedRecord;

/** The log as a voter serves it. */
public final class VoterLog implements ServedLog {
  private final ReplicatedLog log;
  private final CommittedLog committedLog;

  public VoterLog(ReplicatedLog log, CommittedLog committedLog) {
    this.log = log;
    this.committedLog = committedLog;
  }

  @Override
  public long getLastPosition() {
    CommittedLog.Head head = committedLog.getHead();
    return head.state().getNodes().isEmpty() ? 0 : head.position();
  }

  @Override
  public ClusterState getState() {
    return committedLog.getHead().state();
  }

  @Override
  public LogFetch.@Nullable Response findAlternativeResponse(LogFetch request) {
    CommittedLog.Head head = committedLog.getHead();
    return needsReset(request, head)
        ? new LogFetch.Reset(head.state().getMetadata(), head.position(), head.hash())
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

  private boolean needsReset(LogFetch request, CommittedLog.Head head) {
    if (request.afterPosition() + 1 < log.getFirstPosition()) {
      return head.position() >= log.getFirstPosition();
    }
    // A new node has no use for the history, unless it is one of the replicas that must have it.
    return request.afterPosition() == 0
        && head.state().getRangeMap().getRanges().stream()
            .noneMatch(range -> range.voters().contains(request.nodeId()));
  }
}
