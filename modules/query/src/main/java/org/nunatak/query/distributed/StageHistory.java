package org.nunatak.query.distributed;

import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.Map;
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

  void recordStage(Stage stage, List<NodeWeights.Task> tasks) {
    weights.recordTasks(tasks);
    tasksByStage.put(stage.output(), tasks);
  }

  /** Returns a selector among {@code nodes}, for the next run of {@code stage}. */
  NodeSelector createSelector(Stage stage, List<Peer> nodes, boolean usesAllNodes) {
    List<NodeWeights.Task> tasks = usesAllNodes ? null : tasksByStage.get(stage.output());
    long[] rowCounts = null;
    if (tasks != null) {
      Map<Long, Long> rowCountsByNode =
          tasks.stream()
              .collect(
                  Collectors.toMap(NodeWeights.Task::nodeId, NodeWeights.Task::processedRowCount));
      rowCounts =
          nodes.stream()
              .mapToLong(node -> rowCountsByNode.getOrDefault(node.nodeId(), 0L))
              .toArray();
    }
    return new NodeSelector(
        nodes.stream().mapToDouble(node -> weights.getWeight(node.nodeId())).toArray(), rowCounts);
  }
}
