package org.nunatak.query.distributed;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.cluster.Futures;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.distributed.StageMessages.Partition;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.Source;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.stage.Fragment;
import org.nunatak.query.stage.Stage;
import org.nunatak.storage.IndexOrder;
import org.nunatak.storage.KeyInterval;

/**
 * Starts each stage of a fragment once its inputs are complete, and gathers the rows of the last.
 * It either delivers all rows or fails, so a repetition can neither lose nor repeat any. Used by
 * one thread.
 */
final class FragmentAttempt {
  /** A result of this size, 64 KiB, is always part of the reply to the last task. */
  private static final int MIN_GATHERED_INLINE_WORD_COUNT = 8192;

  private record Reply(StageRun run, int nodeIndex, CompletableFuture<TaskResult> result) {}

  private static final class StageRun {
    final Stage stage;
    final TaskPlacer placer;
    final Map<Integer, TaskResult> resultsByNode = new TreeMap<>();
    int taskCount = -1;
    long pageCallCount;
    int roundCount;
    long startNanos;
    long endNanos;

    StageRun(Stage stage, TaskPlacer placer) {
      this.stage = stage;
      this.placer = placer;
    }

    boolean isFinished() {
      return resultsByNode.size() == taskCount;
    }
  }

  private final Fragment fragment;
  private final Participants participants;
  private final StageHistory history;
  private final ExchangePacer pacer;
  private final SessionContext context;
  private final Execution execution;
  private final List<StageRun> runs;
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  /** The stages whose rows have been consumed. */
  private final List<Integer> consumedStages = new ArrayList<>();

  FragmentAttempt(
      Fragment fragment,
      Participants participants,
      Function<Stage, TaskPlacer> placerFactory,
      StageHistory history,
      ExchangePacer pacer,
      SessionContext context,
      Execution execution) {
    this.fragment = fragment;
    this.participants = participants;
    this.history = history;
    this.pacer = pacer;
    this.context = context;
    this.execution = execution;
    this.runs =
        fragment.stages().stream()
            .map(stage -> new StageRun(stage, placerFactory.apply(stage)))
            .toList();
  }

  /** Appends the output of the last stage to {@code target}; returns a report for each exchange. */
  Map<Step, StageReport> runFragment(BlockBuffer target) {
    startReadyStages();
    while (!runs.getLast().isFinished()) {
      Reply reply = Waits.takeElement(replies, participants::checkActive);
      if (reply.result().isCompletedExceptionally()) {
        participants.recordRefusal(reply.nodeIndex());
      }
      StageRun run = reply.run();
      run.resultsByNode.put(reply.nodeIndex(), Futures.await(reply.result()));
      if (run.isFinished()) {
        run.endNanos = System.nanoTime();
        recordTasks(run);
        run.stage.listInputs().forEach(input -> consumedStages.add(fragment.findProducer(input)));
        startReadyStages();
      }
    }
    gatherRows(target);
    return runs.stream().collect(Collectors.toMap(run -> run.stage.output(), this::reportStage));
  }

  private void recordTasks(StageRun run) {
    List<NodeWeights.Task> tasks = new ArrayList<>();
    run.resultsByNode.forEach((node, result) ->
        tasks.add(
            new NodeWeights.Task(
                participants.getPeer(node).nodeId(),
                result.processedRowCount(),
                result.elapsedNanos())));
    history.recordStage(run.stage, tasks);
  }

  private void startReadyStages() {
    for (int index = 0; index < runs.size(); index++) {
      StageRun run = runs.get(index);
      if (run.taskCount < 0
          && run.stage.listInputs().stream()
              .allMatch(input -> runs.get(fragment.findProducer(input)).isFinished())) {
        startStage(index);
      }
    }
  }

  private void startStage(int stageIndex) {
    StageRun run = runs.get(stageIndex);
    Stage stage = run.stage;
    run.startNanos = System.nanoTime();
    run.endNanos = run.startNanos;
    ExchangeStep source = stage.source();
    Routing inputRouting =
        run.placer.getRouting(source == null ? new Exchange.Gather() : source.getExchange());
    int consumerIndex = fragment.findConsumer(stage.output());
    Routing outputRouting =
        runs.get(consumerIndex < 0 ? stageIndex : consumerIndex)
            .placer
            .getRouting(stage.output().getExchange());
    List<List<ScanKeys>> scanKeys = divideScans(run);
    int[] nodes =
        IntStream.range(0, participants.getNodeCount())
            .filter(node -> hasTask(stage, node, scanKeys.get(node)))
            .toArray();
    run.taskCount = nodes.length;
    int inlineWordLimit = getInlineWordLimit(stage.output().getExchange(), nodes.length);
    List<Integer> releasedStages = List.copyOf(consumedStages);
    for (int node : nodes) {
      List<TaskInput> inputs =
          stage.listInputs().stream().map(input -> createInput(input, node)).toList();
      run.pageCallCount += inputs.stream().mapToLong(TaskInput::countPages).sum();
      CompletableFuture<TaskResult> result =
          participants.startTask(
              node,
              new TaskRequest(
                  context,
                  stageIndex,
                  scanKeys.get(node),
                  inputs,
                  inputRouting,
                  outputRouting,
                  inlineWordLimit,
                  releasedStages,
                  execution.getTerms().getDeadline().getRemaining()));
      result.whenComplete((_, _) -> replies.add(new Reply(run, node, result)));
    }
    run.roundCount =
        stage.listInputs().stream()
                .mapToInt(input -> runs.get(fragment.findProducer(input)).roundCount)
                .max()
                .orElse(0)
            + (run.pageCallCount > 0 ? 2 : 1);
  }

  private boolean hasTask(Stage stage, int node, List<ScanKeys> scanKeys) {
    ExchangeStep source = stage.source();
    if (stage.isUndivided()) {
      return node == 0;
    }
    return source != null
        ? runs.get(fragment.findProducer(source)).resultsByNode.values().stream()
            .anyMatch(result -> getRowCount(result, getDestination(source, node)) > 0)
        : scanKeys.stream().anyMatch(keys -> !keys.intervals().isEmpty());
  }

  /**
   * Outputs that are together no larger than a page pass through the coordinator, in the replies
   * and the next requests. That saves a round and a call for each pair of nodes.
   */
  private int getInlineWordLimit(Exchange exchange, int taskCount) {
    int wordLimit = pacer.getPageWordCount() / Math.max(1, taskCount);
    return switch (exchange) {
      case Exchange.Gather _ -> Math.max(MIN_GATHERED_INLINE_WORD_COUNT, wordLimit);
      case Exchange.Broadcast _ -> wordLimit / participants.getNodeCount();
      default -> wordLimit;
    };
  }

  /** Returns, for each node, its keys of each scan. */
  private List<List<ScanKeys>> divideScans(StageRun run) {
    List<List<ScanKeys>> keysByNode =
        Stream.<List<ScanKeys>>generate(ArrayList::new).limit(participants.getNodeCount()).toList();
    for (Stage.Scan scan : run.stage.scans()) {
      ScanKeys found =
          scan.step().findScanKeys(execution.getBindings(), execution.createUnitBatch());
      ScanKeys keys =
          found != null && !scan.isBySubject()
              ? found
              : new ScanKeys(new AccessPath(IndexOrder.SPO, 0), List.of());
      List<List<KeyInterval>> parts =
          found != null && scan.isBySubject()
              ? run.placer.divideSubjects()
              : run.placer.divideScan(keys, scan.step().getEstimatedRowCount());
      for (int node = 0; node < parts.size(); node++) {
        keysByNode.get(node).add(new ScanKeys(keys.path(), parts.get(node)));
      }
    }
    return keysByNode;
  }

  private TaskInput createInput(ExchangeStep exchange, int nodeIndex) {
    int stageIndex = fragment.findProducer(exchange);
    int destination = getDestination(exchange, nodeIndex);
    List<Source> sources = new ArrayList<>();
    List<long[]> inlineBlocks = new ArrayList<>();
    long rowCount = 0;
    for (Map.Entry<Integer, TaskResult> task : runs.get(stageIndex).resultsByNode.entrySet()) {
      TaskResult result = task.getValue();
      if (getRowCount(result, destination) == 0) {
        continue;
      }
      rowCount += result.rowCounts()[destination];
      if (result.inlineBlocks().isEmpty()) {
        sources.add(
            new Source(participants.getPeer(task.getKey()), result.wordCounts()[destination]));
      } else {
        inlineBlocks.add(result.inlineBlocks().get(destination));
      }
    }
    // Each receiver starts with another source.
    Collections.rotate(sources, nodeIndex);
    return new TaskInput(
        new Partition(context.sessionId(), stageIndex, destination),
        rowCount,
        Longs.concat(inlineBlocks.toArray(long[][]::new)),
        sources);
  }

  private static int getDestination(ExchangeStep exchange, int nodeIndex) {
    return exchange.getExchange() instanceof Exchange.Broadcast ? 0 : nodeIndex;
  }

  private static long getRowCount(TaskResult result, int destination) {
    return destination < result.rowCounts().length ? result.rowCounts()[destination] : 0;
  }

  private void gatherRows(BlockBuffer target) {
    PageFetcher pages =
        new PageFetcher(
            participants.getTransport(),
            execution.getMemory(),
            createInput(runs.getLast().stage.output(), 0),
            pacer.getPageWordCount(),
            participants::checkActive);
    for (long[] page = pages.get(); page.length > 0; page = pages.get()) {
      target.appendBlocks(page, page.length);
    }
  }

  private StageReport reportStage(StageRun run) {
    Profile profile = execution.getProfile();
    List<Step> steps = profile == null ? List.of() : run.stage.listSteps();
    long wordCount = 0;
    for (TaskResult result : run.resultsByNode.values()) {
      wordCount += Arrays.stream(result.wordCounts()).sum();
      for (int i = 0; profile != null && i < steps.size(); i++) {
        profile
            .getCounters(steps.get(i))
            .addTotals(result.stepTotals()[2 * i], result.stepTotals()[2 * i + 1]);
      }
    }
    return new StageReport(
        run.taskCount,
        wordCount * Long.BYTES,
        run.taskCount + run.pageCallCount,
        run.roundCount,
        run.endNanos - run.startNanos,
        (long)
            run.resultsByNode.values().stream()
                .mapToLong(TaskResult::elapsedNanos)
                .average()
                .orElse(0),
        run.resultsByNode.values().stream().mapToLong(TaskResult::processedRowCount).sum());
  }
}
