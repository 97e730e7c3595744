package org.nunatak.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowLimitTest {
  private static final List<@Nullable Object> LOW = AnswerRows.createRow("a", 1);
  private static final List<@Nullable Object> TIED = AnswerRows.createRow("b", 2);
  private static final List<@Nullable Object> OTHER_TIED = AnswerRows.createRow("c", 2);
  private static final List<@Nullable Object> HIGH = AnswerRows.createRow("d", 3);
  private static final List<List<@Nullable Object>> CANDIDATES =
      List.of(LOW, TIED, OTHER_TIED, HIGH);

  @Test
  void unsortedLimitPermitsAnySubsetOfItsSize() {
    RowLimit limit = new RowLimit(2, RowLimit.UNSORTED, false);
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, LOW))).isTrue();
    assertThat(limit.permits(CANDIDATES, List.of(HIGH))).isFalse();
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, HIGH))).isFalse();
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, AnswerRows.createRow("e", 1)))).isFalse();
  }

  @Test
  void sortedLimitLeavesOnlyTiesToTheStore() {
    RowLimit limit = new RowLimit(2, 1, true);
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, TIED))).isTrue();
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, OTHER_TIED))).isTrue();
    assertThat(limit.permits(CANDIDATES, List.of(TIED, HIGH))).isFalse();
    assertThat(limit.permits(CANDIDATES, List.of(HIGH, LOW))).isFalse();
  }
}
