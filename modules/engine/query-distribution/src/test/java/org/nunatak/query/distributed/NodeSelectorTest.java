package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSelectorTest {
  private static final int[] REPLICAS = {0, 1, 2};
  private static final double[] EQUAL_WEIGHTS = {1, 1, 1};

  @ParameterizedTest
  @CsvSource({"0, 1", "100000, 1", "150000, 2", "5000000, 3"})
  void usesAsManyReplicasAsHadWork(long rowCount, int expectedCount) {
    assertThat(
            new NodeSelector(EQUAL_WEIGHTS, new long[] {0, rowCount, 0}).selectReplicas(REPLICAS))
        .hasSize(expectedCount);
  }

  @Test
  void nodeWithoutWeightIsChosenOnlyIfThereIsNoOther() {
    NodeSelector selector =
        new NodeSelector(new double[] {0, 0.3, 0.3}, new long[] {0, 1 << 30, 0});
    assertThat(selector.selectReplicas(REPLICAS)).containsExactly(1, 2);
    assertThat(selector.selectHashBuckets(3, 0)).containsOnly(1, 2);
    assertThat(selector.selectReplicas(new int[] {0})).containsExactly(0);
  }

  @Test
  void firstRunUsesAllReplicas() {
    assertThat(new NodeSelector(EQUAL_WEIGHTS, null).selectReplicas(REPLICAS))
        .containsExactly(REPLICAS);
  }

  @Test
  void slowReplicaTakesPartOnlyInLargeStage() {
    double[] weights = {0.3, 0.9, 1.1};
    assertThat(new NodeSelector(weights, new long[3]).selectReplicas(REPLICAS)).containsExactly(2);
    assertThat(new NodeSelector(weights, new long[] {0, 1 << 20, 1 << 20}).selectReplicas(REPLICAS))
        .containsExactlyInAnyOrder(1, 2);
    assertThat(new NodeSelector(weights, new long[] {0, 1 << 25, 1 << 25}).selectReplicas(REPLICAS))
        .containsExactly(REPLICAS);
    assertThat(new NodeSelector(weights, null).selectReplicas(new int[] {0})).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "4000000, 10", "64000000, 40", "1000000000, 47"})
  void hashNodesGrowWithSquareRootOfWorkAndOmitSlowNode(long rowCount, int expectedCount) {
    double[] weights = new double[48];
    Arrays.fill(weights, 1);
    weights[45] = 0.3;
    long[] rowCounts = new long[48];
    rowCounts[7] = rowCount;
    int[] nodes =
        Arrays.stream(new NodeSelector(weights, rowCounts).selectHashBuckets(48, 44))
            .distinct()
            .toArray();
    assertThat(nodes).hasSize(expectedCount).doesNotContain(45);
  }
}
