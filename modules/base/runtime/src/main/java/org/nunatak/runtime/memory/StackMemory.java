package org.nunatak.runtime.memory;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.nunatak.runtime.Deadline;

/**
 * The account of large thread stacks, which are outside the heap like direct buffers. Thread-safe.
 */
public final class StackMemory {
  private static final long MAX_STACK_BYTES = 64 << 20;
  private static final int STACK_HEAP_DIVISOR = 9;
  private static final int TOTAL_HEAP_DIVISOR = 64;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final long maxStackBytes;
  private final MemoryAccount account;

  /** Only the oldest waiter polls, so that small stacks cannot starve a large one. */
  private final Semaphore waiterLock = new Semaphore(1, /* fair= */ true);

  StackMemory(MemoryAccount directAccount, long heapBytes) {
    maxStackBytes = Math.min(MAX_STACK_BYTES, heapBytes / STACK_HEAP_DIVISOR);
    account =
        directAccount.openChild("stacks", Math.max(maxStackBytes, heapBytes / TOTAL_HEAP_DIVISOR));
  }

  public long getMaxStackBytes() {
    return maxStackBytes;
  }

  /** Waits for {@code stackBytes} until {@code deadline}. The caller closes the account. */
  public MemoryAccount reserveStack(long stackBytes, Deadline deadline) {
    MemoryAccount stack = account.openChild("a stack");
    deadline.acquirePermits(waiterLock, 1);
    try {
      while (!stack.tryReserveBytes(stackBytes, Priority.REQUIRED)) {
        deadline.checkActive();
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } finally {
      waiterLock.release();
    }
    return stack;
  }
}
