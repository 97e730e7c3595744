package org.nunatak.sequencer.admission;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes per second of large log entries. The leader sends each to all voters and relays
 * on the thread and the connections of its heartbeats (journal/load-failures.md).
 */
final class BulkEntryPacer {
  static final long SENT_BYTES_PER_SECOND = 32 << 20;
  static final Duration MAX_DELAY = Duration.ofMillis(500);

  private long idleNanos;

  BulkEntryPacer(long nowNanos) {
    idleNanos = nowNanos;
  }

  /** Returns how long an entry must wait, or null, without a reservation, if that is too long. */
  @Nullable Duration reserveBytes(int byteCount, int nodeCount, long nowNanos) {
    long delayNanos = Math.max(0, idleNanos - nowNanos);
    if (delayNanos > MAX_DELAY.toNanos()) {
      return null;
    }
    // Four followers, and about the square root of the node count as relays.
    double receiverCount = Math.min(nodeCount - 1, 4 + Math.sqrt(nodeCount));
    idleNanos =
        nowNanos + delayNanos + (long) (1e9 * byteCount * receiverCount / SENT_BYTES_PER_SECOND);
    return Duration.ofNanos(delayNanos);
  }
}
