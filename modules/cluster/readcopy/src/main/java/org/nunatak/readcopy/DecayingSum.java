package org.nunatak.readcopy;

import java.time.Duration;

/** A sum whose terms decay exponentially. Not thread-safe. */
final class DecayingSum {
  private final double lifetimeNanos;
  private double sum;
  private long sumNanos;

  /** A term falls to 1/e in {@code lifetime}. */
  DecayingSum(Duration lifetime) {
    lifetimeNanos = (double) lifetime.toNanos();
  }

  void addValue(double value, long nowNanos) {
    sum = getSum(nowNanos) + value;
    sumNanos = nowNanos;
  }

  double getSum(long nowNanos) {
    return sum == 0 ? 0 : sum * StrictMath.exp((double) (sumNanos - nowNanos) / lifetimeNanos);
  }

  double getRatePerSecond(long nowNanos) {
    return getSum(nowNanos) * 1e9 / lifetimeNanos;
  }
}
