package org.nunatak.rpc;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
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

  /** About 2 MiB. */
  static final int MAX_FINGERPRINT_COUNT = 1 << 15;

  /** What the filter knows about a call. */
  enum Verdict {
    /** The call is new, and the filter will recognize its copies. */
    NEW,
    /** The call has arrived before, or is too old to rule that out. */
    DUPLICATE,
    /** The filter recognizes no copy of the call, so a refusal of it is not final. */
    UNTRACKED
  }

  private record Source(long senderId, long processId, int methodId) {}

  /** The highest call IDs of each source, the least recently used source first. */
  private final SequencedMap<Source, NavigableSet<Long>> windows = new LinkedHashMap<>();

  /**
   * The calls of release 0.4.0, whose processes all count from 1. Their IDs do not show that a call
   * is old, so no fingerprint is ever removed.
   */
  private final Set<Long> fingerprints = new HashSet<>();

  /** Returns the number from which a new process counts its calls. */
  static long drawFirstCallId() {
    return new SecureRandom().nextLong(1L << Integer.SIZE, Long.MAX_VALUE / 2);
  }

  Verdict addCall(RequestHeader header, long callId, byte[] payload) {
    long processId = callId >>> Integer.SIZE;
    if (processId == 0) {
      return addFingerprint(
          Hashing.murmur3_128()
              .newHasher()
              .putLong(header.senderId())
              .putInt(header.methodId())
              .putLong(callId)
              .putBytes(payload)
              .hash()
              .asLong());
    }
    return addCallId(new Source(header.senderId(), processId, header.methodId()), callId)
        ? Verdict.NEW
        : Verdict.DUPLICATE;
  }

  private synchronized Verdict addFingerprint(long fingerprint) {
    if (fingerprints.size() < MAX_FINGERPRINT_COUNT) {
      return fingerprints.add(fingerprint) ? Verdict.NEW : Verdict.DUPLICATE;
    }
    return fingerprints.contains(fingerprint) ? Verdict.DUPLICATE : Verdict.UNTRACKED;
  }

  private synchronized boolean addCallId(Source source, long callId) {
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
