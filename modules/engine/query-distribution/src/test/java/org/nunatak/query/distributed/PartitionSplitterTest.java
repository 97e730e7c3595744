package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionSplitterTest {
  private static final int NODE_COUNT = 20;
  private static final int SENDER_COUNT = 50;

  @Test
  void frequentKeyIsSpreadAndEachRowRunsOnce() {
    long[][] rowCounts = createRowCounts(200_000);
    long[] loads = new long[NODE_COUNT];

    for (TaskPart part : splitPartitions(rowCounts, (1L << NODE_COUNT) - 1, 0)) {
      for (int sender = 0; sender < SENDER_COUNT; sender++) {
        if (part.senders() == null || part.senders().get(sender)) {
          assertThat(rowCounts[part.destination()][sender]).isPositive();
          loads[part.node()] += rowCounts[part.destination()][sender];
          rowCounts[part.destination()][sender] = 0;
        }
      }
    }

    assertThat(Arrays.stream(loads).sum()).isEqualTo(29_000_000);
    assertThat(Longs.max(loads)).isLessThan(1_900_000);
  }

  @Test
  void rowsForOwnersStayOnTheirReplicas() {
    assertThat(splitPartitions(createRowCounts(200_000), 0b111_000, 0))
        .filteredOn(part -> part.destination() == 3)
        .extracting(TaskPart::node)
        .containsExactlyInAnyOrder(3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "200000, 10000000"})
  void evenPartitionsAndThoseWithLargeTablesStayWhole(long frequentRowCount, long tableRowCount) {
    assertThat(
            splitPartitions(
                createRowCounts(frequentRowCount), (1L << NODE_COUNT) - 1, tableRowCount))
        .hasSize(NODE_COUNT);
  }

  private static long[][] createRowCounts(long frequentRowCount) {
    long[][] rowCounts = new long[NODE_COUNT][SENDER_COUNT];
    for (int node = 0; node < NODE_COUNT; node++) {
      Arrays.fill(rowCounts[node], node == 3 ? frequentRowCount : 20_000);
    }
    return rowCounts;
  }

  private static List<TaskPart> splitPartitions(
      long[][] rowCounts, long replicaMask, long tableRowCount) {
    return new PartitionSplitter(
            Collections.nCopies(NODE_COUNT, KeyDividerTest.createNodes(replicaMask)),
            10_000,
            rowCounts)
        .splitPartitions(_ -> tableRowCount);
  }
}
