package org.nunatak.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogFetch;

/** Receives the whole log from a node's replica, on the apply loop, which it must not block. */
@FunctionalInterface
public interface LogListener {
  /**
   * Handles the committed part of the log after {@code afterPosition} through {@code position}.
   *
   * @param entries null if the node has not received all records of that part
   */
  void handleLog(long afterPosition, long position, @Nullable List<LogFetch.Entry> entries);
}
