package org.nunatak.rpc;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the bytes of the {@link TrafficClass#LONG_TERMS} calls that a node is receiving or
 * handling, however many peers send them. A call above the limit is admitted by itself. Confined to
 * the one network thread of that traffic class.
 */
final class InboundBudget {
  private final long limitBytes;
  private final SequencedMap<Runnable, Integer> byteCountsByWaiter = new LinkedHashMap<>();
  private long reservedBytes;

  InboundBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Runs {@code waiter} once {@code byteCount} is reserved, in the order of these calls. */
  void reserveBytes(int byteCount, Runnable waiter) {
    byteCountsByWaiter.put(waiter, byteCount);
    admitWaiters();
  }

  void releaseBytes(int byteCount) {
    reservedBytes -= byteCount;
    admitWaiters();
  }

  void removeWaiter(Runnable waiter) {
    byteCountsByWaiter.remove(waiter);
  }

  boolean hasWaiters() {
    return !byteCountsByWaiter.isEmpty();
  }

  private void admitWaiters() {
    while (hasWaiters()
        && (reservedBytes == 0
            || reservedBytes + byteCountsByWaiter.firstEntry().getValue() <= limitBytes)) {
      Map.Entry<Runnable, Integer> first = byteCountsByWaiter.pollFirstEntry();
      reservedBytes += first.getValue();
      first.getKey().run();
    }
  }
}
