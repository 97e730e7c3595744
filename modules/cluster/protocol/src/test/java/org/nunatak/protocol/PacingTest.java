package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PacingTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "5, 0", "6, 1500", "12, 3000", "16, 3000"})
  void directRoundsAreSpacedOnceThereAreNonVoters(int nodeCount, long expectedMicros) {
    assertThat(Pacing.getDirectRoundInterval(nodeCount)).hasNanos(1000 * expectedMicros);
  }

  @ParameterizedTest
  @CsvSource({"3, 13, 32", "6, 25, 48", "18, 22, 57.6", "19, 22, 16"})
  void aLeaderWithManyRelaysTakesFewerDirectCommits(
      int relayCount, int memberCount, double expectedRoundSize) {
    assertThat(Pacing.scaleRoundSize(32, new RelayFanOut(relayCount, memberCount)))
        .isEqualTo(expectedRoundSize);
  }
}
