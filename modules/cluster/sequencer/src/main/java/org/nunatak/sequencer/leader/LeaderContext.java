package org.nunatak.sequencer.leader;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.placement.Placement;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.TermFilter;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.time.VoterClocks;

/** What the parts of one leadership share. All of them run on {@code loop}. */
public record LeaderContext(
    EventLoop loop,
    ClusterSettings settings,
    ReplicatedLog log,
    CommittedLog committedLog,
    LogAppender appender,
    VoterClocks voterClocks,
    NodeTracker nodes,
    Placement placement,
    InitialReplication initialReplication,
    KeyExpiry keyExpiry,
    ControlPlaneCounters counters,
    CommitTimer timer,
    BackgroundScheduler scheduler,
    Supplier<@Nullable TermFilter> termFilter) {

  /** Returns the state after all appended records. */
  public ClusterState getState() {
    return appender.getState();
  }

  /** See {@link InitialReplication}. */
  public boolean isInitiallyReplicated() {
    return initialReplication.isComplete(committedLog.getHead().state());
  }

  public void checkLoadOpen(long loadId) {
    if (!getState().isLoadOpen(loadId)) {
      throw createClosedLoadException(loadId);
    }
  }

  public static StoreException createClosedLoadException(long loadId) {
    return new StoreException(
        StoreException.Code.CANCELLED,
        "load %d is not open: it was published, aborted or abandoned".formatted(loadId));
  }
}
