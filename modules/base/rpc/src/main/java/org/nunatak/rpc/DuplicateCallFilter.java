package org.nunatak.rpc;

import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Recognizes the copies of a call, on any connection. The high half of a call ID is random for each
 * process, and the low half counts its calls. Thread-safe.
 */
final class DuplicateCallFilter {
  /** The calls of one method leave a process in order, apart from races between its threads. */
  static final int WINDOW_SIZE = 128;

  /** Several methods for each of 500 nodes, and for their earlier processes. */
  private static final int MAX_WINDOW_COUNT = 4096;

  private record Source(long senderId, long processId, int methodId) {}

  /** The highest call IDs of each source, the least recently used source first. */
  private final SequencedMap<Source, NavigableSet<Long>> windows = new LinkedHashMap<>();

  /** Returns the number from which a new process counts its calls. */
  static long drawFirstCallId() {
    return new SecureRandom().nextLong(1L << Integer.SIZE, Long.MAX_VALUE / 2);
  }

  /** Returns false if the call has arrived before, or is too old to rule that out. */
  synchronized boolean addCall(RequestHeader header, long callId) {
    Source source = new Source(header.senderId(), callId >>> Integer.SIZE, header.methodId());
    NavigableSet<Long> window = windows.computeIfAbsent(source, _ -> new TreeSet<>());
    windows.putLast(source, window);
    if (windows.size() > MAX_WINDOW_COUNT) {
      windows.pollFirstEntry();
    }
    if (!window.add(callId)) {
      return false;
    }
    return window.size() <= WINDOW_SIZE || window.removeFirst() != callId;
  }
}
