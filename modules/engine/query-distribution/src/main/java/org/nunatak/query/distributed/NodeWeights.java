package org.nunatak.query.distributed;

import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.nunatak.rpc.Peer;

/**
 * The speeds of the nodes, relative to their median. A stage waits for its slowest node, so one
 * that is slower or busier than the others gets fewer rows in later stages, or none. Thread-safe.
 */
final class NodeWeights {
  private static final double MIN_WEIGHT = 0.25;
  private static final double MAX_WEIGHT = 1.5;

  /** The share of one task's deviation that is adopted. The time of a task varies by a third. */
  private static final double GAIN = 0.15;

  /** A weight returns to 1 in about this time, so that a node that gets no rows is tried again. */
  private static final double DECAY_NANOS = 90e9;

  /** A task with fewer rows mostly waits for messages. */
  private static final long MIN_MEASURED_ROW_COUNT = 100_000;

  /** The fixed cost of a task, as a share of the median task's rows. */
  private static final double FIXED_COST_SHARE = 0.25;

  private static final int MIN_COMPARED_TASK_COUNT = 3;

  /** The work that one node has done in a stage. */
  record Task(long nodeId, long processedRowCount, long elapsedNanos) {}

  private record Estimate(double logWeight, long updateNanos) {}

  private final LongSupplier nanoClock;
  private final Map<Long, Estimate> estimatesByNode = new ConcurrentHashMap<>();

  NodeWeights(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  double getWeight(long nodeId) {
    Estimate estimate = estimatesByNode.get(nodeId);
    return estimate == null
        ? 1
        : Math.exp(
            estimate.logWeight
                * Math.exp((estimate.updateNanos - nanoClock.getAsLong()) / DECAY_NANOS));
  }

  /**
   * A node whose only tasks were replaced counts as an average one that took twice the stage's
   * time.
   */
  void recordStage(StageTasks finished, List<Peer> nodes) {
    Map<Long, Task> tasksByNode = new HashMap<>();
    finished
        .streamOutputs()
        .forEach(output -> {
          long nodeId = nodes.get(output.task().node()).nodeId();
          tasksByNode.merge(
              nodeId,
              new Task(nodeId, output.result().processedRowCount(), output.endNanos()),
              (first, second) ->
                  new Task(
                      nodeId,
                      first.processedRowCount + second.processedRowCount,
                      Math.max(first.elapsedNanos, second.elapsedNanos)));
        });
    long meanRowCount =
        (long) tasksByNode.values().stream().mapToLong(Task::processedRowCount).average().orElse(0);
    finished
        .streamReplacedNodes()
        .mapToObj(node ->
            new Task(nodes.get(node).nodeId(), meanRowCount, 2 * finished.getElapsedNanos()))
        .forEach(task -> tasksByNode.putIfAbsent(task.nodeId, task));
    recordTasks(List.copyOf(tasksByNode.values()));
  }

  /** Compares the rows per second of those tasks of a stage that had a full share of its rows. */
  void recordTasks(List<Task> tasks) {
    List<Task> large =
        tasks.stream().filter(task -> task.processedRowCount >= MIN_MEASURED_ROW_COUNT).toList();
    if (large.size() < MIN_COMPARED_TASK_COUNT) {
      return;
    }
    double medianRowCount = computeMedian(large, Task::processedRowCount);
    ToDoubleFunction<Task> computeRate =
        task ->
            (task.processedRowCount + FIXED_COST_SHARE * medianRowCount)
                / (task.elapsedNanos + 1.0);
    double medianRate = computeMedian(large, computeRate);
    for (Task task : large) {
      double weight = getWeight(task.nodeId);
      if (task.processedRowCount >= medianRowCount * Math.min(1, weight) / 2) {
        double sample = computeRate.applyAsDouble(task) / medianRate;
        double newWeight =
            Math.clamp(weight * Math.pow(sample / weight, GAIN), MIN_WEIGHT, MAX_WEIGHT);
        estimatesByNode.put(task.nodeId, new Estimate(Math.log(newWeight), nanoClock.getAsLong()));
      }
    }
  }

  private static double computeMedian(List<Task> tasks, ToDoubleFunction<Task> function) {
    return Quantiles.median().compute(tasks.stream().mapToDouble(function).toArray());
  }
}
