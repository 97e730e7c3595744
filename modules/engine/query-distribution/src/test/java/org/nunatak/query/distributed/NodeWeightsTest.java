package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.query.distributed.NodeWeights.Task;

class NodeWeightsTest {
  private static final long ROW_COUNT = 1_000_000;
  private static final long TASK_NANOS = 20_000_000;

  private long nowNanos;
  private final NodeWeights weights = new NodeWeights(() -> nowNanos);

  @Test
  void learnsSlowNodeWithinTenStagesAndForgetsIt() {
    recordStages(new Task(3, ROW_COUNT, 3 * TASK_NANOS));
    assertThat(weights.getWeight(3)).isBetween(0.33, 0.45);
    assertThat(weights.getWeight(0)).isEqualTo(1);
    nowNanos += TimeUnit.MINUTES.toNanos(5);
    assertThat(weights.getWeight(3)).isBetween(0.95, 1.0);
  }

  @Test
  void nodeWithFrequentKeyIsNotSlow() {
    recordStages(new Task(3, 3 * ROW_COUNT, 3 * TASK_NANOS));
    assertThat(weights.getWeight(3)).isBetween(0.85, 1.0);
  }

  @Test
  void nodeWithFewRowsIsNotMeasured() {
    recordStages(new Task(3, ROW_COUNT / 5, TASK_NANOS));
    assertThat(weights.getWeight(3)).isEqualTo(1);
  }

  private void recordStages(Task unusualTask) {
    List<Task> tasks = new ArrayList<>(List.of(unusualTask));
    IntStream.range(0, 3).forEach(node -> tasks.add(new Task(node, ROW_COUNT, TASK_NANOS)));
    IntStream.range(0, 10).forEach(_ -> weights.recordTasks(tasks));
  }
}
