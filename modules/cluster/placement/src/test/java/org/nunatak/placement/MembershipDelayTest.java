package org.nunatak.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class MembershipDelayTest {
  private final MembershipDelay delay = new MembershipDelay(Duration.ofSeconds(10));

  @Test
  void waitsAfterAReturn() {
    assertThat(isSteadyAt(100, true)).isFalse();
    assertThat(isSteadyAt(160, true)).isFalse();
    assertThat(isSteadyAt(161, false)).isFalse();
    assertThat(isSteadyAt(162, false)).isTrue();
  }

  @Test
  void aFlappingNodePostponesBalancingOnlyForTheRepairDelay() {
    for (int second = 100; second < 130; second += 2) {
      assertThat(isSteadyAt(second, true)).isFalse();
      assertThat(isSteadyAt(second + 1, false)).isEqualTo(second > 110);
    }
  }

  private boolean isSteadyAt(int second, boolean hasUnreachableNode) {
    delay.addObservation(Duration.ofSeconds(second).toNanos(), hasUnreachableNode, false);
    return delay.isSteady();
  }
}
