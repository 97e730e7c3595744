package org.nunatak.sequencer.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.PeerHealth;

final class SlowNodeDetectorTest {
  private final SlowNodeDetector detector = new SlowNodeDetector(new PeerHealth(() -> 0));

  @Test
  void nodesOnEquallyBusyHostsAreNotContended() {
    detector.setStolenFractions(Map.of(1L, 0.3, 2L, 0.31, 3L, 0.33));
    assertThat(List.of(1L, 2L, 3L)).noneMatch(detector::isContended);
  }

  @Test
  void aContendedNodeStaysSoUntilItIsWellBelowTheLimit() {
    assertThat(
            Stream.of(0.04, 0.1, 0.04, 0.01)
                .map(fraction -> {
                  detector.setStolenFractions(Map.of(1L, 0.0, 2L, 0.0, 3L, fraction));
                  return detector.isContended(3L);
                }))
        .containsExactly(false, true, true, false);
  }
}
