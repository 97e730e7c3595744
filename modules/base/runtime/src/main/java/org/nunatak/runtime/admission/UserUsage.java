package org.nunatak.runtime.admission;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all requests of one user hold on a node. A client without credentials is known by its
 * address. Thread-safe.
 */
public final class UserUsage {
  private static final Duration MEASUREMENT_LIFETIME = Duration.ofSeconds(2);

  private final String name;
  private volatile UserLimits limits;
  private final AtomicLong memoryBytes = new AtomicLong();
  final AtomicInteger requestCount = new AtomicInteger();
  final AtomicInteger longQueryCount = new AtomicInteger();
  private volatile double busyCoreCount;
  private volatile long measurementNanos;

  UserUsage(String name, UserLimits limits) {
    this.name = name;
    this.limits = limits;
  }

  public String getName() {
    return name;
  }

  public UserLimits getLimits() {
    return limits;
  }

  void setLimits(UserLimits newLimits) {
    limits = newLimits;
  }

  public long getMemoryBytes() {
    return memoryBytes.get();
  }

  /** Returns the new sum. */
  public long addMemoryBytes(long byteCount) {
    return memoryBytes.addAndGet(byteCount);
  }

  public int getRequestCount() {
    return requestCount.get();
  }

  public int getLongQueryCount() {
    return longQueryCount.get();
  }

  /** Returns the CPU time per second that the user's long queries have recently used. */
  public double getBusyCoreCount() {
    // Blocked queries take no measurements.
    return System.nanoTime() - measurementNanos < MEASUREMENT_LIFETIME.toNanos()
        ? busyCoreCount
        : 0;
  }

  public void setBusyCoreCount(double coreCount) {
    busyCoreCount = coreCount;
    measurementNanos = System.nanoTime();
  }
}
