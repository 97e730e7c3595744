package org.nunatak.query.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashNodeCountTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "4000000, 10", "64000000, 40"})
  void growsWithTheSquareRootOfTheWork(double rowCount, int expectedCount) {
    assertThat(StagePlanner.countHashNodes(rowCount)).isEqualTo(expectedCount);
  }
}
