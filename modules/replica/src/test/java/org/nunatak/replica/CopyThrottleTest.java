package org.nunatak.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CopyThrottleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** Close to the overflow of the clock. */
  private long nowNanos = Long.MAX_VALUE - 100 * MILLISECOND_NANOS;

  @Test
  void delaysByTheChargedBytesLessTheRefundedOnes() {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 1000);
    throttle.chargeBytes(500);
    throttle.refundBytes(200);
    nowNanos += 100 * MILLISECOND_NANOS;

    assertThat(throttle.getDelayNanos()).isEqualTo(200 * MILLISECOND_NANOS);
  }

  @Test
  void savesUpOnlyAShortBurstWhileIdle() {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 1000);
    nowNanos += 60_000 * MILLISECOND_NANOS;
    throttle.chargeBytes(1000);

    assertThat(throttle.getDelayNanos()).isEqualTo(950 * MILLISECOND_NANOS);
  }

  @Test
  void hasNoLimitAtRateZeroButObeysThePeer() {
    CopyThrottle throttle = new CopyThrottle(() -> nowNanos, 0);
    throttle.chargeBytes(1L << 40);
    assertThat(throttle.getDelayNanos()).isZero();

    throttle.postponeTransfers(MILLISECOND_NANOS);
    assertThat(throttle.getDelayNanos()).isEqualTo(MILLISECOND_NANOS);
  }
}
