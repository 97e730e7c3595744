package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StolenCpuMeterTest {
  @Test
  void theFractionIsOfDemandedTimeAndOutlastsIdlePeriods() {
    StolenCpuMeter meter = new StolenCpuMeter();
    assertThat(meter.addSample("cpu  100 0 0 0 0 0 0 100 0 0")).isZero();
    double fraction = meter.addSample("cpu  200100 0 100000 900000 0 0 0 100100 0 0");
    assertThat(fraction).isBetween(0.24, 0.25);
    assertThat(meter.addSample("cpu  200100 0 100000 9900000 0 0 0 100100 0 0"))
        .isEqualTo(fraction);
  }
}
