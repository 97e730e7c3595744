package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.OverloadController;

class LoadThrottleTest {
  private static final int BATCH_QUAD_COUNT = 5000;
  private static final long BATCH_NANOS = 1_000_000;

  private long nowNanos;
  private final OverloadController controller = new OverloadController(() -> nowNanos, 1);
  private final LoadThrottle throttle = new LoadThrottle(() -> nowNanos, controller);

  /**
   * Returns the quads that an unthrottled rate of 5 million per second is reduced to in a second.
   */
  private long loadForOneSecond(Duration queryLatency) {
    long quadCount = 0;
    for (long endNanos = nowNanos + 1_000_000_000;
        nowNanos < endNanos;
        quadCount += BATCH_QUAD_COUNT) {
      nowNanos += Math.max(BATCH_NANOS, throttle.reserve(BATCH_QUAD_COUNT).toNanos());
      for (int query = 0; query < 20; query++) {
        controller.recordRequest(queryLatency.toNanos());
      }
    }
    return quadCount;
  }

  @Test
  void fallsToTheGuaranteedRateAndRecovers() {
    assertThat(controller.isServingClients()).isFalse();
    throttle.setGuaranteedRate(200_000);
    assertThat(loadForOneSecond(Duration.ofMillis(5))).isEqualTo(5_000_000);
    IntStream.range(0, 3).forEach(_ -> loadForOneSecond(Duration.ofMillis(30)));
    assertThat(controller.isUnderPressure()).isTrue();
    assertThat(controller.isServingClients()).isTrue();
    assertThat(loadForOneSecond(Duration.ofMillis(30))).isBetween(195_000L, 210_000L);
    throttle.setGuaranteedShare(0.25);
    loadForOneSecond(Duration.ofMillis(30));
    assertThat(loadForOneSecond(Duration.ofMillis(30))).isBetween(45_000L, 55_000L);
    IntStream.range(0, 10).forEach(_ -> loadForOneSecond(Duration.ofMillis(5)));
    assertThat(loadForOneSecond(Duration.ofMillis(5))).isEqualTo(5_000_000);
  }
}
