package org.nunatak.query.distributed;

import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.stage.Stage;
import org.nunatak.rpc.Peer;

/** What this node has measured in the stages that it coordinated. Thread-safe. */
final class StageHistory {
  private final NodeWeights weights = new NodeWeights(System::nanoTime);

  /** The tasks of the last run of each stage, by the stage's output. They end with their plan. */
  private final Map<ExchangeStep, List<NodeWeights.Task>> tasksByStage =
      new MapMaker().weakKeys().makeMap();

  /** A task that its backups replaced counts as an average one that took twice the stage's time. */
  void recordStage(Stage stage, StageTasks finished, List<Peer> nodes) {
    List<NodeWeights.Task> tasks = new ArrayList<>();
    for (StageTasks.Output output : finished.getOutputs()) {
      if (finished.isOriginal(output.task())) {
        tasks.add(
            new NodeWeights.Task(
                nodes.get(output.task().node()).nodeId(),
                output.result().processedRowCount(),
                output.result().elapsedNanos()));
      }
    }
    long meanRowCount =
        (long) tasks.stream().mapToLong(NodeWeights.Task::processedRowCount).average().orElse(0);
    for (StageTasks.Task task : finished.getReplacedTasks()) {
      tasks.add(
          new NodeWeights.Task(
              nodes.get(task.node()).nodeId(), meanRowCount, 2 * finished.getElapsedNanos()));
    }
    weights.recordTasks(tasks);
    tasksByStage.put(stage.output(), tasks);
  }

  /** Returns a selector among {@code nodes}, for the next run of {@code stage}. */
  NodeSelector createSelector(
      Stage stage, List<Peer> nodes, Predicate<Peer> takesTasks, boolean usesAllNodes) {
    List<NodeWeights.Task> tasks = usesAllNodes ? null : tasksByStage.get(stage.output());
    long[] rowCounts = null;
    if (tasks != null) {
      Map<Long, Long> rowCountsByNode =
          tasks.stream()
              .collect(
                  Collectors.toMap(
                      NodeWeights.Task::nodeId, NodeWeights.Task::processedRowCount, Long::sum));
      rowCounts =
          nodes.stream()
              .mapToLong(node -> rowCountsByNode.getOrDefault(node.nodeId(), 0L))
              .toArray();
    }
    return new NodeSelector(
        nodes.stream()
            .mapToDouble(node -> takesTasks.test(node) ? weights.getWeight(node.nodeId()) : 0)
            .toArray(),
        rowCounts);
  }
}
