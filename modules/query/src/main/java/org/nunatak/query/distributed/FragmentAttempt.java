package org.nunatak.query.distributed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.cluster.Futures;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.distributed.StageMessages.PageRequest;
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
  private record Reply(StageRun run, int nodeIndex, CompletableFuture<TaskResult> result) {}

  private static final class StageRun {
    final Stage stage;
    final Map<Integer, TaskResult> resultsByNode = new TreeMap<>();
    int taskCount = -1;
    long pageCallCount;
    int roundCount;
    long startNanos;
    long endNanos;

    StageRun(Stage stage) {
      this.stage = stage;
    }

    boolean isFinished() {
      return resultsByNode.size() == taskCount;
    }
  }

  private final Fragment fragment;
  private final Participants participants;
  private final TaskPlacer placer;
  private final NodeWeights weights;
  private final SessionContext context;
  private final Execution execution;
  private final List<StageRun> runs;
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  /** The stages whose rows have been consumed. */
  private final List<Integer> consumedStages = new ArrayList<>();

  FragmentAttempt(
      Fragment fragment,
      Participants participants,
      TaskPlacer placer,
      NodeWeights weights,
      SessionContext context,
      Execution execution) {
    this.fragment = fragment;
    this.participants = participants;
    this.placer = placer;
    this.weights = weights;
    this.context = context;
    this.execution = execution;
    this.runs = fragment.stages().stream().map(StageRun::new).toList();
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
        updateWeights(run);
        run.stage.listInputs().forEach(input -> consumedStages.add(fragment.findProducer(input)));
        startReadyStages();
      }
    }
    gatherRows(target);
    return runs.stream().collect(Collectors.toMap(run -> run.stage.output(), this::reportStage));
  }

  /** Only rows that are spread by hash are a fair test of the nodes. */
  private void updateWeights(StageRun run) {
    ExchangeStep source = run.stage.source();
    if (source != null && source.getExchange() instanceof Exchange.ByHash) {
      weights.recordTasks(
          run.resultsByNode.entrySet().stream()
              .collect(
                  Collectors.toMap(
                      task -> participants.getPeer(task.getKey()),
                      task -> task.getValue().elapsedNanos())));
    }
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
    run.taskCount = 0;
    ExchangeStep source = stage.source();
    Routing inputRouting =
        placer.getRouting(source == null ? new Exchange.Gather() : source.getExchange());
    Routing outputRouting = placer.getRouting(stage.output().getExchange());
    List<List<ScanKeys>> scanKeys = divideScans(stage);
    List<Integer> releasedStages = List.copyOf(consumedStages);
    for (int node = 0; node < participants.getNodeCount(); node++) {
      int nodeIndex = node;
      List<TaskInput> inputs =
          stage.listInputs().stream().map(input -> createInput(input, nodeIndex)).toList();
      boolean hasRows =
          source != null
              ? !inputs.getFirst().sources().isEmpty()
              : scanKeys.get(node).stream().anyMatch(keys -> !keys.intervals().isEmpty());
      if (stage.isUndivided() ? node == 0 : hasRows) {
        run.taskCount++;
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
                    releasedStages,
                    execution.getTerms().getDeadline().getRemaining()));
        result.whenComplete((_, _) -> replies.add(new Reply(run, nodeIndex, result)));
      }
    }
    run.roundCount =
        stage.listInputs().stream()
                .mapToInt(input -> runs.get(fragment.findProducer(input)).roundCount)
                .max()
                .orElse(0)
            + (run.pageCallCount > 0 ? 2 : 1);
  }

  /** Returns, for each node, its keys of each scan. */
  private List<List<ScanKeys>> divideScans(Stage stage) {
    List<List<ScanKeys>> keysByNode =
        Stream.<List<ScanKeys>>generate(ArrayList::new).limit(participants.getNodeCount()).toList();
    for (Stage.Scan scan : stage.scans()) {
      ScanKeys found =
          scan.step().findScanKeys(execution.getBindings(), execution.createUnitBatch());
      ScanKeys keys =
          found != null && !scan.isBySubject()
              ? found
              : new ScanKeys(new AccessPath(IndexOrder.SPO, 0), List.of());
      List<List<KeyInterval>> parts =
          found != null && scan.isBySubject()
              ? placer.divideSubjects()
              : placer.divideScan(keys, scan.step().getEstimatedRowCount());
      for (int node = 0; node < parts.size(); node++) {
        keysByNode.get(node).add(new ScanKeys(keys.path(), parts.get(node)));
      }
    }
    return keysByNode;
  }

  private TaskInput createInput(ExchangeStep exchange, int nodeIndex) {
    int stageIndex = fragment.findProducer(exchange);
    int destination = exchange.getExchange() instanceof Exchange.Broadcast ? 0 : nodeIndex;
    List<Source> sources = new ArrayList<>();
    runs.get(stageIndex)
        .resultsByNode
        .forEach((node, result) -> {
          if (destination < result.rowCounts().length
              && result.rowCounts()[destination] > 0
              && result.page().length == 0) {
            sources.add(
                new Source(
                    participants.getPeer(node),
                    result.rowCounts()[destination],
                    result.wordCounts()[destination]));
          }
        });
    // Each receiver starts with another source.
    Collections.rotate(sources, nodeIndex);
    return new TaskInput(new PageRequest(context.sessionId(), stageIndex, destination, 0), sources);
  }

  private void gatherRows(BlockBuffer target) {
    PageFetcher pages =
        new PageFetcher(
            participants.getTransport(),
            execution.getMemory(),
            createInput(runs.getLast().stage.output(), 0),
            participants::checkActive);
    runs.getLast()
        .resultsByNode
        .values()
        .forEach(result -> target.appendBlocks(result.page(), result.page().length));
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
