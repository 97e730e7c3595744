package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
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
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StagePlacement.Division;
import org.nunatak.query.distributed.StageTasks.Output;
import org.nunatak.query.distributed.StageTasks.Task;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.stage.TaskMemory;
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
  private List<Piece> pieces = List.of();

  /** The run from which the consumer pulls the rows: this one or its relay. Null until chosen. */
  private @Nullable StageRun supplier;

  private final BitSet receivingNodes = new BitSet();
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
    List<Piece> relayPieces =
        input.placement.output() instanceof Exchange.ByGrid byGrid
            ? RelayGrid.spreadBuckets(
                input,
                requireNonNull(placement.grid()).countBuckets(byGrid.face()),
                placement.partitions().getFirst())
            : RelayGrid.divideOutput(input, placement.partitions(), listReceivers(input));
    if (relayPieces.isEmpty()) {
      return null;
    }
    StageRun relay =
        new StageRun(
            relayId, fragment, TaskRequest.RELAY_STAGE_INDEX, input.placement, List.of(input));
    relay.pieces = relayPieces;
    input.supplier = relay;
    return relay;
  }

  /** Returns the sorted partitions that have rows of {@code input}, or are likely to read it. */
  private int[] listReceivers(StageRun input) {
    List<Partition> partitions = placement.partitions();
    IntStream destinations = IntStream.range(0, partitions.size());
    if (!input.isBroadcast()) {
      long[] rowCounts = sumRowCounts(Stream.of(input));
      return destinations.filter(destination -> rowCounts[destination] > 0).toArray();
    }
    return destinations
        .filter(destination ->
            !(placement.division() == Division.BY_KEYS || placement.division() == Division.BY_TABLE)
                || partitions.get(destination).keys().hasKeys())
        .toArray();
  }

  /** Forms the pieces, once all inputs have finished. */
  void startStage(BitSet avoidedNodes, long nowNanos) {
    pieces =
        (isRelay() ? pieces : cutPieces())
            .stream().map(piece -> piece.avoidNodes(avoidedNodes)).toList();
    tasks =
        new StageTasks(
            pieces,
            placement.forcedAdaptations().contains(StageAdaptation.REPEATED_PIECE),
            nowNanos);
  }

  private List<Piece> cutPieces() {
    List<Partition> partitions = placement.partitions();
    return switch (placement.division()) {
      case NONE, BY_KEYS ->
          IntStream.range(0, partitions.size())
              .filter(index ->
                  placement.division() == Division.NONE || partitions.get(index).keys().hasKeys())
              .mapToObj(index -> new Piece(partitions.get(index), RowSelection.of(index), 1))
              .toList();
      case BY_TABLE ->
          new PieceCutter(
                  partitions,
                  sumRowCounts(inputs.stream().limit(1)),
                  Double.MAX_VALUE,
                  Long.MAX_VALUE)
              .cutTable(listSuppliers().getFirst().listSenders(), placement.minSplitRowCount());
      case BY_SOURCE -> cutSource();
      case BY_CELLS -> listCells();
      // Only the first input can be selected by its senders.
      case BY_BRANCHES ->
          new PieceCutter(
                  partitions,
                  sumRowCounts(inputs.stream()),
                  placement.pieceRowCount(),
                  Long.MAX_VALUE)
              .cutPieces(List.of(), new long[partitions.size()]);
    };
  }

  private List<Piece> cutSource() {
    long[] rowCounts = sumRowCounts(inputs.stream().limit(1));
    long[] tableRowCounts = sumRowCounts(inputs.stream().skip(1));
    TaskMemory memory = placement.taskMemory();
    int shareCount = memory == null ? 1 : memory.countKeyShares(rowCounts, tableRowCounts);
    return new PieceCutter(
            placement.partitions(),
            rowCounts,
            placement.pieceRowCount(),
            placement.minSplitRowCount())
        .cutPieces(listSuppliers().getFirst().listSenders(), tableRowCounts).stream()
            .flatMap(piece -> piece.divideKeys(shareCount))
            .toList();
  }

  private List<Piece> listCells() {
    long[] rowCounts = new long[placement.partitions().size()];
    BitSet emptyCells = new BitSet();
    for (StageRun input : Iterables.filter(inputs, other -> !other.isBroadcast())) {
      long[] bucketRowCounts = sumRowCounts(Stream.of(input));
      for (int cell = 0; cell < rowCounts.length; cell++) {
        long rowCount = bucketRowCounts[findBucket(input, cell)];
        rowCounts[cell] += rowCount;
        emptyCells.set(cell, emptyCells.get(cell) || rowCount == 0);
      }
    }
    double meanRowCount = Arrays.stream(rowCounts).average().orElseThrow();
    return IntStream.range(0, rowCounts.length)
        .filter(cell -> !emptyCells.get(cell))
        .mapToObj(cell ->
            new Piece(
                placement.partitions().get(cell),
                RowSelection.of(cell),
                Math.max(1, rowCounts[cell] / meanRowCount)))
        .toList();
  }

  private int findBucket(StageRun input, int cell) {
    return requireNonNull(placement.grid())
        .findBucket(cell, ((Exchange.ByGrid) input.placement.output()).face());
  }

  /** Returns the finished pieces, ordered by their nodes. */
  private List<PieceCutter.Sender> listSenders() {
    return getTasks()
        .streamOutputs()
        .sorted(Comparator.comparingInt(output -> output.task().node()))
        .map(output ->
            new PieceCutter.Sender(output.task().pieceIndex(), output.result().rowCounts()))
        .toList();
  }

  /** Returns the rows that {@code producers} have for each partition, without broadcasts. */
  private long[] sumRowCounts(Stream<StageRun> producers) {
    long[] rowCounts = new long[placement.partitions().size()];
    producers
        .filter(producer -> !producer.isBroadcast())
        .flatMap(StageRun::streamResults)
        .forEach(result -> {
          for (int index = 0; index < result.rowCounts().length; index++) {
            rowCounts[index] += result.rowCounts()[index];
          }
        });
    return rowCounts;
  }

  /** Returns the routing of the source, as far as a task needs it. */
  Routing getInputRouting(Task task) {
    RowSelection rows = getTasks().getPiece(task).rows();
    return placement.division() == Division.BY_SOURCE && !isRelay()
        ? inputs
            .getFirst()
            .placement
            .outputRouting()
            .restrictTo(rows.destination(), rows.destinationLimit())
        : Routing.fromPartitions(0);
  }

  /** Every task of a piece routes its rows alike, wherever it runs. */
  Routing getOutputRouting(Task task) {
    if (isRelay()) {
      return Routing.fromPartitions(0);
    }
    return isLocal()
        ? Routing.fromPartitions(
            getTasks().getFirstTask(task).node() * StagePlacement.LOCAL_PARTITIONS_PER_NODE
                + task.pieceIndex() % StagePlacement.LOCAL_PARTITIONS_PER_NODE)
        : placement.outputRouting();
  }

  private boolean isLocal() {
    return placement.output() instanceof Exchange.Local;
  }

  boolean isBroadcast() {
    return placement.output() instanceof Exchange.Broadcast;
  }

  long countRows() {
    return streamResults().flatMapToLong(result -> Arrays.stream(result.rowCounts())).sum();
  }

  Stream<TaskResult> streamResults() {
    return getTasks().streamOutputs().map(Output::result);
  }

  List<TaskInput> createInputs(Task task, long sessionId, IntFunction<Peer> peers) {
    List<TaskInput> taskInputs = new ArrayList<>();
    for (StageRun input : listSuppliers()) {
      RowSelection pieceRows = getTasks().getPiece(task).rows();
      RowSelection rows =
          input.placement.output() instanceof Exchange.ByGrid && !isRelay()
              ? RowSelection.of(findBucket(input, pieceRows.destination()))
              : input.selectRows(pieceRows, task.pieceIndex(), taskInputs.isEmpty());
      taskInputs.add(input.describeOutput(sessionId, peers, rows, task.index()));
      // The tasks of a node share a broadcast table.
      if (!input.isBroadcast() || !receivingNodes.get(task.node())) {
        pageCallCount += taskInputs.getLast().countPages();
      }
    }
    receivingNodes.set(task.node());
    return taskInputs;
  }

  /**
   * Returns which rows of this run the consumer's piece {@code pieceIndex} with {@code rows} reads.
   */
  private RowSelection selectRows(RowSelection rows, int pieceIndex, boolean isFirstInput) {
    if (!isBroadcast()) {
      return isFirstInput ? rows : rows.includeAllSenders();
    }
    // Each relay task of a broadcast has all rows.
    return isRelay()
        ? new RowSelection(0, 1, BitSets.collect(IntStream.of(pieceIndex % pieces.size())))
        : RowSelection.SINGLE_DESTINATION;
  }

  /** Receivers with different values of {@code rotation} start with different sources. */
  TaskInput describeOutput(
      long sessionId, IntFunction<Peer> peers, RowSelection rows, int rotation) {
    BitSet senders = rows.senders();
    Map<Integer, List<Integer>> taskIndexesByNode = new TreeMap<>();
    Map<Integer, Long> wordCountsByNode = new HashMap<>();
    List<long[]> inlineBlocks = new ArrayList<>();
    long rowCount = 0;
    for (Output output : getTasks().streamOutputs().toList()) {
      Task task = output.task();
      if (senders != null && !senders.get(task.pieceIndex())) {
        continue;
      }
      TaskResult result = output.result();
      long wordCount = 0;
      int limit = Math.min(rows.destinationLimit(), result.rowCounts().length);
      for (int destination = rows.destination(); destination < limit; destination++) {
        rowCount += result.rowCounts()[destination];
        if (result.isInline()) {
          inlineBlocks.add(result.inlineBlocks().get(destination));
        } else {
          wordCount += result.wordCounts()[destination];
        }
      }
      if (wordCount > 0) {
        taskIndexesByNode.computeIfAbsent(task.node(), _ -> new ArrayList<>()).add(task.index());
        wordCountsByNode.merge(task.node(), wordCount, Long::sum);
      }
    }
    List<Source> sources = new ArrayList<>();
    taskIndexesByNode.forEach((node, taskIndexes) ->
        sources.add(
            new Source(
                peers.apply(node), id, taskIndexes, wordCountsByNode.getOrDefault(node, 0L))));
    Collections.rotate(sources, rotation);
    return new TaskInput(
        sessionId,
        rows.destination(),
        rows.destinationLimit(),
        rowCount,
        Longs.concat(inlineBlocks.toArray(long[][]::new)),
        sources);
  }

  /** Describes the tasks of this finished stage. */
  Set<StageAdaptation> listAdaptations() {
    Set<StageAdaptation> adaptations = EnumSet.noneOf(StageAdaptation.class);
    if (getTasks()
        .streamOutputs()
        .anyMatch(output -> !output.task().equals(getTasks().getFirstTask(output.task())))) {
      adaptations.add(StageAdaptation.REPEATED_PIECE);
    }
    for (Piece piece : pieces) {
      if (piece.keyShare().count() > 1) {
        adaptations.add(StageAdaptation.KEY_SHARES);
      }
      if (piece.rows().senders() != null) {
        adaptations.add(
            placement.division() == Division.BY_TABLE
                ? StageAdaptation.SPLIT_TABLE
                : StageAdaptation.SPLIT_PARTITION);
      } else if (piece.rows().destinationLimit() > piece.rows().destination() + 1) {
        adaptations.add(StageAdaptation.MERGED_PARTITIONS);
      }
    }
    if (listSuppliers().stream().anyMatch(StageRun::isRelay)) {
      adaptations.add(StageAdaptation.RELAYED_INPUT);
    }
    return adaptations;
  }

  /** Returns the measurements of the pieces that have finished. */
  StageReport createReport(IntFunction<Peer> peers) {
    Map<Peer, StageReport.Load> loadsByNode = new HashMap<>();
    getTasks()
        .streamOutputs()
        .forEach(output -> {
          TaskResult result = output.result();
          loadsByNode.merge(
              peers.apply(output.task().node()),
              new StageReport.Load(result.usage(), result.countBytes(), output.endNanos()),
              StageReport.Load::addLoad);
        });
    return new StageReport(
        loadsByNode,
        getTasks().getFinishedPieceCount(),
        pieces.size(),
        getTasks().getTaskCount(),
        countCalls()
            + listSuppliers().stream()
                .filter(StageRun::isRelay)
                .mapToLong(StageRun::countCalls)
                .sum(),
        countRounds());
  }

  private long countCalls() {
    return isStarted() ? getTasks().getTaskCount() + pageCallCount : 0;
  }

  private int countRounds() {
    return listSuppliers().stream().mapToInt(StageRun::countRounds).max().orElse(0)
        + (pageCallCount > 0 ? 2 : 1);
  }
}
