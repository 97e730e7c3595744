package org.nunatak.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HostContentionTest {
  private final HostContention contention = new HostContention();

  @Test
  void nodesOnEquallyBusyHostsAreNotContended() {
    contention.setStolenFractions(Map.of(1L, 0.3, 2L, 0.31, 3L, 0.33));
    assertThat(contention.getContendedIds()).isEmpty();
  }

  @Test
  void aContendedNodeStaysSoUntilItIsWellBelowTheLimit() {
    assertThat(
            Stream.of(0.04, 0.1, 0.04, 0.01)
                .map(fraction -> {
                  contention.setStolenFractions(Map.of(1L, 0.0, 2L, 0.0, 3L, fraction));
                  return contention.getContendedIds().contains(3L);
                }))
        .containsExactly(false, true, true, false);
  }
}
