package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.distributed.StageTasks.Output;
import org.nunatak.query.distributed.StageTasks.Task;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.runtime.StoreException;

/**
 * Starts each stage of a fragment once its inputs are complete. It either finishes all stages or
 * fails, so a repetition can neither lose nor repeat a row. Never blocks; confined to its executor.
 */
final class FragmentAttempt {
  /** A result of this size, 64 KiB, is always part of the reply to the last task. */
  private static final int MIN_GATHERED_INLINE_WORD_COUNT = 8192;

  /** Passing on 2 KiB costs the coordinator a tenth of the call that would pull them. */
  private static final long INLINE_WORDS_PER_NODE_PAIR = 256;

  /** A check visits every task, so one after each reply would take quadratic time. */
  private static final long NODE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final List<StagePlacement> stages;
  private final Participants participants;
  private final SessionContext context;
  private final int pageWordCount;
  private final Executor executor;
  private final LongSupplier nanoClock;
  private final Map<Integer, StageTasks> tasksByStage = new TreeMap<>();
  private final long[] pageCallCounts;

  /** The stages whose rows have been consumed. */
  private final Set<Integer> consumedStages = new TreeSet<>();

  private @Nullable StoreException failure;
  private long nodeCheckNanos;
  private long inlineBytes;

  /** Creates an attempt that handles replies on the serial {@code executor}. */
  FragmentAttempt(
      List<StagePlacement> stages,
      Participants participants,
      SessionContext context,
      int pageWordCount,
      Executor executor,
      LongSupplier nanoClock) {
    this.stages = stages;
    this.participants = participants;
    this.context = context;
    this.pageWordCount = pageWordCount;
    this.executor = executor;
    this.nanoClock = nanoClock;
    this.nodeCheckNanos = nanoClock.getAsLong();
    this.pageCallCounts = new long[stages.size()];
  }

  /**
   * Sends the tasks and probes that are due, or throws the failure of the attempt. Call it after
   * each task of the executor and every few milliseconds, until the last rows have been pulled.
   */
  void advanceStages() {
    if (failure != null) {
      throw failure;
    }
    for (int index = 0; index < stages.size(); index++) {
      List<Integer> inputStages = stages.get(index).inputStages();
      if (!tasksByStage.containsKey(index)
          && inputStages.stream().allMatch(this::isStageFinished)) {
        startStage(index);
      }
      if (isStageFinished(index)) {
        consumedStages.addAll(inputStages);
      } else if (tasksByStage.containsKey(index)) {
        startBackups(index);
      }
    }
    if (nanoClock.getAsLong() - nodeCheckNanos >= NODE_CHECK_INTERVAL_NANOS) {
      nodeCheckNanos = nanoClock.getAsLong();
      checkNodes();
    }
  }

  private void checkNodes() {
    BitSet requiredNodes = findSourceNodes();
    tasksByStage.values().stream()
        .flatMap(StageTasks::streamAwaitedTasks)
        .forEach(task -> requiredNodes.set(task.node()));
    participants.checkNodes(requiredNodes, this::replaceNode);
  }

  /** Returns the size of the rows that have arrived in replies, which the attempt retains. */
  long getInlineBytes() {
    return inlineBytes;
  }

  boolean isFinished() {
    return isStageFinished(stages.size() - 1);
  }

  /** Returns the rows of the last stage of a finished attempt. */
  TaskInput getResult() {
    return createInput(stages.size() - 1, 0);
  }

  /** Returns the tasks of a stage that has started. */
  StageTasks getTasks(int stageIndex) {
    return requireNonNull(tasksByStage.get(stageIndex));
  }

  StageReport reportStage(int stageIndex) {
    StageTasks tasks = getTasks(stageIndex);
    List<TaskResult> results = Lists.transform(tasks.getOutputs(), Output::result);
    return new StageReport(
        tasks.getPartitionCount(),
        results.stream().flatMapToLong(result -> Arrays.stream(result.wordCounts())).sum()
            * Long.BYTES,
        tasks.getTaskCount() + pageCallCounts[stageIndex],
        countRounds(stageIndex),
        tasks.getElapsedNanos(),
        (long) results.stream().mapToLong(TaskResult::elapsedNanos).average().orElse(0),
        results.stream().mapToLong(TaskResult::processedRowCount).sum());
  }

  private int countRounds(int stageIndex) {
    return stages.get(stageIndex).inputStages().stream().mapToInt(this::countRounds).max().orElse(0)
        + (pageCallCounts[stageIndex] > 0 ? 2 : 1);
  }

  private boolean isStageFinished(int stageIndex) {
    StageTasks tasks = tasksByStage.get(stageIndex);
    return tasks != null && tasks.isFinished();
  }

  /** Fails the tasks of a silent node, and returns whether backups can make up for all its rows. */
  private boolean replaceNode(int node) {
    participants.recordRefusal(node);
    return !findSourceNodes().get(node)
        && tasksByStage.values().stream()
            .allMatch(tasks ->
                tasks
                    .streamAwaitedTasks()
                    .filter(task -> task.node() == node)
                    .allMatch(tasks::recordFailure));
  }

  /** Returns the nodes that hold rows that have not been consumed. */
  private BitSet findSourceNodes() {
    BitSet nodes = new BitSet();
    tasksByStage.forEach((stageIndex, tasks) -> {
      if (!consumedStages.contains(stageIndex)) {
        tasks.getOutputs().stream()
            .filter(output -> !output.result().isInline())
            .forEach(output -> nodes.set(output.task().node()));
      }
    });
    return nodes;
  }

  private void startStage(int stageIndex) {
    StagePlacement stage = stages.get(stageIndex);
    Set<Integer> lateNodes = new TreeSet<>();
    SequencedSet<Integer> substitutes = new LinkedHashSet<>();
    tasksByStage.forEach((index, earlier) -> {
      earlier.getReplacedTasks().forEach(task -> lateNodes.add(task.node()));
      if (stages.get(index).onlyNode() == StagePlacement.DIVIDED) {
        earlier.getOutputs().forEach(output -> substitutes.add(output.task().node()));
      }
    });
    // A node that has answered since it was late is probably no slower than a second task
    // elsewhere.
    lateNodes.removeIf(participants::isResponsive);
    substitutes.removeAll(lateNodes);

    // A backup for one slice would still pull the exchanged rows of all slices.
    boolean isDivisible = stage.inputStages().stream().allMatch(this::isBroadcast);
    StageTasks tasks = new StageTasks(stage.replicasByNode(), nanoClock.getAsLong());
    tasksByStage.put(stageIndex, tasks);
    List<Task> originals = new ArrayList<>();
    for (int partition = 0; partition < stage.slicesByNode().size(); partition++) {
      if (hasTask(stage, partition)) {
        List<ScanSlice> slices = stage.slicesByNode().get(partition);
        int node = stage.onlyNode() == StagePlacement.DIVIDED ? partition : stage.onlyNode();
        boolean isMoved = lateNodes.contains(node) && !substitutes.isEmpty();
        originals.add(
            tasks.addPartition(
                partition,
                isMoved ? substitutes.removeFirst() : node,
                isDivisible ? slices : List.of(ScanSlice.mergeSlices(slices))));
      }
    }
    originals.forEach(task -> startTask(stageIndex, task));
  }

  private boolean hasTask(StagePlacement stage, int partition) {
    if (stage.onlyNode() != StagePlacement.DIVIDED) {
      return partition == 0;
    }
    return stage.hasSource()
        ? getTasks(stage.inputStages().getFirst()).getOutputs().stream()
            .anyMatch(output -> output.result().getRowCount(partition) > 0)
        : stage.slicesByNode().get(partition).stream().anyMatch(ScanSlice::hasKeys);
  }

  private void startBackups(int stageIndex) {
    StageTasks tasks = getTasks(stageIndex);
    if (tasks.isBlocked()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "no node is left to repeat a failed task of stage %d".formatted(stageIndex));
    }

    List<Task> backups = tasks.createBackups(nanoClock.getAsLong());
    backups.forEach(task -> startTask(stageIndex, task));
    if (!backups.isEmpty()) {
      // Later stages and queries omit a late node that does not answer.
      tasks
          .streamAwaitedTasks()
          .filter(tasks::isOriginal)
          .forEach(task -> participants.probeNode(task.node()));
    }
  }

  private void startTask(int stageIndex, Task task) {
    StagePlacement stage = stages.get(stageIndex);
    List<TaskInput> inputs =
        stage.inputStages().stream().map(input -> createInput(input, task.partition())).toList();
    pageCallCounts[stageIndex] += inputs.stream().mapToLong(TaskInput::countPages).sum();
    TaskRequest request =
        new TaskRequest(
            context,
            new TaskId(stageIndex, task.index()),
            task.keys().scans(),
            inputs,
            stage.inputRouting(),
            stage.outputRouting(),
            getInlineWordLimit(stage.output(), getTasks(stageIndex).getPartitionCount()),
            List.copyOf(consumedStages),
            stages.size() == 1,
            participants.getRemainingTime());
    participants
        .startTask(task.node(), request)
        .whenCompleteAsync(
            (result, cause) -> {
              if (cause == null) {
                result
                    .inlineBlocks()
                    .forEach(blocks -> inlineBytes += (long) Long.BYTES * blocks.length);
                participants.recordReply(task.node(), request.isOnlyStage() && result.isInline());
                getTasks(stageIndex).recordResult(task, result, nanoClock.getAsLong());
              } else {
                handleFailure(getTasks(stageIndex), task, StoreException.from(cause));
              }
            },
            executor);
  }

  private void handleFailure(StageTasks tasks, Task task, StoreException cause) {
    if (tasks.isAwaited(task)) {
      participants.recordRefusal(task.node());
      if (!tasks.recordFailure(task) && failure == null) {
        failure = cause;
      }
    }
  }

  /**
   * Small outputs pass through the coordinator, in the replies and the next requests. That saves a
   * round and a call for each pair of nodes.
   */
  private int getInlineWordLimit(Exchange exchange, int taskCount) {
    int wordLimit =
        Math.clamp(
                INLINE_WORDS_PER_NODE_PAIR * taskCount * taskCount,
                pageWordCount,
                BlockBuffer.PAGE_WORD_COUNT)
            / taskCount;
    return switch (exchange) {
      case Exchange.Gather _ -> Math.max(MIN_GATHERED_INLINE_WORD_COUNT, wordLimit);
      case Exchange.Broadcast _ -> wordLimit / participants.getNodeCount();
      default -> wordLimit;
    };
  }

  private boolean isBroadcast(int stageIndex) {
    return stages.get(stageIndex).output() instanceof Exchange.Broadcast;
  }

  private TaskInput createInput(int stageIndex, int partition) {
    int destination = isBroadcast(stageIndex) ? 0 : partition;
    List<Source> sources = new ArrayList<>();
    List<long[]> inlineBlocks = new ArrayList<>();
    long rowCount = 0;
    for (Output output : getTasks(stageIndex).getOutputs()) {
      TaskResult result = output.result();
      if (result.getRowCount(destination) == 0) {
        continue;
      }
      rowCount += result.getRowCount(destination);
      if (result.isInline()) {
        inlineBlocks.add(result.inlineBlocks().get(destination));
      } else {
        sources.add(
            new Source(
                participants.getPeer(output.task().node()),
                new TaskId(stageIndex, output.task().index()),
                result.wordCounts()[destination]));
      }
    }
    // Each receiver starts with another source.
    Collections.rotate(sources, partition);
    return new TaskInput(
        context.sessionId(),
        destination,
        rowCount,
        Longs.concat(inlineBlocks.toArray(long[][]::new)),
        sources);
  }
}
