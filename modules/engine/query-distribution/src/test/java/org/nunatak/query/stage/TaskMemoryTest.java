package org.nunatak.query.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskMemoryTest {
  @ParameterizedTest
  @CsvSource({"0, 900, 1", "0, 2500, 3", "1, 0, 4", "0, 1000000, 16"})
  void keysAreDividedIfTheMedianPartitionWouldSpill(
      double heldSourceShare, long tableRowCount, int expectedCount) {
    long[] sourceRowCounts = {4000, 1_000_000, 4000};
    long[] tableRowCounts = {tableRowCount, 1_000_000, tableRowCount};

    assertThat(
            new TaskMemory(1000, heldSourceShare).countKeyShares(sourceRowCounts, tableRowCounts))
        .isEqualTo(expectedCount);
  }
}
