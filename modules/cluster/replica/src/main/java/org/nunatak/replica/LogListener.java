package org.nunatak.replica;

import java.util.List;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.SpanSet;

/** Receives the log from a node's replica, on the apply loop, which it must not block. */
@FunctionalInterface
public interface LogListener {
  /**
   * Handles the committed part of the log after {@code afterPosition} through {@code position}.
   *
   * @param deliveredSpans the keys for which {@code entries} have every change in that part
   */
  void handleLog(
      long afterPosition, long position, List<LogFetch.Entry> entries, SpanSet deliveredSpans);
}
