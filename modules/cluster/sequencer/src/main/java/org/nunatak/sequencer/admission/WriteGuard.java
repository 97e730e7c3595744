package org.nunatak.sequencer.admission;

import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;

/** Refuses a write, before it is ordered, that could not become durable soon. */
record WriteGuard(LeaderContext context, AcknowledgementTracker acknowledgements) {
  /** Throws {@code UNAVAILABLE} unless {@code record} may be appended now. */
  void checkWritable(LogRecord record) {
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

  static StoreException createRefusal(String reason) {
    return new StoreException(StoreException.Code.UNAVAILABLE, reason);
  }
}
