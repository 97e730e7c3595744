package org.nunatak.rpc;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * Bounds the bytes of the {@link TrafficClass#LONG_TERMS} calls that a node is receiving or
 * handling, however many peers send them. A call above the limit is admitted by itself. Confined to
 * the one network thread of that traffic class.
 */
final class InboundBudget {
  private static final int HEAP_DIVISOR = 32;

  private final MemoryAccount account;
  private final long limitBytes;
  private final SequencedMap<Runnable, Integer> byteCountsByWaiter = new LinkedHashMap<>();

  InboundBudget(NodeMemory memory) {
    account = memory.getSystemAccount().openChild("inbound long terms");
    limitBytes = memory.getHeapBytes() / HEAP_DIVISOR;
  }

  /** Runs {@code waiter} once {@code byteCount} is reserved, in the order of these calls. */
  void reserveBytes(int byteCount, Runnable waiter) {
    byteCountsByWaiter.put(waiter, byteCount);
    admitWaiters();
  }

  void releaseBytes(int byteCount) {
    account.releaseBytes(byteCount);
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
        && (account.getUsedBytes() == 0
            || account.getUsedBytes() + byteCountsByWaiter.firstEntry().getValue() <= limitBytes)) {
      Map.Entry<Runnable, Integer> first = byteCountsByWaiter.pollFirstEntry();
      account.forceReserveBytes(first.getValue());
      first.getKey().run();
    }
  }
}
