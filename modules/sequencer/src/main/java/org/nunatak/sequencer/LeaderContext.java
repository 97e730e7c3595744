package org.nunatak.sequencer;

import org.nunatak.cluster.ClusterSettings;
import org.nunatak.cluster.ClusterState;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.placement.Placement;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** What the parts of one leadership share. All of them run on {@code loop}. */
record LeaderContext(
    EventLoop loop,
    ClusterSettings settings,
    ReplicatedLog log,
    CommittedLog committedLog,
    LogAppender appender,
    NodeTracker nodes,
    Placement placement,
    CommitTimer timer) {

  /** Returns the state after all appended records. */
  ClusterState getState() {
    return appender.getState();
  }

  void checkLoadOpen(long loadId) {
    if (!getState().isLoadOpen(loadId)) {
      throw new StoreException(
          StoreException.Code.CANCELLED,
          "load %d is not open: it was published, aborted or abandoned".formatted(loadId));
    }
  }
}
