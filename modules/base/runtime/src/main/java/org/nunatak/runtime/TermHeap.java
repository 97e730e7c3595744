package org.nunatak.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The heap for the term bytes that threads hold while they decode, compute or write them, which
 * they take through a {@link HeapReservation}. Thread-safe.
 *
 * <p>All threads share a pool. One thread at a time may also use an overdraft, which fits the
 * longest terms. That thread never waits, so threads that hold some bytes and wait for more cannot
 * deadlock.
 */
public final class TermHeap {
  /** The instance of this process, whose nodes all use one heap. */
  public static final TermHeap PROCESS = new TermHeap(Runtime.getRuntime().maxMemory());

  private static final long DEADLINE_CHECK_INTERVAL_MILLIS = 20;

  /** The bytes that one reservation has been granted. Guarded by the heap. */
  static final class Grant {
    final Thread thread = Thread.currentThread();
    final Deadline deadline;
    final Duration stallTimeout;
    long poolBytes;
    long overdraftBytes;

    Grant(Deadline deadline, Duration stallTimeout) {
      this.deadline = deadline;
      this.stallTimeout = stallTimeout;
    }
  }

  private final long poolLimitBytes;
  private final long overdraftLimitBytes;
  private long poolBytes;
  private long overdraftBytes;

  /** The grant that opened the current overdraft. Others of its thread may add to it. */
  private @Nullable Grant overdraftOwner;

  private long overdraftStartNanos;

  public TermHeap(long heapBytes) {
    poolLimitBytes = heapBytes / 10;
    overdraftLimitBytes = heapBytes / 4;
  }

  /** Returns the bytes that all reservations together have been granted. */
  public synchronized long getUsedBytes() {
    return poolBytes + overdraftBytes;
  }

  /** Returns the most that one thread can rely on. */
  long getThreadLimitBytes() {
    return overdraftLimitBytes;
  }

  StoreException createLimitFailure() {
    return new StoreException(
        StoreException.Code.LIMIT_EXCEEDED,
        "the strings that the request needs at once exceed the limit of %d bytes on this node"
            .formatted(overdraftLimitBytes));
  }

  /** Adds {@code byteCount} to {@code grant}; see {@link HeapReservation#reserveBytes}. */
  synchronized void acquireBytes(Grant grant, long byteCount) {
    long startNanos = System.nanoTime();
    while (!tryAddToPool(grant, byteCount, grant.poolBytes + grant.overdraftBytes + byteCount)) {
      Grant owner = overdraftOwner;
      if (owner == null || owner.thread.equals(grant.thread)) {
        addToOverdraft(grant, byteCount);
        return;
      }
      grant.deadline.checkActive();
      long nowNanos = System.nanoTime();
      long stalledNanos = Math.min(nowNanos - startNanos, nowNanos - overdraftStartNanos);
      // Another thread of the same request may be waiting for the request's own client.
      if (stalledNanos > grant.stallTimeout.toNanos() && !owner.deadline.equals(grant.deadline)) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE, "other requests hold the node's memory for terms");
      }
      awaitRelease();
    }
  }

  /** Takes {@code byteCount} from {@code grant}, and moves its overdraft to the pool if it fits. */
  synchronized void releaseBytes(Grant grant, long byteCount) {
    long fromPool = Math.max(0, byteCount - grant.overdraftBytes);
    grant.poolBytes -= fromPool;
    poolBytes -= fromPool;
    long keptBytes = grant.overdraftBytes - (byteCount - fromPool);
    if (tryAddToPool(grant, keptBytes, grant.poolBytes + keptBytes)) {
      keptBytes = 0;
    }
    overdraftBytes -= grant.overdraftBytes - keptBytes;
    grant.overdraftBytes = keptBytes;
    if (overdraftBytes == 0) {
      overdraftOwner = null;
    }
    notifyAll();
  }

  /** Large grants may fill only half of the pool, so that they never displace small ones. */
  private boolean tryAddToPool(Grant grant, long byteCount, long grantedBytes) {
    long limitBytes = grantedBytes > poolLimitBytes / 8 ? poolLimitBytes / 2 : poolLimitBytes;
    if (poolBytes + byteCount > limitBytes) {
      return false;
    }
    poolBytes += byteCount;
    grant.poolBytes += byteCount;
    return true;
  }

  private void addToOverdraft(Grant grant, long byteCount) {
    if (overdraftBytes + byteCount > overdraftLimitBytes) {
      throw createLimitFailure();
    }
    if (overdraftOwner == null) {
      overdraftOwner = grant;
      overdraftStartNanos = System.nanoTime();
    }
    overdraftBytes += byteCount;
    grant.overdraftBytes += byteCount;
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private void awaitRelease() {
    try {
      wait(DEADLINE_CHECK_INTERVAL_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the request was interrupted");
    }
  }
}
