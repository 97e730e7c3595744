package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeSummaryTest {
  private final Random random = new Random(1);

  @Test
  void coversEveryChangedStatement() {
    LogRecord.Commit first = drawCommit(300);
    LogRecord.Commit second = drawCommit(300);

    ChangeSummary summary = ChangeSummary.summarizeRecords(List.of(first, second));

    assertThat(summary.keys()).isSorted().doesNotHaveDuplicates();
    for (long[] quads :
        List.of(first.adds(), first.retractions(), second.adds(), second.retractions())) {
      for (int offset = 0; offset < quads.length; offset += 4) {
        assertThat(summary.mayChangePattern(Arrays.copyOfRange(quads, offset, offset + 4)))
            .isTrue();
      }
    }
    assertThat(summary.mayChangePattern(Arrays.copyOf(drawQuads(1), 4))).isFalse();
  }

  @Test
  void countsOnlyDistinctKeysTowardsTheLimit() {
    LogRecord commit = drawCommit(300);

    assertThat(ChangeSummary.summarizeRecords(Collections.nCopies(50, commit)).keys())
        .isNotNull()
        .isEqualTo(ChangeSummary.summarizeRecords(List.of(commit)).keys());
  }

  @Test
  void retainsOnlyThePredicatesBeyondTheKeyLimit() {
    for (int quadCount : new int[] {1_100, 10_000}) {
      ChangeSummary summary = ChangeSummary.summarizeRecords(List.of(drawCommit(quadCount)));

      assertThat(summary.keys()).isNull();
      assertThat(summary.predicates()).containsExactlyInAnyOrder(1, 2, 3);
    }
  }

  /** Returns a commit of {@code quadCount} adds and as many retractions. */
  private LogRecord.Commit drawCommit(int quadCount) {
    return new LogRecord.Commit(
        TransactionId.createRandom(random), drawQuads(quadCount), drawQuads(quadCount));
  }

  /** Half of the quads are in the graph of the preceding one. */
  private long[] drawQuads(int quadCount) {
    long[] quads = random.longs(4L * quadCount, 1, Long.MAX_VALUE).toArray();
    for (int offset = 0; offset < quads.length; offset += 4) {
      quads[offset + 1] = random.nextLong(1, 4);
      if (offset > 0 && random.nextBoolean()) {
        quads[offset + 3] = quads[offset - 1];
      }
    }
    return quads;
  }
}
