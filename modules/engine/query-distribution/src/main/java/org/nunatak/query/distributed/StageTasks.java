package org.nunatak.query.distributed;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.TaskResult;

/**
 * The tasks of one stage. Each partition of the input has an original task, and if that is late or
 * fails, backups that divide it. Whichever finishes first, the original or all backups, supplies
 * the partition's rows, and the other results are ignored. Performs no I/O.
 */
final class StageTasks {
  /** No partition is late until this share has finished, which bounds the repeated work. */
  private static final double MIN_FINISHED_FRACTION = 0.75;

  /** A task is late after this multiple of the median time, and {@link #MIN_DELAY_NANOS}. */
  private static final double LATE_FACTOR = 1.4;

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * Only the replicas of the same keys have tasks of equal size. One repeats a whole task, which
   * takes as long as its own did, so it first waits that long again.
   */
  private static final long REPLICA_LATE_FACTOR = 2;

  private static final long MIN_REPLICA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The input {@code keys} and the rows for the destination {@code partition}, run on {@code node}.
   */
  record Task(int index, int partition, int node, ScanSlice keys) {}

  /** A task whose rows count. */
  record Output(Task task, TaskResult result) {}

  private static final class Partition {
    final Task original;
    final List<ScanSlice> slices;
    final List<Task> backups = new ArrayList<>();
    final List<Output> backupOutputs = new ArrayList<>();
    @Nullable Task failedTask;

    Partition(Task original, List<ScanSlice> slices) {
      this.original = original;
      this.slices = slices;
    }

    boolean isRunning(Task task) {
      return !task.equals(failedTask)
          && backupOutputs.stream().noneMatch(output -> output.task.index == task.index);
    }

    boolean hasFailed() {
      return failedTask != null;
    }
  }

  private final @Nullable List<BitSet> replicasByPartition;
  private final long startNanos;
  private final Map<Integer, Partition> openPartitions = new TreeMap<>();
  private final List<Output> outputs = new ArrayList<>();
  private final List<Task> replacedTasks = new ArrayList<>();

  /** The nodes that have finished their task, fastest first. */
  private final Deque<Integer> idleNodes = new ArrayDeque<>();

  /** The ascending time from the start until each finished partition had finished. */
  private final List<Long> elapsedNanos = new ArrayList<>();

  private final Map<Integer, Long> elapsedNanosByNode = new HashMap<>();
  private int taskCount;

  /** See {@link StagePlacement#replicasByNode}. */
  StageTasks(@Nullable List<BitSet> replicasByPartition, long startNanos) {
    this.replicasByPartition = replicasByPartition;
    this.startNanos = startNanos;
  }

  /** Returns the original task of a partition. Backups may run each of {@code slices} by itself. */
  Task addPartition(int partition, int node, List<ScanSlice> slices) {
    Task task = new Task(taskCount++, partition, node, ScanSlice.mergeSlices(slices));
    openPartitions.put(partition, new Partition(task, slices));
    return task;
  }

  void recordResult(Task task, TaskResult result, long nowNanos) {
    Partition partition = openPartitions.get(task.partition);
    if (!replacedTasks.contains(task)) {
      idleNodes.add(task.node);
      elapsedNanosByNode.put(task.node, nowNanos - startNanos);
    }
    if (partition == null) {
      return;
    }
    if (isOriginal(task)) {
      outputs.add(new Output(task, result));
    } else {
      partition.backupOutputs.add(new Output(task, result));
      if (partition.backupOutputs.size() < partition.backups.size()) {
        return;
      }
      outputs.addAll(partition.backupOutputs);
      replacedTasks.add(partition.original);
    }
    openPartitions.remove(task.partition);
    elapsedNanos.add(nowNanos - startNanos);
  }

  /**
   * Returns whether the stage can finish without {@code task}, and changes nothing otherwise. A
   * partition survives one failed task.
   */
  boolean recordFailure(Task task) {
    Partition partition = openPartitions.get(task.partition);
    if (partition == null || task.equals(partition.failedTask)) {
      return true;
    }
    long failedCount = 1 + openPartitions.values().stream().filter(Partition::hasFailed).count();
    // With more failures, a new attempt on the remaining nodes divides the work better.
    if (partition.hasFailed() || 2 * failedCount >= getPartitionCount()) {
      return false;
    }
    partition.failedTask = task;
    return true;
  }

  /** Returns the backups that should start now. */
  List<Task> createBackups(long nowNanos) {
    boolean isLate =
        !isFinished()
            && elapsedNanos.size() >= MIN_FINISHED_FRACTION * getPartitionCount()
            && nowNanos - startNanos
                > LATE_FACTOR * elapsedNanos.get(getPartitionCount() / 2) + MIN_DELAY_NANOS;
    List<Partition> partitions =
        openPartitions.values().stream()
            .filter(partition -> partition.backups.isEmpty() && (isLate || partition.hasFailed()))
            .toList();
    if (replicasByPartition == null) {
      return divideAmongIdleNodes(partitions.stream().limit(idleNodes.size()).toList());
    }
    List<Task> backups = new ArrayList<>();
    for (Partition partition : partitions) {
      Task original = partition.original;
      findBackupNode(partition, replicasByPartition.get(original.partition), nowNanos)
          .ifPresent(node -> {
            idleNodes.remove(node);
            partition.backups.add(new Task(taskCount++, original.partition, node, original.keys));
            backups.addAll(partition.backups);
          });
    }
    return backups;
  }

  /** A failed task goes to a node that must read remotely only if no replica can take it. */
  private Optional<Integer> findBackupNode(Partition partition, BitSet replicas, long nowNanos) {
    Optional<Integer> replica = idleNodes.stream().filter(replicas::get).findFirst();
    if (!partition.hasFailed()) {
      long medianNanos = elapsedNanos.get(getPartitionCount() / 2);
      return replica.filter(node ->
          nowNanos - startNanos
              > MIN_REPLICA_DELAY_NANOS
                  + REPLICA_LATE_FACTOR
                      * Math.max(medianNanos, elapsedNanosByNode.getOrDefault(node, 0L)));
    }
    return replica.isPresent() || streamAwaitedTasks().anyMatch(task -> replicas.get(task.node))
        ? replica
        : Optional.ofNullable(idleNodes.peekFirst());
  }

  private List<Task> divideAmongIdleNodes(List<Partition> partitions) {
    int nodesPerPartition = idleNodes.size() / Math.max(1, partitions.size());
    List<Task> backups = new ArrayList<>();
    for (Partition partition : partitions) {
      int slicesPerTask = Math.ceilDiv(partition.slices.size(), nodesPerPartition);
      for (List<ScanSlice> slices : Lists.partition(partition.slices, slicesPerTask)) {
        partition.backups.add(
            new Task(
                taskCount++,
                partition.original.partition,
                idleNodes.removeFirst(),
                ScanSlice.mergeSlices(slices)));
      }
      backups.addAll(partition.backups);
    }
    return backups;
  }

  /** Returns whether some partition is unfinished, but no task can finish it and none can start. */
  boolean isBlocked() {
    return !isFinished()
        && idleNodes.isEmpty()
        && openPartitions.values().stream()
            .allMatch(partition -> partition.hasFailed() && partition.backups.isEmpty());
  }

  /** Returns the tasks of unfinished partitions that have neither failed nor returned a result. */
  Stream<Task> streamAwaitedTasks() {
    return openPartitions.values().stream()
        .flatMap(open ->
            Stream.concat(Stream.of(open.original), open.backups.stream()).filter(open::isRunning));
  }

  boolean isAwaited(Task task) {
    return openPartitions.containsKey(task.partition);
  }

  boolean isOriginal(Task task) {
    return task.index < getPartitionCount();
  }

  boolean isFinished() {
    return openPartitions.isEmpty();
  }

  List<Output> getOutputs() {
    return outputs;
  }

  /** Returns the original tasks whose backups finished first. */
  List<Task> getReplacedTasks() {
    return replacedTasks;
  }

  int getPartitionCount() {
    return openPartitions.size() + elapsedNanos.size();
  }

  int getTaskCount() {
    return taskCount;
  }

  long getElapsedNanos() {
    return elapsedNanos.isEmpty() ? 0 : elapsedNanos.getLast();
  }
}
