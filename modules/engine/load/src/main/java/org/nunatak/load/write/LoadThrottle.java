package org.nunatak.load.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.nunatak.runtime.OverloadController;

/**
 * Limits the rate of all loads on a node while it is under pressure. Thread-safe.
 *
 * <p>Each interval under pressure halves the rate, down to the guaranteed one; each other interval
 * raises it by a quarter, until the limit is lifted.
 */
public final class LoadThrottle {
  /** The quads per second that a load may always process, on all of its nodes together. */
  public static final long DEFAULT_GUARANTEED_RATE = 500_000;

  private static final long INTERVAL_NANOS = OverloadController.INTERVAL.toNanos();
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MAX_LIMITED_RATE = 1e7;
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final LongSupplier clock;
  private final OverloadController overloadController;
  private long guaranteedRate = DEFAULT_GUARANTEED_RATE;
  private double guaranteedShare = 1;
  private double rateLimit = UNLIMITED;
  private long intervalStartNanos;
  private long intervalQuadCount;
  private long nextStartNanos;

  LoadThrottle(LongSupplier clock, OverloadController overloadController) {
    this.clock = clock;
    this.overloadController = overloadController;
    intervalStartNanos = clock.getAsLong();
    nextStartNanos = intervalStartNanos;
  }

  /** Sets the quads per second that a load always gets. */
  public synchronized void setGuaranteedRate(long newGuaranteedRate) {
    checkArgument(newGuaranteedRate > 0, "guaranteed rate %s is not positive", newGuaranteedRate);
    guaranteedRate = newGuaranteedRate;
  }

  /** Sets the fraction of the guaranteed rate that the loads on this node are entitled to. */
  synchronized void setGuaranteedShare(double share) {
    guaranteedShare = share;
    rateLimit = Math.max(rateLimit, guaranteedRate * share);
  }

  /** Accounts for work on {@code quadCount} quads and sleeps until the rate limit allows it. */
  public void acquire(long quadCount) {
    Uninterruptibles.sleepUninterruptibly(reserve(quadCount));
  }

  synchronized Duration reserve(long quadCount) {
    long now = clock.getAsLong();
    updateRateLimit(now);
    intervalQuadCount += quadCount;
    long delayNanos = rateLimit == UNLIMITED ? 0 : Math.max(0, nextStartNanos - now);
    nextStartNanos = now + delayNanos + (long) (quadCount * NANOS_PER_SECOND / rateLimit);
    return Duration.ofNanos(delayNanos);
  }

  private void updateRateLimit(long now) {
    long elapsedNanos = now - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    double rate = intervalQuadCount * NANOS_PER_SECOND / elapsedNanos;
    if (overloadController.isUnderPressure()) {
      rateLimit = Math.max(guaranteedRate * guaranteedShare, Math.min(rateLimit, rate) / 2);
    } else {
      rateLimit =
          elapsedNanos > 10 * INTERVAL_NANOS || rateLimit > MAX_LIMITED_RATE
              ? UNLIMITED
              : rateLimit * 1.25;
    }
    intervalStartNanos = now;
    intervalQuadCount = 0;
  }
}
