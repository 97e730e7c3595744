package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SustainedRateTest {
  private final SustainedRate rate = new SustainedRate();
  private long nowNanos;

  @Test
  void keepsTheInheritedRateUntilItIsMeasured() {
    rate.addInheritedRate(70);
    recordSamples(100, 9);
    assertThat(rate.getRate()).isEqualTo(70);
    recordSamples(100, 1);
    assertThat(rate.getRate()).isEqualTo(100);
  }

  @Test
  void ignoresABurstAndFollowsALastingChange() {
    recordSamples(100, 20);
    recordSamples(5000, 15);
    recordSamples(100, 20);
    assertThat(rate.getRate()).isEqualTo(100);
    recordSamples(5000, 19);
    assertThat(rate.getRate()).isEqualTo(5000);
    recordSamples(0, 19);
    assertThat(rate.getRate()).isZero();
  }

  @Test
  void staysNearlyConstantUnderNoise() {
    Random random = new Random(1);
    random.doubles(300, 50, 150).forEach(sample -> recordSamples(sample, 1));
    double settledRate = rate.getRate();
    assertThat(settledRate).isBetween(70.0, 130.0);
    for (int second = 0; second < 600; second++) {
      recordSamples(random.nextDouble(50, 150), 1);
      assertThat(rate.getRate()).isBetween(settledRate - 15, settledRate + 15);
    }
  }

  private void recordSamples(double sample, int count) {
    for (int index = 0; index < count; index++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      rate.recordSample(sample, nowNanos);
    }
  }
}
