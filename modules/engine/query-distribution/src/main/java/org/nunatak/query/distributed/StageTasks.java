package org.nunatak.query.distributed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.nunatak.query.distributed.StageMessages.TaskResult;

/**
 * The tasks of one stage. Each partition of the input has an original task, and if that is late or
 * fails, backups that divide it. Whichever finishes first, the original or all backups, supplies
 * the partition's rows, and the other results are ignored. Performs no I/O.
 */
final class StageTasks {
  /** No partition is late until this share has finished, which bounds the repeated work. */
  private static final double MIN_FINISHED_FRACTION = 0.75;

  /** A task is late after this multiple of the usual time, and {@link #MIN_DELAY_NANOS}. */
  private static final double LATE_FACTOR = 1.4;

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Fewer backups take half of the usual time or more, and so rarely beat a slow node. */
  private static final int MIN_FAST_BACKUP_COUNT = 3;

  private static final double SLOW_BACKUP_LATE_FACTOR = 2;

  private static final long MIN_SLOW_BACKUP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The {@code keys} and the exchanged rows of {@code partition}, run on {@code node}. */
  record Task(int index, int partition, int node, ScanSlice keys) {}

  /** A task whose rows count. */
  record Output(Task task, TaskResult result) {}

  /** Tasks that together compute one partition. */
  private static final class TaskGroup {
    final long startNanos;
    final List<Task> runningTasks = new ArrayList<>();
    final List<Output> outputs = new ArrayList<>();

    /** Whether the group may still finish, but is not waited for. */
    boolean isAbandoned;

    TaskGroup(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private static final class Partition {
    final int index;
    final List<ScanSlice> slices;
    final BitSet replicas;
    final List<TaskGroup> groups = new ArrayList<>();

    /** Empty until a group has finished. */
    List<Output> outputs = List.of();

    boolean hasFailed;

    Partition(int index, List<ScanSlice> slices, BitSet replicas) {
      this.index = index;
      this.slices = slices;
      this.replicas = replicas;
    }

    Stream<TaskGroup> streamAwaitedGroups() {
      return groups.stream().filter(group -> !group.isAbandoned);
    }

    void abandonGroups() {
      groups.forEach(group -> group.isAbandoned = true);
    }
  }

  private final long startNanos;
  private final List<Partition> partitions = new ArrayList<>();
  private final Set<Partition> openPartitions = new LinkedHashSet<>();
  private final List<Task> tasks = new ArrayList<>();
  private final List<TaskGroup> groupsByTask = new ArrayList<>();

  /** The time of the first task of each node that has finished one, fastest first. */
  private final Map<Integer, Long> elapsedNanosByNode = new LinkedHashMap<>();

  /** The nodes that have failed a task, lost rows, or been overtaken by backups. */
  private final BitSet avoidedNodes = new BitSet();

  private long elapsedNanos;

  StageTasks(long startNanos) {
    this.startNanos = startNanos;
  }

  /**
   * Returns the original task of the next partition.
   *
   * @param slices the parts that backups may each run by itself
   * @param replicas the nodes for backups
   */
  Task addPartition(int node, List<ScanSlice> slices, BitSet replicas) {
    Partition partition = new Partition(partitions.size(), slices, replicas);
    partitions.add(partition);
    openPartitions.add(partition);
    return startGroup(partition, List.of(node), startNanos).getFirst();
  }

  private List<Task> startGroup(Partition partition, List<Integer> nodes, long nowNanos) {
    TaskGroup group = new TaskGroup(nowNanos);
    partition.groups.add(group);
    for (List<ScanSlice> slices :
        Lists.partition(partition.slices, Math.ceilDiv(partition.slices.size(), nodes.size()))) {
      tasks.add(
          new Task(
              tasks.size(),
              partition.index,
              nodes.get(group.runningTasks.size()),
              ScanSlice.mergeSlices(slices)));
      group.runningTasks.add(tasks.getLast());
      groupsByTask.add(group);
    }
    return List.copyOf(group.runningTasks);
  }

  void recordResult(Task task, TaskResult result, long nowNanos) {
    Partition partition = partitions.get(task.partition);
    TaskGroup group = groupsByTask.get(task.index);
    elapsedNanosByNode.putIfAbsent(task.node, nowNanos - group.startNanos);
    group.runningTasks.remove(task);
    group.outputs.add(new Output(task, result));
    if (group.runningTasks.isEmpty()
        && partition.groups.contains(group)
        && openPartitions.remove(partition)) {
      partition
          .streamAwaitedGroups()
          .flatMap(late -> late.runningTasks.stream())
          .filter(this::isOriginal)
          .forEach(late -> avoidedNodes.set(late.node));
      partition.outputs = group.outputs;
      partition.abandonGroups();
      elapsedNanos = nowNanos - startNanos;
    }
  }

  /**
   * Returns whether the stage can finish without {@code task}, and changes nothing otherwise. A
   * partition survives one failed task, if another node can repeat it.
   */
  boolean recordFailure(Task task) {
    if (!isAwaited(task)) {
      return true;
    }
    Partition partition = partitions.get(task.partition);
    long failedCount = 1 + openPartitions.stream().filter(open -> open.hasFailed).count();
    BitSet failedNodes = new BitSet();
    failedNodes.set(task.node);
    // With more failures, a new attempt on the remaining nodes divides the work better.
    if (partition.hasFailed
        || !canFinishWithout(failedNodes)
        || ((failedCount > 1 || partition.replicas.isEmpty())
            && 2 * failedCount >= partitions.size())) {
      return false;
    }
    partition.hasFailed = true;
    avoidedNodes.set(task.node);
    abandonTask(task);
    return true;
  }

  /**
   * Returns whether a node is left for each partition that is open or has rows on {@code
   * excludedNodes}. Backups run only on replicas and on nodes that have had a task of this stage.
   */
  boolean canFinishWithout(BitSet excludedNodes) {
    IntPredicate isUsable = node -> !avoidedNodes.get(node) && !excludedNodes.get(node);
    return tasks.stream().mapToInt(Task::node).anyMatch(isUsable)
        || partitions.stream()
            .filter(partition ->
                openPartitions.contains(partition)
                    || findHolders(partition.outputs).intersects(excludedNodes))
            .allMatch(partition -> partition.replicas.stream().anyMatch(isUsable));
  }

  /** Repeats {@code task} through no fault of its node. */
  void abandonTask(Task task) {
    groupsByTask.get(task.index).isAbandoned = true;
  }

  /** Repeats the running tasks, because they may be waiting for rows that are lost. */
  void abandonRunningTasks() {
    openPartitions.forEach(Partition::abandonGroups);
  }

  /** Computes the partitions again of which one of {@code lostNodes} holds rows. */
  void discardOutputs(BitSet lostNodes) {
    avoidedNodes.or(lostNodes);
    for (Partition partition : partitions) {
      partition
          .streamAwaitedGroups()
          .filter(group -> findHolders(group.outputs).intersects(lostNodes))
          .forEach(group -> group.isAbandoned = true);
      partition.groups.removeIf(group -> findHolders(group.outputs).intersects(lostNodes));
      if (findHolders(partition.outputs).intersects(lostNodes)) {
        partition.outputs = List.of();
        openPartitions.add(partition);
      }
    }
  }

  /** Returns the nodes from which rows of {@code outputs} must be pulled. */
  static BitSet findHolders(List<Output> outputs) {
    BitSet nodes = new BitSet();
    outputs.stream()
        .filter(output -> !output.result.isInline())
        .forEach(output -> nodes.set(output.task.node));
    return nodes;
  }

  /** Returns the tasks that should start now, for partitions that are late or have no task. */
  List<Task> createBackups(long nowNanos) {
    boolean allowsLateBackups =
        partitions.size() - openPartitions.size() >= MIN_FINISHED_FRACTION * partitions.size();
    long medianNanos = allowsLateBackups ? computeMedianNanos(_ -> true) : 0;
    List<Partition> duePartitions =
        openPartitions.stream()
            .filter(partition ->
                !hasAwaitedTask(partition)
                    || (allowsLateBackups && isLate(partition, medianNanos, nowNanos)))
            .toList();
    if (duePartitions.isEmpty()) {
      return List.of();
    }
    BitSet busyNodes = new BitSet();
    streamAwaitedTasks().forEach(task -> busyNodes.set(task.node));
    Multiset<BitSet> competitorCounts =
        HashMultiset.create(Lists.transform(duePartitions, due -> due.replicas));
    List<Task> backups = new ArrayList<>();
    for (Partition partition : duePartitions) {
      List<Integer> nodes = listBackupNodes(partition, busyNodes);
      int nodeCount = Math.ceilDiv(nodes.size(), competitorCounts.remove(partition.replicas, 1));
      if (nodeCount > 0) {
        List<Task> started = startGroup(partition, nodes.subList(0, nodeCount), nowNanos);
        started.forEach(task -> busyNodes.set(task.node));
        backups.addAll(started);
      }
    }
    return List.copyOf(backups);
  }

  /** Only the replicas of the same keys have tasks of equal size, and most others may be empty. */
  private boolean isLate(Partition partition, long medianNanos, long nowNanos) {
    List<TaskGroup> groups = partition.streamAwaitedGroups().toList();
    if (groups.size() > 1 || partition.hasFailed) {
      return false;
    }
    long usualNanos = Math.max(medianNanos, computeMedianNanos(partition.replicas::get));
    return nowNanos - groups.getFirst().startNanos
        > (Math.min(partition.slices.size(), partition.replicas.cardinality() - 1)
                >= MIN_FAST_BACKUP_COUNT
            ? LATE_FACTOR * usualNanos + MIN_DELAY_NANOS
            : SLOW_BACKUP_LATE_FACTOR * usualNanos + MIN_SLOW_BACKUP_DELAY_NANOS);
  }

  private long computeMedianNanos(IntPredicate isCounted) {
    List<Long> nanos =
        Maps.filterKeys(elapsedNanosByNode, isCounted::test).values().stream().toList();
    return nanos.isEmpty() ? 0 : nanos.get(nanos.size() / 2);
  }

  /** A task goes to a node that must read remotely only if no replica can take it. */
  private List<Integer> listBackupNodes(Partition partition, BitSet busyNodes) {
    int originalNode = tasks.get(partition.index).node;
    List<Integer> idleNodes =
        Streams.concat(
                Stream.of(originalNode),
                elapsedNanosByNode.keySet().stream(),
                partition.replicas.stream().boxed())
            .distinct()
            .filter(node -> !busyNodes.get(node) && !avoidedNodes.get(node))
            .toList();
    List<Integer> replicas =
        idleNodes.stream()
            .filter(node -> node == originalNode || partition.replicas.get(node))
            .toList();
    return !replicas.isEmpty()
            || hasAwaitedTask(partition)
            || partition.replicas.intersects(busyNodes)
        ? replicas
        : idleNodes.stream().limit(1).toList();
  }

  private static boolean hasAwaitedTask(Partition partition) {
    return partition.streamAwaitedGroups().findAny().isPresent();
  }

  /** Returns whether some partition is unfinished, but no task is running. */
  boolean isBlocked() {
    return !isFinished() && openPartitions.stream().noneMatch(StageTasks::hasAwaitedTask);
  }

  /** Returns the running tasks that are expected to finish an open partition. */
  Stream<Task> streamAwaitedTasks() {
    return openPartitions.stream()
        .flatMap(Partition::streamAwaitedGroups)
        .flatMap(group -> group.runningTasks.stream());
  }

  boolean isAwaited(Task task) {
    return !groupsByTask.get(task.index).isAbandoned;
  }

  boolean isOriginal(Task task) {
    return task.index < partitions.size();
  }

  boolean isFinished() {
    return openPartitions.isEmpty();
  }

  List<Output> getOutputs() {
    return partitions.stream().flatMap(partition -> partition.outputs.stream()).toList();
  }

  /** Returns the original tasks that failed, lost their rows, or whose backups finished first. */
  List<Task> getReplacedTasks() {
    return tasks.stream()
        .limit(partitions.size())
        .filter(task -> avoidedNodes.get(task.node))
        .toList();
  }

  int getPartitionCount() {
    return partitions.size();
  }

  int getTaskCount() {
    return tasks.size();
  }

  long getElapsedNanos() {
    return elapsedNanos;
  }
}
