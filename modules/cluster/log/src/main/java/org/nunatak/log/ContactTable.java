package org.nunatak.log;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * When this member last heard each other one. It uses elapsed time and not ticks, so that it also
 * shows a pause of this process.
 */
final class ContactTable {
  private final LongSupplier monotonicClock;
  private final long selfNodeId;
  private final Map<Long, Long> contactNanosByNodeId = new HashMap<>();
  private long leaderContactNanos;

  ContactTable(LongSupplier monotonicClock, long selfNodeId) {
    this.monotonicClock = monotonicClock;
    this.selfNodeId = selfNodeId;
    leaderContactNanos = monotonicClock.getAsLong() - Timing.ABSENCE_LIMIT.toNanos();
  }

  /** Records a message of {@code nodeId}, and returns whether that node was absent before it. */
  boolean recordMessage(long nodeId) {
    long nowNanos = monotonicClock.getAsLong();
    Long previousNanos = contactNanosByNodeId.put(nodeId, nowNanos);
    return previousNanos == null || isExpired(previousNanos, nowNanos);
  }

  void recordLeaderContact() {
    leaderContactNanos = monotonicClock.getAsLong();
  }

  /**
   * Returns whether this member has recently heard a leader, or a majority of {@code voters} that
   * does not need the nodes for which {@code isExcluded} holds.
   */
  boolean hasQuorumContact(Voters voters, LongPredicate isExcluded) {
    long nowNanos = monotonicClock.getAsLong();
    contactNanosByNodeId.values().removeIf(contactNanos -> isExpired(contactNanos, nowNanos));
    return !isExpired(leaderContactNanos, nowNanos)
        || voters.hasMajority(nodeId ->
            nodeId == selfNodeId
                || (contactNanosByNodeId.containsKey(nodeId) && !isExcluded.test(nodeId)));
  }

  private static boolean isExpired(long contactNanos, long nowNanos) {
    return nowNanos - contactNanos >= Timing.ABSENCE_LIMIT.toNanos();
  }
}
