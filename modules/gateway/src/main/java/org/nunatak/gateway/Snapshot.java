package org.nunatak.gateway;

import org.nunatak.replica.LocalRead;

/** A snapshot that is protected from garbage collection on all nodes until it is closed. */
public interface Snapshot extends AutoCloseable {
  long getTimestamp();

  /** Returns the local data, which serves no span if this node lags. Closed with the snapshot. */
  LocalRead getLocalRead();

  @Override
  void close();
}
