package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;

/**
 * The token bucket of one {@link WorkClass} on one node. Costs are nanoseconds of one core, so
 * rates are cores. A worker charges each step, of at most a few MiB or a second, and waits before
 * the next one. Thread-safe and lock-free, because event loops share it with background threads.
 */
public final class WorkAccount {
  /** The cost of sending or receiving a byte, so that one core transfers 125 MB/s. */
  public static final int NANOS_PER_BYTE = 8;

  private static final long ACTIVITY_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The total costs that were charged, and that the rate has granted, at {@code updateNanos}. */
  private record Balance(long updateNanos, long chargedCost, long grantedCost) {}

  final WorkClass workClass;
  private final LongSupplier nanoClock;
  private final ToDoubleFunction<WorkAccount> allocator;
  private final AtomicReference<Balance> balance;
  private volatile double guaranteedCores;
  private volatile double maxCores = Double.POSITIVE_INFINITY;
  private volatile long activityEndNanos;

  WorkAccount(
      WorkClass workClass, LongSupplier nanoClock, ToDoubleFunction<WorkAccount> allocator) {
    this.workClass = workClass;
    this.nanoClock = nanoClock;
    this.allocator = allocator;
    guaranteedCores = workClass.guaranteedCores;
    activityEndNanos = nanoClock.getAsLong();
    balance = new AtomicReference<>(new Balance(activityEndNanos, 0, 0));
  }

  /** Sets the rate that this class gets however slow requests are. */
  public void setGuaranteedCores(double cores) {
    checkArgument(cores > 0, "guaranteed cores are %s, expected a positive number", cores);
    guaranteedCores = cores;
  }

  /** Limits this class even on an idle node. A {@code bytesPerSecond} of 0 is no limit. */
  public void setMaxByteRate(long bytesPerSecond) {
    maxCores =
        bytesPerSecond == 0 ? Double.POSITIVE_INFINITY : bytesPerSecond / 1e9 * NANOS_PER_BYTE;
  }

  /** Returns the current rate, which is infinite if nothing limits it. */
  public double getAllocatedCores() {
    return Math.min(maxCores, allocator.applyAsDouble(this));
  }

  /** Returns the total cost that has been charged. */
  public long getChargedNanos() {
    return requireNonNull(balance.get()).chargedCost;
  }

  /** Returns how long the next step must wait at the current rate, or 0. */
  public long getDelayNanos() {
    return chargeNanos(0);
  }

  /** Charges a transfer of {@code byteCount} bytes, and returns {@link #getDelayNanos}. */
  public long chargeBytes(long byteCount) {
    return chargeNanos(byteCount * NANOS_PER_BYTE);
  }

  /** Charges {@code costNanos} of one thread's work, and returns {@link #getDelayNanos}. */
  public long chargeNanos(long costNanos) {
    double cores = getAllocatedCores();
    Balance updated = updateBalance(costNanos, cores);
    return computeDelayNanos(updated, updated.chargedCost, cores);
  }

  /**
   * Charges {@code costNanos}, and blocks until all earlier charges are granted. Threads thus
   * proceed in the order of their calls.
   */
  public void acquireNanos(long costNanos) {
    acquireNanos(costNanos, Deadline.createUnlimited());
  }

  /** Like the other form, but throws when {@code deadline} passes or is cancelled. */
  public void acquireNanos(long costNanos, Deadline deadline) {
    long earlierCost = updateBalance(costNanos, getAllocatedCores()).chargedCost - costNanos;
    while (true) {
      deadline.checkActive();
      double cores = getAllocatedCores();
      long delayNanos = computeDelayNanos(updateBalance(0, cores), earlierCost, cores);
      if (delayNanos == 0) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(Math.min(delayNanos, OverloadController.INTERVAL.toNanos())));
    }
  }

  double getGuaranteedCores() {
    return Math.min(guaranteedCores, maxCores);
  }

  /** Returns whether the class has charged work within about a second, or waits for a grant. */
  public boolean isActive() {
    return isActive(nanoClock.getAsLong());
  }

  /** Returns whether the class is waiting for its charges to be granted, or was a moment ago. */
  boolean isActive(long nowNanos) {
    return activityEndNanos - nowNanos > 0;
  }

  private Balance updateBalance(long costNanos, double cores) {
    long nowNanos = nanoClock.getAsLong();
    Balance updated =
        balance.updateAndGet(previous -> {
          long elapsedNanos = Math.max(0, nowNanos - previous.updateNanos);
          long chargedCost = previous.chargedCost + costNanos;
          long grantedCost =
              Double.isInfinite(cores)
                  ? chargedCost
                  : previous.chargedCost
                      + (long)
                          Math.min(
                              cores * workClass.burstNanos,
                              cores * elapsedNanos + (previous.grantedCost - previous.chargedCost));
          return new Balance(previous.updateNanos + elapsedNanos, chargedCost, grantedCost);
        });
    if (costNanos > 0 || updated.grantedCost < updated.chargedCost) {
      activityEndNanos =
          nowNanos
              + computeDelayNanos(updated, updated.chargedCost, cores)
              + ACTIVITY_TIMEOUT_NANOS;
    }
    return updated;
  }

  private static long computeDelayNanos(Balance current, long totalCost, double cores) {
    return (long) (Math.max(0, totalCost - current.grantedCost) / cores);
  }
}
