package org.nunatak.gateway.snapshot;

import org.jspecify.annotations.Nullable;
import org.nunatak.replica.LocalRead;

/** A snapshot that is protected from garbage collection on all nodes until it is closed. */
public interface Snapshot extends AutoCloseable {
  long getTimestamp();

  /** Returns the local data, which serves no span if this node lags. Closed with the snapshot. */
  LocalRead getLocalRead();

  /** Returns the statements in this node's read copies, or null. Closed with the snapshot. */
  @Nullable LocalRead getCopyRead();

  /** Restarts the maximum query age, after which the snapshot is no longer protected. */
  void renewPin();

  @Override
  void close();
}
