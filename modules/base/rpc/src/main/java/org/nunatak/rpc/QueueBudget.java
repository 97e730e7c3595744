package org.nunatak.rpc;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/** Bounds the bytes in the outbound queues of one transport. Thread-safe. */
final class QueueBudget {
  /** What each queue may hold regardless of the others, so that stalled peers starve nobody. */
  private static final long GUARANTEED_QUEUE_BYTES = 1 << 20;

  private static final long BACKLOG_BYTES = 1 << 20;
  private static final long BACKLOG_EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

  private final long limitBytes;
  private final MemoryAccount account;
  private final LongAdder queuedBytes = new LongAdder();
  private final AtomicLong backlogByteCount = new AtomicLong();
  private volatile long lastBacklogNanos = System.nanoTime() - BACKLOG_EXPIRY_NANOS;

  QueueBudget(NodeMemory memory) {
    account = memory.getSystemAccount().openChild("outbound queues");
    long heapBytes = memory.getHeapBytes();
    limitBytes = Math.max(Math.min(heapBytes / 4, 64 << 20), heapBytes / 12);
  }

  /** Returns whether a queue that holds {@code queueBytes} may take one more frame. */
  boolean hasCapacity(long queueBytes) {
    return queueBytes < GUARANTEED_QUEUE_BYTES
        || (queueBytes < limitBytes / 2 && queuedBytes.sum() < limitBytes);
  }

  /** Records {@code byteCount} bytes that have left a queue too long for one write. */
  void recordBacklogBytes(int byteCount) {
    if (backlogByteCount.addAndGet(byteCount) % BACKLOG_BYTES < byteCount) {
      lastBacklogNanos = System.nanoTime();
    }
  }

  /**
   * Returns whether the sum of those bytes has recently passed a multiple of {@link
   * #BACKLOG_BYTES}.
   */
  boolean hasRecentBacklog() {
    return System.nanoTime() - lastBacklogNanos < BACKLOG_EXPIRY_NANOS;
  }

  /** Records that a queue has grown by {@code byteCount}, or shrunk, to {@code queueBytes}. */
  void addBytes(long byteCount, long queueBytes) {
    queuedBytes.add(byteCount);
    // Short queues empty at once, and their frames need not touch the account.
    if (Math.max(queueBytes, queueBytes - byteCount) > GUARANTEED_QUEUE_BYTES) {
      account.forceSetBytes(Math.max(0, queuedBytes.sum() - GUARANTEED_QUEUE_BYTES));
    }
  }
}
