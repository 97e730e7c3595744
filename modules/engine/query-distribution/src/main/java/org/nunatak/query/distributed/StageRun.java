package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Output;
import org.nunatak.query.distributed.StageTasks.Task;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.rpc.Peer;

/** The coordinator's state of one stage within an attempt. Performs no I/O. */
final class StageRun {
  /** Names the stage in its session, which may run stages of several fragments. */
  final int id;

  final FragmentId fragment;
  final int stageIndex;
  final StagePlacement placement;
  final List<StageRun> inputs;

  private @Nullable StageTasks tasks;
  private List<PartitionSplitter.Part> parts = List.of();
  private long pageCallCount;
  private boolean isReleased;

  StageRun(
      int id,
      FragmentId fragment,
      int stageIndex,
      StagePlacement placement,
      List<StageRun> inputs) {
    this.id = id;
    this.fragment = fragment;
    this.stageIndex = stageIndex;
    this.placement = placement;
    this.inputs = inputs;
  }

  boolean isStarted() {
    return tasks != null;
  }

  boolean isFinished() {
    return tasks != null && tasks.isFinished();
  }

  /** Returns whether the nodes may have discarded the rows. */
  boolean isReleased() {
    return isReleased;
  }

  void releaseOutputs() {
    isReleased = true;
  }

  StageTasks getTasks() {
    return requireNonNull(tasks);
  }

  /** Returns the original tasks, once all inputs have finished. */
  List<Task> createTasks(BitSet avoidedNodes, long nowNanos) {
    parts = listParts();
    tasks = new StageTasks(nowNanos);
    // A backup for one slice would still pull the exchanged rows of all slices.
    boolean isDivisible = inputs.stream().allMatch(StageRun::isBroadcast);
    Multiset<Integer> taskCounts =
        HashMultiset.create(Lists.transform(parts, PartitionSplitter.Part::node));
    List<Task> originals = new ArrayList<>();
    for (PartitionSplitter.Part part : parts) {
      List<ScanSlice> slices = placement.slicesByNode().get(part.destination());
      BitSet replicas = placement.replicasByNode().get(part.destination());
      int node = part.node();
      if (avoidedNodes.get(node)) {
        node =
            replicas.stream()
                .filter(replica -> !avoidedNodes.get(replica))
                .boxed()
                .min(Comparator.comparingInt(taskCounts::count))
                .orElse(node);
        taskCounts.add(node);
      }
      originals.add(
          tasks.addPartition(
              node, isDivisible ? slices : List.of(ScanSlice.mergeSlices(slices)), replicas));
    }
    return originals;
  }

  private List<PartitionSplitter.Part> listParts() {
    if (placement.onlyNode() != StagePlacement.DIVIDED) {
      return List.of(new PartitionSplitter.Part(placement.onlyNode(), 0, null));
    }
    int nodeCount = placement.slicesByNode().size();
    if (!placement.hasSource() || inputs.getFirst().isLocal()) {
      return IntStream.range(0, nodeCount)
          .filter(node ->
              placement.slicesByNode().get(node).stream().anyMatch(ScanSlice::hasKeys)
                  || inputs.stream()
                      .anyMatch(input -> input.isLocal() && input.countRowsFor(node) > 0))
          .mapToObj(node -> new PartitionSplitter.Part(node, node, null))
          .toList();
    }
    StageTasks senders = inputs.getFirst().getTasks();
    long[][] rowCounts = new long[nodeCount][senders.getPartitionCount()];
    for (Output output : senders.getOutputs()) {
      for (int node = 0; node < nodeCount; node++) {
        rowCounts[node][output.task().partition()] += output.result().getRowCount(node);
      }
    }
    return new PartitionSplitter(
            placement.replicasByNode(), placement.minSplitRowCount(), rowCounts)
        .splitPartitions(
            node -> inputs.stream().skip(1).mapToLong(table -> table.countRowsFor(node)).sum());
  }

  /** Every task of a partition routes its rows alike, wherever it runs. */
  Routing getOutputRouting(Task task) {
    return isLocal()
        ? Routing.fromNodes(parts.get(task.partition()).node())
        : placement.outputRouting();
  }

  private boolean isLocal() {
    return placement.output() instanceof Exchange.Local;
  }

  private boolean isBroadcast() {
    return placement.output() instanceof Exchange.Broadcast;
  }

  private long countRowsFor(int node) {
    return streamResults().mapToLong(result -> result.getRowCount(isBroadcast() ? 0 : node)).sum();
  }

  long countRows() {
    return streamResults().flatMapToLong(result -> Arrays.stream(result.rowCounts())).sum();
  }

  Stream<TaskResult> streamResults() {
    return getTasks().getOutputs().stream().map(Output::result);
  }

  List<TaskInput> createInputs(Task task, long sessionId, IntFunction<Peer> peers) {
    PartitionSplitter.Part part = parts.get(task.partition());
    List<TaskInput> taskInputs = new ArrayList<>();
    for (StageRun input : inputs) {
      taskInputs.add(
          input.describeOutput(
              sessionId, peers, part.destination(), taskInputs.isEmpty() ? part.senders() : null));
      pageCallCount += taskInputs.getLast().countPages();
    }
    return taskInputs;
  }

  /** Returns the rows for {@code node} from the partitions {@code senders}, or from all if null. */
  TaskInput describeOutput(
      long sessionId, IntFunction<Peer> peers, int node, @Nullable BitSet senders) {
    int destination = isBroadcast() ? 0 : node;
    List<Source> sources = new ArrayList<>();
    List<long[]> inlineBlocks = new ArrayList<>();
    long rowCount = 0;
    for (Output output : getTasks().getOutputs()) {
      TaskResult result = output.result();
      if (result.getRowCount(destination) == 0
          || (senders != null && !senders.get(output.task().partition()))) {
        continue;
      }
      rowCount += result.getRowCount(destination);
      if (result.isInline()) {
        inlineBlocks.add(result.inlineBlocks().get(destination));
      } else {
        sources.add(
            new Source(
                peers.apply(output.task().node()),
                new TaskId(id, output.task().index()),
                result.wordCounts()[destination]));
      }
    }
    // Each receiver starts with another source.
    Collections.rotate(sources, node);
    return new TaskInput(
        sessionId,
        destination,
        rowCount,
        Longs.concat(inlineBlocks.toArray(long[][]::new)),
        sources);
  }

  StageReport createReport(IntFunction<Peer> peers) {
    Map<Peer, StageReport.Load> loadsByNode = new HashMap<>();
    for (Output output : getTasks().getOutputs()) {
      TaskResult result = output.result();
      loadsByNode.merge(
          peers.apply(output.task().node()),
          new StageReport.Load(result.processedRowCount(), result.countBytes(), result.cpuNanos()),
          StageReport.Load::addLoad);
    }
    return new StageReport(
        loadsByNode,
        getTasks().getTaskCount() + pageCallCount,
        countRounds(),
        getTasks().getElapsedNanos(),
        (long) streamResults().mapToLong(TaskResult::elapsedNanos).average().orElse(0));
  }

  private int countRounds() {
    return inputs.stream().mapToInt(StageRun::countRounds).max().orElse(0)
        + (pageCallCount > 0 ? 2 : 1);
  }
}
