package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "3000, 3, true",
    "3000, 12, false",
    "16000, 1, true",
    "24000, 1, false",
    "240, 100, false"
  })
  void preTouchesHeapsOnlyIfTheyFitInHalfOfTheMachine(
      long heapMebibytes, int nodeCount, boolean expected) {
    assertThat(JvmOptions.shouldPreTouch(heapMebibytes << 20, nodeCount, 64L << 30))
        .isEqualTo(expected);
  }
}
