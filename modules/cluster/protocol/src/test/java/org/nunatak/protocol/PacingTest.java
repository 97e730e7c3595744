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
}
