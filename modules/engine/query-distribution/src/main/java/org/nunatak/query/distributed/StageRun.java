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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Output;
import org.nunatak.query.distributed.StageTasks.Task;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.rpc.Peer;

/**
 * The coordinator's state of one stage within an attempt, or of the relay tasks that pass on the
 * output of one. Performs no I/O.
 */
final class StageRun {
  /** Names the stage in its session, which may run stages of several fragments. */
  final int id;

  final FragmentId fragment;
  final int stageIndex;
  final StagePlacement placement;
  final List<StageRun> inputs;

  private @Nullable StageTasks tasks;
  private List<TaskPart> parts = List.of();

  /** The run from which the consumer pulls the rows: this one or its relay. Null until chosen. */
  private @Nullable StageRun supplier;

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
    return isRelay() ? inputs.getFirst().isReleased : isReleased;
  }

  void releaseOutputs() {
    isReleased = true;
  }

  StageTasks getTasks() {
    return requireNonNull(tasks);
  }

  boolean isRelay() {
    return stageIndex == TaskRequest.RELAY_STAGE_INDEX;
  }

  /** Returns whether a task that runs again on the same input returns the same rows. */
  boolean isRepeatable() {
    return isRelay() || placement.isRepeatable();
  }

  /** Returns for each input the run from which the tasks pull it. */
  List<StageRun> listSuppliers() {
    return isRelay()
        ? inputs
        : Lists.transform(inputs, input -> Objects.requireNonNullElse(input.supplier, input));
  }

  /**
   * Chooses once how the rows of the finished {@code input} reach this stage. Returns its new
   * relay, whose ID is {@code relayId}, or null.
   */
  @Nullable StageRun chooseSupplier(StageRun input, int relayId) {
    if (input.supplier != null || input.isLocal()) {
      return null;
    }
    input.supplier = input;
    List<TaskPart> relayParts = RelayGrid.divideOutput(input, listReceivers(input));
    if (relayParts.isEmpty()) {
      return null;
    }
    StageRun relay =
        new StageRun(
            relayId, fragment, TaskRequest.RELAY_STAGE_INDEX, input.placement, List.of(input));
    relay.parts = relayParts;
    input.supplier = relay;
    return relay;
  }

  /** Returns the sorted destinations of the rows, or the likely receivers of a broadcast. */
  private int[] listReceivers(StageRun input) {
    IntStream nodes = IntStream.range(0, placement.slicesByNode().size());
    if (!input.isBroadcast()) {
      long[] rowCounts = input.countRowsByNode();
      return nodes.filter(node -> rowCounts[node] > 0).toArray();
    }
    return placement.hasSource()
        ? inputs.getFirst().placement.outputRouting().listDestinations()
        : nodes.filter(placement::hasScanKeys).toArray();
  }

  /** Returns the original tasks, once all inputs have finished. */
  List<Task> createTasks(BitSet avoidedNodes, long nowNanos) {
    parts = isRelay() ? parts : listParts();
    tasks = new StageTasks(nowNanos);
    // A backup for one slice would still pull the exchanged rows of all slices.
    boolean isDivisible = inputs.stream().allMatch(StageRun::isBroadcast);
    Multiset<Integer> taskCounts = HashMultiset.create(Lists.transform(parts, TaskPart::node));
    BitSet relayNodes = isRelay() ? listRelayNodes() : null;
    List<Task> originals = new ArrayList<>();
    for (TaskPart part : parts) {
      List<ScanSlice> slices =
          isRelay()
              ? List.of(ScanSlice.NO_SCANS)
              : placement.slicesByNode().get(part.destination());
      BitSet replicas =
          relayNodes != null ? relayNodes : placement.replicasByNode().get(part.destination());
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

  /** Returns the nodes that may repeat a relay task. */
  private BitSet listRelayNodes() {
    BitSet nodes = StageTasks.findHolders(inputs.getFirst().getTasks().getOutputs());
    parts.forEach(part -> nodes.set(part.node()));
    return nodes;
  }

  private List<TaskPart> listParts() {
    if (placement.onlyNode() != StagePlacement.DIVIDED) {
      return List.of(new TaskPart(placement.onlyNode(), 0, null));
    }
    int nodeCount = placement.slicesByNode().size();
    if (!placement.hasSource() || inputs.getFirst().isLocal()) {
      List<long[]> localRowCounts =
          inputs.stream().filter(StageRun::isLocal).map(StageRun::countRowsByNode).toList();
      return IntStream.range(0, nodeCount)
          .filter(node ->
              placement.hasScanKeys(node)
                  || localRowCounts.stream().anyMatch(counts -> counts[node] > 0))
          .mapToObj(node -> new TaskPart(node, node, null))
          .toList();
    }
    StageTasks senders = listSuppliers().getFirst().getTasks();
    long[][] rowCounts = new long[nodeCount][senders.getPartitionCount()];
    for (Output output : senders.getOutputs()) {
      for (int node = 0; node < nodeCount; node++) {
        rowCounts[node][output.task().partition()] += output.result().getRowCount(node);
      }
    }
    List<long[]> tableRowCounts = inputs.stream().skip(1).map(StageRun::countRowsByNode).toList();
    return new PartitionSplitter(
            placement.replicasByNode(), placement.minSplitRowCount(), rowCounts)
        .splitPartitions(node -> tableRowCounts.stream().mapToLong(counts -> counts[node]).sum());
  }

  /** Returns the routing of the source, as far as a task needs it. */
  Routing getInputRouting(Task task) {
    return placement.hasSource() && !isRelay()
        ? inputs
            .getFirst()
            .placement
            .outputRouting()
            .restrictTo(parts.get(task.partition()).destination())
        : Routing.fromNodes(0);
  }

  /** Every task of a partition routes its rows alike, wherever it runs. */
  Routing getOutputRouting(Task task) {
    return isLocal() || isRelay()
        ? Routing.fromNodes(parts.get(task.partition()).node())
        : placement.outputRouting();
  }

  private boolean isLocal() {
    return placement.output() instanceof Exchange.Local;
  }

  boolean isBroadcast() {
    return placement.output() instanceof Exchange.Broadcast;
  }

  private long[] countRowsByNode() {
    long[] rowCounts = new long[placement.slicesByNode().size()];
    for (Output output : getTasks().getOutputs()) {
      for (int node = 0; node < rowCounts.length; node++) {
        rowCounts[node] += output.result().getRowCount(isBroadcast() ? 0 : node);
      }
    }
    return rowCounts;
  }

  long countRows() {
    return streamResults().flatMapToLong(result -> Arrays.stream(result.rowCounts())).sum();
  }

  Stream<TaskResult> streamResults() {
    return getTasks().getOutputs().stream().map(Output::result);
  }

  List<TaskInput> createInputs(Task task, long sessionId, IntFunction<Peer> peers) {
    TaskPart part = parts.get(task.partition());
    List<TaskInput> taskInputs = new ArrayList<>();
    for (StageRun input : listSuppliers()) {
      taskInputs.add(
          input.describeOutput(
              sessionId, peers, input.selectRows(part, task.partition(), taskInputs.isEmpty())));
      pageCallCount += taskInputs.getLast().countPages();
    }
    return taskInputs;
  }

  /** Returns which rows of this run the consumer's {@code partition} with {@code part} reads. */
  private TaskPart selectRows(TaskPart part, int partition, boolean isFirstInput) {
    if (!isBroadcast()) {
      return isFirstInput ? part : new TaskPart(part.node(), part.destination(), null);
    }
    if (!isRelay()) {
      return new TaskPart(part.node(), 0, null);
    }
    // Each relay task of a broadcast has all rows.
    BitSet senders = new BitSet();
    senders.set(partition % parts.size());
    return new TaskPart(part.node(), 0, senders);
  }

  TaskInput describeOutput(long sessionId, IntFunction<Peer> peers, TaskPart part) {
    BitSet senders = part.senders();
    List<Source> sources = new ArrayList<>();
    List<long[]> inlineBlocks = new ArrayList<>();
    long rowCount = 0;
    for (Output output : getTasks().getOutputs()) {
      if (senders != null && !senders.get(output.task().partition())) {
        continue;
      }
      TaskResult result = output.result();
      long wordCount = 0;
      int limit = Math.min(part.destinationLimit(), result.rowCounts().length);
      for (int destination = part.destination(); destination < limit; destination++) {
        rowCount += result.rowCounts()[destination];
        if (result.isInline()) {
          inlineBlocks.add(result.inlineBlocks().get(destination));
        } else {
          wordCount += result.wordCounts()[destination];
        }
      }
      if (wordCount > 0) {
        Task task = output.task();
        sources.add(new Source(peers.apply(task.node()), new TaskId(id, task.index()), wordCount));
      }
    }
    // Each receiver starts with another source.
    Collections.rotate(sources, part.node());
    return new TaskInput(
        sessionId,
        part.destination(),
        part.destinationLimit(),
        rowCount,
        Longs.concat(inlineBlocks.toArray(long[][]::new)),
        sources);
  }

  /** Describes the tasks of this finished stage. */
  Set<StageAdaptation> listAdaptations() {
    Set<StageAdaptation> adaptations = EnumSet.noneOf(StageAdaptation.class);
    if (getTasks().getOutputs().size() > getTasks().getPartitionCount()) {
      adaptations.add(StageAdaptation.DIVIDED_BACKUP);
    }
    if (parts.stream().anyMatch(part -> part.senders() != null)) {
      adaptations.add(StageAdaptation.SPLIT_PARTITION);
    }
    return adaptations;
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
        countCalls()
            + listSuppliers().stream()
                .filter(StageRun::isRelay)
                .mapToLong(StageRun::countCalls)
                .sum(),
        countRounds(),
        getTasks().getElapsedNanos(),
        (long) streamResults().mapToLong(TaskResult::elapsedNanos).average().orElse(0));
  }

  private long countCalls() {
    return isStarted() ? getTasks().getTaskCount() + pageCallCount : 0;
  }

  private int countRounds() {
    return listSuppliers().stream().mapToInt(StageRun::countRounds).max().orElse(0)
        + (pageCallCount > 0 ? 2 : 1);
  }
}
