package org.nunatak.placement;

import java.time.Duration;
import java.util.Arrays;

/**
 * An estimate of a noisy rate that changes only when nearly all recent samples contradict it.
 *
 * <p>The estimate is kept between the 10th and the 90th percentile of the last 20 samples, which is
 * a confidence interval of their median. An average would follow every fluctuation, and among
 * thousands of ranges some fluctuation always crosses a threshold. This estimate is constant under
 * steady traffic, so the sum that moves minimize is constant too, and balancing ends.
 */
final class SustainedRate {
  private static final int WINDOW_SAMPLE_COUNT = 20;
  private static final int MIN_SAMPLE_COUNT = 10;

  /** The interval at which nodes report. */
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final double[] samples = new double[WINDOW_SAMPLE_COUNT];
  private long sampleCount;
  private long lastSampleNanos;
  private double rate;

  double getRate() {
    return rate;
  }

  /** Returns whether the rate rests on enough samples, and not only on inherited rates. */
  boolean isMeasured() {
    return sampleCount >= MIN_SAMPLE_COUNT;
  }

  /** Adds the share of a range that a split or a merge has replaced. */
  void addInheritedRate(double inheritedRate) {
    rate += inheritedRate;
  }

  /** Ignores {@code sample} if the previous one is less than a second old. */
  void recordSample(double sample, long nowNanos) {
    if (sampleCount > 0 && nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    lastSampleNanos = nowNanos;
    samples[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = sample;
    if (isMeasured()) {
      double[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SAMPLE_COUNT));
      Arrays.sort(sorted);
      int outlierCount = (sorted.length - 1) / 10;
      rate = Math.clamp(rate, sorted[outlierCount], sorted[sorted.length - 1 - outlierCount]);
    }
  }
}
