package org.nunatak.gateway.snapshot;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Deadline;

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

  /**
   * Returns this snapshot if the request of {@code deadline} still had its rights at this
   * timestamp, and otherwise closes it and fails.
   */
  default CompletableFuture<Snapshot> authorizeRead(Deadline deadline) {
    return deadline
        .getAuthorization()
        .confirmAt(getTimestamp())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            close();
          }
        })
        .thenApply(_ -> this);
  }
}
