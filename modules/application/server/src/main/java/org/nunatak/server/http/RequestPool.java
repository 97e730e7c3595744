package org.nunatak.server.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The memory of all HTTP connections and requests of a node. Large reservations may fill less of it
 * than small ones, so that exports or stalled uploads never displace point queries. Thread-safe.
 */
public final class RequestPool {
  /** A kind of reservation, and the part of the pool that may be in use once it is granted. */
  enum Tier {
    SMALL(100),
    CONNECTION(90),
    /** Also any input that a client has yet to complete. */
    MEDIUM(80),
    LARGE(60);

    private final int limitPercent;

    Tier(int limitPercent) {
      this.limitPercent = limitPercent;
    }

    static Tier forSize(long byteCount) {
      return byteCount <= 256 << 10 ? SMALL : byteCount <= 1 << 20 ? MEDIUM : LARGE;
    }
  }

  /** How long after a refusal the pool counts as exhausted. */
  private static final Duration EXHAUSTION_DURATION = Duration.ofSeconds(10);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(5);
  private static final int POOL_BYTES_PER_WAITER = 1 << 20;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Semaphore waiterPermits;
  private volatile long lastRefusalNanos = System.nanoTime() - EXHAUSTION_DURATION.toNanos();

  public RequestPool(long limitBytes) {
    this.limitBytes = limitBytes;
    this.waiterPermits = new Semaphore((int) (limitBytes / POOL_BYTES_PER_WAITER));
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /**
   * Returns the most that one request reserves. A request that needs more excludes a second one of
   * its size, and takes the excess from the part of the heap that belongs to no pool.
   */
  long getRequestLimitBytes() {
    return limitBytes * 2 / 5;
  }

  /** Returns whether memory that only makes a request faster may be reserved. */
  boolean hasLowUtilization() {
    return usedBytes.get() < limitBytes / 4;
  }

  boolean isExhausted() {
    return System.nanoTime() - lastRefusalNanos < EXHAUSTION_DURATION.toNanos();
  }

  /** Never blocks. */
  boolean tryReserve(long byteCount, Tier tier) {
    return tryAdd(byteCount, tier) || recordRefusal();
  }

  /** Repeats a failed {@link #tryAdd} until {@code endNanos}, unless too many requests wait. */
  boolean awaitReservation(long byteCount, Tier tier, long endNanos) {
    if (!waiterPermits.tryAcquire()) {
      return recordRefusal();
    }
    try {
      // Waiters poll, so that a release, which every request makes, has nobody to notify.
      while (System.nanoTime() - endNanos < 0) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        if (tryAdd(byteCount, tier)) {
          return true;
        }
      }
      return recordRefusal();
    } finally {
      waiterPermits.release();
    }
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  /** Like {@link #tryReserve}, but a failure does not count as a refusal. */
  boolean tryAdd(long byteCount, Tier tier) {
    long usedLimit = limitBytes * tier.limitPercent / 100 - byteCount;
    for (long used = usedBytes.get(); used <= usedLimit; used = usedBytes.get()) {
      if (usedBytes.compareAndSet(used, used + byteCount)) {
        return true;
      }
    }
    return false;
  }

  private boolean recordRefusal() {
    lastRefusalNanos = System.nanoTime();
    return false;
  }
}
