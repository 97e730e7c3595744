package org.nunatak.sequencer.admission;

import java.util.List;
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
    if (context.nodes().hasFullDisks() && isAddingData(record)) {
      checkDiskSpace(context.getState().getLogVoters());
      TouchedRanges.find(record, context.getState().getRangeMap())
          .forEach(range -> checkDiskSpace(range.voters()));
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
  private static boolean isAddingData(LogRecord record) {
    return switch (record) {
      case LogRecord.Commit commit -> commit.adds().length > 0;
      case LogRecord.Intern _, LogRecord.InternStaged _ -> true;
      default -> false;
    };
  }

  private void checkDiskSpace(List<Long> voterIds) {
    List<Long> nodeIds = context.nodes().findRequiredFullDiskNodeIds(voterIds);
    if (!nodeIds.isEmpty()) {
      throw createRefusal(
          "the nodes %s have less than %d bytes of free disk space, so the cluster accepts only deletions of stored statements"
              .formatted(nodeIds, NodeTracker.MIN_DISK_BYTES_FOR_ADDS));
    }
  }

  static StoreException createRefusal(String reason) {
    return new StoreException(StoreException.Code.UNAVAILABLE, reason);
  }
}
