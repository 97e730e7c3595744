package org.nunatak.sequencer.admission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;

/** Refuses a write, before it is ordered, that could not become durable soon. */
record WriteGuard(LeaderContext context, AcknowledgementTracker acknowledgements) {
  /** Throws {@code UNAVAILABLE} unless a record that touches no range may be appended now. */
  void checkWritable() {
    if (!context.isInitiallyReplicated()) {
      throw createRefusal(context.initialReplication().describeWait(context.getState()));
    }
    if (!context.nodes().isMajorityReachable()) {
      // A node whose disk is full stops its progress reports.
      List<Long> fullIds = context.nodes().findFullDiskNodeIds();
      throw createRefusal(
          fullIds.isEmpty()
              ? "the leader hears from no more than half of all nodes"
              : "the nodes %s have no free disk space, and no more than half of all nodes can store writes"
                  .formatted(fullIds));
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
    DiskAccount.Floor floor = findDiskFloor(record);
    if (floor != null && !context.appender().getDiskSpace().hasSpaceOnAllNodes(record)) {
      checkDiskSpace(context.getState().getLogVoters(), record, floor);
      TouchedRanges.find(record, context.getState().getRangeMap())
          .forEach(range -> checkDiskSpace(range.voters(), record, floor));
    }
    if (!context.nodes().hasUnavailableRanges()) {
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
  private static DiskAccount.@Nullable Floor findDiskFloor(LogRecord record) {
    return switch (record) {
      case LogRecord.Commit commit when commit.adds().length == 0 -> DiskAccount.Floor.DELETION;
      case LogRecord.Commit _, LogRecord.Intern _, LogRecord.InternStaged _ ->
          DiskAccount.Floor.GROWTH;
      default -> null;
    };
  }

  private void checkDiskSpace(List<Long> voterIds, LogRecord record, DiskAccount.Floor floor) {
    List<Long> nodeIds = context.nodes().findRequiredFullDiskNodeIds(voterIds, record, floor);
    if (!nodeIds.isEmpty()) {
      throw createRefusal(
          "this write and those in progress would leave the nodes %s less than %d bytes of free disk space. Deletions of stored statements need %d, and free space after 'retention'"
              .formatted(nodeIds, floor.getByteCount(), DiskAccount.Floor.DELETION.getByteCount()));
    }
  }

  static StoreException createRefusal(String reason) {
    return new StoreException(StoreException.Code.UNAVAILABLE, reason);
  }
}
