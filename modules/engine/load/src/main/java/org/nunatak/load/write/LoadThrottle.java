package org.nunatak.load.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Limits the rate of all loads on a node while its queries are slow. Thread-safe.
 *
 * <p>An interval is under pressure if more than 1% of its queries, and more than one, exceed the
 * latency target. Each such interval halves the rate, down to the guaranteed one; each other
 * interval raises it by a quarter, until the limit is lifted.
 */
public final class LoadThrottle {
  /** The quads per second that a load may always process, on all of its nodes together. */
  public static final long DEFAULT_GUARANTEED_RATE = 500_000;

  public static final Duration DEFAULT_LATENCY_TARGET = Duration.ofMillis(20);

  private static final long INTERVAL_NANOS = 200_000_000;
  private static final long SERVING_HOLD_NANOS = 5_000_000_000L;
  private static final int MIN_SERVING_REQUESTS_PER_SECOND = 10;
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MAX_LIMITED_RATE = 1e7;
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final LongSupplier clock;
  private final LongAdder queryCount = new LongAdder();
  private final LongAdder slowQueryCount = new LongAdder();
  private volatile long latencyTargetNanos = DEFAULT_LATENCY_TARGET.toNanos();
  private long guaranteedRate = DEFAULT_GUARANTEED_RATE;
  private double guaranteedShare = 1;
  private double rateLimit = UNLIMITED;
  private boolean isUnderPressure;
  private long intervalStartNanos;
  private long intervalQuadCount;
  private long nextStartNanos;
  private long servingEndNanos;

  LoadThrottle() {
    this(System::nanoTime);
  }

  LoadThrottle(LongSupplier clock) {
    this.clock = clock;
    intervalStartNanos = clock.getAsLong();
    nextStartNanos = intervalStartNanos;
    servingEndNanos = intervalStartNanos;
  }

  /** Sets the quads per second that a load always gets, and the query p99 to aim for. */
  public synchronized void configure(long newGuaranteedRate, Duration latencyTarget) {
    checkArgument(newGuaranteedRate > 0, "guaranteed rate %s is not positive", newGuaranteedRate);
    guaranteedRate = newGuaranteedRate;
    latencyTargetNanos = latencyTarget.toNanos();
  }

  /** Sets the fraction of the guaranteed rate that the loads on this node are entitled to. */
  synchronized void setGuaranteedShare(double share) {
    guaranteedShare = share;
    rateLimit = Math.max(rateLimit, guaranteedRate * share);
  }

  /** Records a completed query or update. */
  public void recordQueryLatency(long latencyNanos) {
    queryCount.increment();
    if (latencyNanos > latencyTargetNanos) {
      slowQueryCount.increment();
    }
  }

  /** Returns whether queries missed the latency target in the last interval. */
  public synchronized boolean isUnderPressure() {
    updateRateLimit(clock.getAsLong());
    return isUnderPressure;
  }

  /** Returns whether the node has had more than occasional requests in the last few seconds. */
  synchronized boolean isServingClients() {
    long now = clock.getAsLong();
    updateRateLimit(now);
    return servingEndNanos - now > 0;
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
    long requestCount = queryCount.sumThenReset();
    if (requestCount * NANOS_PER_SECOND / elapsedNanos >= MIN_SERVING_REQUESTS_PER_SECOND) {
      servingEndNanos = now + SERVING_HOLD_NANOS;
    }
    isUnderPressure = slowQueryCount.sumThenReset() > Math.max(1, requestCount / 100);
    if (isUnderPressure) {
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
