package org.nunatak.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CopyThrottleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** Close to the overflow of the clock. */
  private long nowNanos = Long.MAX_VALUE - 100 * MILLISECOND_NANOS;

  @ParameterizedTest
  @CsvSource({"MOVE, false, 400", "MOVE, true, 1900", "REPAIR, true, 400", "URGENT, true, 0"})
  void delaysByPriorityAndPressure(
      CopyPriority priority, boolean isUnderPressure, long expectedMillis) {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 1000, () -> isUnderPressure);
    throttle.chargeBytes(500, priority);
    nowNanos += 100 * MILLISECOND_NANOS;

    assertThat(throttle.getDelayNanos(priority)).isEqualTo(expectedMillis * MILLISECOND_NANOS);
  }

  @Test
  void savesUpOnlyAShortBurstWhileIdle() {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 1000, () -> false);
    nowNanos += 60_000 * MILLISECOND_NANOS;
    throttle.releaseNanos(throttle.chargeBytes(2000, CopyPriority.MOVE) / 2);

    assertThat(throttle.getDelayNanos(CopyPriority.MOVE)).isEqualTo(950 * MILLISECOND_NANOS);
  }

  @Test
  void hasNoLimitAtRateZeroButObeysThePeer() {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 0, () -> true);
    throttle.chargeBytes(1L << 40, CopyPriority.MOVE);
    assertThat(throttle.getDelayNanos(CopyPriority.MOVE)).isZero();

    throttle.postponeTransfers(MILLISECOND_NANOS);
    assertThat(throttle.getDelayNanos(CopyPriority.MOVE)).isEqualTo(MILLISECOND_NANOS);
  }
}
