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

  /** The part of the pool that idle connections and small waiters are assumed to keep in use. */
  private static final int BASELINE_PERCENT = 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The sum of the reservations whose size is that of {@link Tier#MEDIUM}. */
  private final AtomicLong mediumBytes = new AtomicLong();

  private final Semaphore waiterPermits;
  private volatile long lastRefusalNanos = System.nanoTime() - EXHAUSTION_DURATION.toNanos();

  /** The bytes that waiting requests hold, without small reservations. Written under the lock. */
  private volatile long waiterBytes;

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

  /**
   * Repeats a failed {@link #tryExtend} until {@code endNanos} for a request that holds {@code
   * heldBytes}, unless too many requests wait or they could deadlock.
   */
  boolean awaitReservation(long byteCount, Tier tier, long heldBytes, long endNanos) {
    long countedBytes = Tier.forSize(heldBytes) == Tier.SMALL ? 0 : heldBytes;
    if (!tryAddWaiter(byteCount, tier, countedBytes)) {
      return recordRefusal();
    }
    try {
      // Waiters poll, so that a release, which every request makes, has nobody to notify.
      while (System.nanoTime() - endNanos < 0) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        if (tryExtend(byteCount, tier, heldBytes)) {
          return true;
        }
      }
      return recordRefusal();
    } finally {
      removeWaiter(countedBytes);
    }
  }

  /** The newest waiter must fit beside the older ones, which can then proceed in reverse order. */
  private synchronized boolean tryAddWaiter(long byteCount, Tier tier, long heldBytes) {
    boolean mayDeadlock =
        heldBytes > 0
            && waiterBytes + heldBytes + byteCount
                > limitBytes * (tier.limitPercent - BASELINE_PERCENT) / 100;
    if (mayDeadlock || !waiterPermits.tryAcquire()) {
      return false;
    }
    waiterBytes += heldBytes;
    return true;
  }

  private synchronized void removeWaiter(long heldBytes) {
    waiterBytes -= heldBytes;
    waiterPermits.release();
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  void recordResize(long oldBytes, long newBytes) {
    long difference = countMediumBytes(newBytes) - countMediumBytes(oldBytes);
    if (difference != 0) {
      mediumBytes.addAndGet(difference);
    }
  }

  private static long countMediumBytes(long reservedBytes) {
    return Tier.forSize(reservedBytes) == Tier.MEDIUM ? reservedBytes : 0;
  }

  /**
   * Like {@link #tryAdd}, for a request that holds {@code heldBytes}. While a started request
   * waits, new medium ones get only the share that large ones cannot use. They would otherwise take
   * all released memory, and keep the pool above the limit of {@link Tier#LARGE}.
   */
  boolean tryExtend(long byteCount, Tier tier, long heldBytes) {
    boolean yieldsToWaiters =
        tier == Tier.MEDIUM
            && waiterBytes > 0
            && Tier.forSize(heldBytes) == Tier.SMALL
            && mediumBytes.get()
                > limitBytes * (Tier.MEDIUM.limitPercent - Tier.LARGE.limitPercent) / 100;
    return !yieldsToWaiters && tryAdd(byteCount, tier);
  }

  /** Like {@link #tryReserve}, but a failure does not count as a refusal. */
  private boolean tryAdd(long byteCount, Tier tier) {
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
