package org.nunatak.sequencer.admission;

import java.util.List;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.NodeTracker;

/** Refuses a write, before it is ordered, that could not become durable soon. */
record WriteGuard(LeaderContext context, AcknowledgementTracker acknowledgements) {
  /** Throws {@code UNAVAILABLE} unless a record that touches no range may be appended now. */
  void checkWritable() {
    if (!context.isInitiallyReplicated()) {
      throw createRefusal(context.initialReplication().describeWait(context.getState()));
    }
    if (!context.nodes().isMajorityReachable()) {
      throw createRefusal("the leader hears from no more than half of all nodes");
    }
    if (context.appender().isOverloaded() || acknowledgements.isOverloaded()) {
      throw createRefusal("too many commits are waiting to become durable");
    }
    if (context.committedLog().getRetainedBytes() / 2 > context.settings().logByteLimit()) {
      throw createRefusal(
          "the log is full because a majority of some range has not stored its records");
    }
  }

  /** Throws {@code UNAVAILABLE} unless {@code record} may be appended now. */
  void checkWritable(LogRecord record) {
    checkWritable();
    if (context.nodes().hasFullDisks()) {
      long minDiskBytes = getMinDiskBytes(record);
      checkDiskSpace(context.getState().getLogVoters(), minDiskBytes);
      TouchedRanges.find(record, context.getState().getRangeMap())
          .forEach(range -> checkDiskSpace(range.voters(), minDiskBytes));
    }
    if (!context.nodes().hasSilentNodes()) {
      return;
    }
    for (Range range : TouchedRanges.find(record, context.getState().getRangeMap())) {
      if (!context.nodes().isAvailable(range)) {
        throw createRefusal(
            "a majority of the replicas of a %s range is unreachable"
                .formatted(range.span().keyspace()));
      }
    }
  }

  /** The data of a publication is on the disks already. */
  private static long getMinDiskBytes(LogRecord record) {
    return switch (record) {
      case LogRecord.Commit commit when commit.adds().length == 0 -> Heartbeat.MIN_DISK_BYTES;
      case LogRecord.Commit _, LogRecord.Intern _, LogRecord.InternStaged _ ->
          NodeTracker.MIN_DISK_BYTES_FOR_ADDS;
      default -> 0;
    };
  }

  private void checkDiskSpace(List<Long> voterIds, long minDiskBytes) {
    List<Long> nodeIds = context.nodes().findRequiredFullDiskNodeIds(voterIds, minDiskBytes);
    if (!nodeIds.isEmpty()) {
      throw createRefusal(
          "the nodes %s have less than %d bytes of free disk space. Deletions of stored statements need %d, and free space after 'retention'"
              .formatted(nodeIds, minDiskBytes, Heartbeat.MIN_DISK_BYTES));
    }
  }

  static StoreException createRefusal(String reason) {
    return new StoreException(StoreException.Code.UNAVAILABLE, reason);
  }
}
