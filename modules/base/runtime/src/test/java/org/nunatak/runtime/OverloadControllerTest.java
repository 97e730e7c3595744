package org.nunatak.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OverloadControllerTest {
  private static final int CORE_COUNT = 4;
  private static final long TARGET_NANOS = OverloadController.DEFAULT_LATENCY_TARGET.toNanos();

  private long nowNanos = Long.MAX_VALUE - 1;
  private final OverloadController controller = new OverloadController(() -> nowNanos, CORE_COUNT);

  private void runInterval(int fastCount, int slowCount) {
    for (int index = 0; index < fastCount + slowCount; index++) {
      controller.recordRequest(index < fastCount ? TARGET_NANOS : TARGET_NANOS + 1);
    }
    nowNanos += OverloadController.INTERVAL.toNanos();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 1, false", "0, 2, true", "990, 10, false", "989, 11, true"})
  void pressureNeedsOverOnePercentOfSlowRequests(int fastCount, int slowCount, boolean expected) {
    runInterval(fastCount, slowCount);
    assertThat(controller.isUnderPressure()).isEqualTo(expected);
  }

  @Test
  void pressureFollowsTheLatencyTarget() {
    controller.setLatencyTarget(Duration.ofSeconds(1));
    runInterval(0, 100);
    assertThat(controller.isUnderPressure()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100, true", "100, false", "0, true", "0, false"})
  void pressureEndsOneIntervalAfterItsCause(int laterFastCount, boolean isPolled) {
    runInterval(0, 100);
    if (isPolled) {
      assertThat(controller.isUnderPressure()).isTrue();
    }
    runInterval(laterFastCount, 0);
    assertThat(controller.isUnderPressure()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "4, 0.5, false", "8, 1, true", "800, 1, true"})
  void requestLoadIsRelativeToTheCoreCount(
      int fastCount, double expectedLoad, boolean expectsBusy) {
    runInterval(fastCount, 0);
    assertThat(controller.getRequestLoad()).isEqualTo(expectedLoad);
    assertThat(controller.isBusy()).isEqualTo(expectsBusy);
  }

  @Test
  void servingIgnoresOccasionalRequestsAndLastsFiveSeconds() {
    runInterval(1, 0);
    assertThat(controller.isServingClients()).isFalse();
    runInterval(2, 0);
    assertThat(controller.isServingClients()).isTrue();
    nowNanos += Duration.ofSeconds(4).toNanos();
    assertThat(controller.isServingClients()).isTrue();
    assertThat(controller.getRequestLoad()).isZero();
    nowNanos += Duration.ofSeconds(1).toNanos();
    assertThat(controller.isServingClients()).isFalse();
  }
}
