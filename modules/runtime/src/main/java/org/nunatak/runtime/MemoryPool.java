package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Accounts for the bytes in use within one limit. Thread-safe. */
public final class MemoryPool {
  private record Waiter(long byteCount, CompletableFuture<Reservation> future) {}

  private final String name;
  private final long limitBytes;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long usedBytes;

  public MemoryPool(String name, long limitBytes) {
    this.name = name;
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Reserves {@code byteCount} if it fits now. The caller later passes it to {@link #release}. */
  public synchronized boolean tryReserve(long byteCount) {
    checkArgument(byteCount >= 0, "byteCount %s is negative", byteCount);
    if (byteCount > limitBytes - usedBytes) {
      return false;
    }
    usedBytes += byteCount;
    return true;
  }

  /**
   * Reserves {@code byteCount} once it fits, in request order. Cancelling the future withdraws the
   * request. It fails with {@code LIMIT_EXCEEDED} if {@code byteCount} exceeds the whole pool.
   */
  public CompletableFuture<Reservation> reserve(long byteCount) {
    if (byteCount > limitBytes) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              "%d bytes exceed the %s memory limit of %d bytes; raise --memory"
                  .formatted(byteCount, name, limitBytes)));
    }
    CompletableFuture<Reservation> future = new CompletableFuture<>();
    synchronized (this) {
      waiters.add(new Waiter(byteCount, future));
    }
    release(0);
    return future;
  }

  /** Returns {@code byteCount} to the pool and serves the waiting requests that then fit. */
  public void release(long byteCount) {
    List<Waiter> servedWaiters = new ArrayList<>();
    synchronized (this) {
      checkState(
          byteCount <= usedBytes, "released %s of %s used bytes of %s", byteCount, usedBytes, name);
      usedBytes -= byteCount;
      for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
        if (!waiter.future().isDone()) {
          if (!tryReserve(waiter.byteCount())) {
            break;
          }
          servedWaiters.add(waiter);
        }
        waiters.remove();
      }
    }
    for (Waiter waiter : servedWaiters) {
      Reservation reservation = new Reservation(waiter.byteCount());
      if (!waiter.future().complete(reservation)) {
        reservation.close();
      }
    }
  }

  /** Reserved bytes, which the first close releases. */
  public final class Reservation implements AutoCloseable {
    private final AtomicLong byteCount;

    private Reservation(long byteCount) {
      this.byteCount = new AtomicLong(byteCount);
    }

    @Override
    public void close() {
      release(byteCount.getAndSet(0));
    }
  }
}
