package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSelectorTest {
  private static final BitSet REPLICAS = KeyDividerTest.createNodes(0b111);

  @ParameterizedTest
  @CsvSource({"0, 1", "100000, 1", "150000, 2", "5000000, 3"})
  void usesAsManyReplicasAsHaveWork(long rowCount, int expectedCount) {
    assertThat(createSelector(1, 1, 1).selectReplicas(REPLICAS, (double) rowCount))
        .hasSize(expectedCount);
  }

  @Test
  void nodeWithoutWeightIsChosenOnlyIfThereIsNoOther() {
    NodeSelector selector =
        new NodeSelector(new double[] {0, 0.3, 0.3}, KeyDividerTest.createNodes(0b110), 1);

    assertThat(selector.selectReplicas(REPLICAS, 1 << 30)).containsExactly(1, 2);
    assertThat(selector.selectWorkers(3).stream()).containsOnly(1, 2);
    assertThat(selector.selectReplicas(KeyDividerTest.createNodes(1), 1 << 30)).containsExactly(0);
  }

  @Test
  void slowReplicaTakesPartOnlyInLargeStage() {
    NodeSelector selector = createSelector(0.3, 0.9, 1.1);

    assertThat(selector.selectHelpers(REPLICAS).stream()).containsExactly(1, 2);
    assertThat(selector.selectReplicas(REPLICAS, 0)).containsExactly(2);
    assertThat(selector.selectReplicas(REPLICAS, 1 << 21)).containsExactlyInAnyOrder(1, 2);
    assertThat(selector.selectReplicas(REPLICAS, 1 << 26)).containsExactly(0, 1, 2);
    assertThat(selector.selectReplicas(KeyDividerTest.createNodes(1), 0)).containsExactly(0);
  }

  @Test
  void reservedReplicasHelpOnlyTheLastWorkerOfALargeStage() {
    double reserved = NodeSelector.RESERVED_WEIGHT;
    NodeSelector oneWorker =
        new NodeSelector(
            new double[] {1, reserved, reserved}, KeyDividerTest.createNodes(0b001), 0);
    NodeSelector twoWorkers =
        new NodeSelector(new double[] {1, 1, reserved}, KeyDividerTest.createNodes(0b011), 0);

    assertThat(oneWorker.selectReplicas(REPLICAS, 1 << 21)).containsExactly(0);
    assertThat(oneWorker.selectReplicas(REPLICAS, 1 << 26)).containsExactly(0, 1, 2);
    assertThat(oneWorker.selectHelpers(REPLICAS).stream()).containsExactly(0, 1, 2);
    assertThat(twoWorkers.selectHelpers(REPLICAS).stream()).containsExactly(0, 1);
    assertThat(twoWorkers.selectReplicas(REPLICAS, 1 << 26)).containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "10, 10", "48, 47"})
  void workersOmitSlowNode(int nodeCount, int expectedCount) {
    double[] weights = new double[48];
    Arrays.fill(weights, 1);
    weights[45] = 0.3;
    NodeSelector selector =
        new NodeSelector(weights, KeyDividerTest.createNodes((1L << 48) - 1), 44);

    assertThat(selector.selectWorkers(nodeCount).stream())
        .hasSize(expectedCount)
        .doesNotContain(45);
  }

  private static NodeSelector createSelector(double... weights) {
    return new NodeSelector(weights, REPLICAS, 0);
  }
}
