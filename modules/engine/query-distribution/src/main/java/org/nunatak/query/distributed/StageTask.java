package org.nunatak.query.distributed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.KeyShare;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.StageInput;
import org.nunatak.query.exchange.StageOutput;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.PlanPart;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.planner.PlanSize;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/** Runs one piece of a stage on this node. */
final class StageTask {
  /** The rows of a task, or the node from which it could not pull its input. */
  sealed interface Outcome {
    record Rows(BlockBuffer buffer, long[] stepTotals) implements Outcome {}

    record LostSource(Peer source) implements Outcome {}
  }

  private final Gateway gateway;
  private final TaskRequest request;
  private final Deadline deadline;
  private final QueryMemory outputMemory;
  private final List<PageFetcher> fetchers = new CopyOnWriteArrayList<>();

  private final LongAdder inputWaitNanos = new LongAdder();
  private final long startNanos = System.nanoTime();
  private long setupNanos;
  private volatile @Nullable RunningQuery runningQuery;
  private long spillBytes;

  /** Completes when the rows are no longer needed. */
  private final CompletableFuture<Empty> cancellation = new CompletableFuture<>();

  StageTask(Gateway gateway, TaskRequest request, Deadline deadline, QueryMemory outputMemory) {
    this.gateway = gateway;
    this.request = request;
    this.deadline = deadline;
    this.outputMemory = outputMemory;
  }

  /** Makes the task end early, with incomplete rows. Thread-safe. */
  void cancelTask() {
    cancellation.complete(Empty.INSTANCE);
  }

  boolean isCancelled() {
    return cancellation.isDone();
  }

  /** Returns the usage so far. Only the task's own thread may call it. */
  TaskUsage measureUsage(RunningQuery query, long processedRowCount) {
    return new TaskUsage(
        processedRowCount,
        query.getCpuNanos(),
        System.nanoTime() - startNanos,
        setupNanos,
        inputWaitNanos.sum(),
        query.getSleepNanos(),
        spillBytes);
  }

  /** Copies the blocks of the only input. */
  Outcome relayBlocks(RunningQuery query, QueryMemory memory) {
    runningQuery = query;
    BlockBuffer buffer = new BlockBuffer(outputMemory);
    PageFetcher pages = createOwnFetcher(request.inputs().getFirst(), memory);
    try {
      for (long[] page = pages.get(); page.length > 0; page = pages.get()) {
        buffer.appendBlocks(page, page.length);
      }
    } catch (StoreException failure) {
      buffer.close();
      return findLostSource(fetchers, failure);
    }
    return new Outcome.Rows(buffer, Buffers.NO_LONGS);
  }

  Outcome runStage(StagedPlan plan, SharedStage shared, RunningQuery query, QueryMemory memory) {
    runningQuery = query;
    Execution tableExecution = shared.createExecution(plan, query, request.context().isProfiled());
    Stage stage = shared.getStage();

    if (stage.readsRemotely() && !tableExecution.getBindings().source().isLocal()) {
      query.markRemote();
    }
    Pipeline producer = stage.output().getProducer();
    PlanSize.measurePipeline(producer, plan.slotCount(), plan.planBytes())
        .reserveOperators(query, producer, plan.batchRowLimit());
    tableExecution.enableParallelism();
    tableExecution.setPlanPart(createPlanPart(stage, Map.of()));
    Execution execution = new Execution(tableExecution, stage.findDividedJoins(), memory);
    execution.setPlanPart(createPlanPart(stage, assignKeys(stage)));
    cancellation.thenRun(execution::cancelPipelines);
    assignInputs(stage, shared, tableExecution, execution);
    StageOutput output =
        new StageOutput(
            outputMemory,
            stage.output().getFormat(),
            stage.output().getExchange(),
            request.outputRouting(),
            stage.rowLimit());
    setupNanos = System.nanoTime() - startNanos;
    try {
      Worker worker = new Worker(execution);
      PipelineRun.runPipeline(
          producer, execution.createUnitBatch(), worker, stage.rowLimit(), output::createWriter);
      output.flushWriters(worker);
    } catch (StoreException failure) {
      output.close();
      return findLostSource(Iterables.concat(fetchers, shared.getFetchers()), failure);
    }
    spillBytes = memory.getPeakSpillByteCount() + shared.takeSpillBytes();
    return new Outcome.Rows(output.getBuffer(), listStepTotals(stage, execution.getProfile()));
  }

  private static PlanPart createPlanPart(Stage stage, Map<Step, ScanKeys> scanKeys) {
    return new PlanPart(Map.of(), stage.replacements(), scanKeys, stage.ownerLookups(), true);
  }

  private Map<Step, ScanKeys> assignKeys(Stage stage) {
    Map<Step, ScanKeys> scanKeys = new HashMap<>();
    for (int index = 0; index < stage.scans().size(); index++) {
      scanKeys.put(stage.scans().get(index).step(), request.scanKeys().get(index));
    }
    return scanKeys;
  }

  private void assignInputs(
      Stage stage, SharedStage shared, Execution tableExecution, Execution execution) {
    Streams.forEachPair(
        stage.listInputs().stream(),
        request.inputs().stream(),
        (exchange, input) -> {
          boolean isSource = exchange.equals(stage.source());
          if (exchange.isBroadcast() && !isSource) {
            exchange.setInput(
                tableExecution,
                () -> {
                  PageFetcher pages = createFetcher(input, tableExecution.getMemory());
                  shared.addFetcher(pages);
                  // A scan may have no row on this node, and then never reads the table.
                  if (stage.source() != null) {
                    pages.requestPages();
                  }
                  return new StageInput(
                      pages, input.rowCount(), Routing.fromPartitions(0), KeyShare.ALL);
                });
          } else {
            PageFetcher pages = createOwnFetcher(input, execution.getMemory());
            pages.requestPages();
            Routing routing =
                isSource && stage.hasLookups() ? request.inputRouting() : Routing.fromPartitions(0);
            exchange.setInput(
                execution,
                () -> new StageInput(pages, input.rowCount(), routing, request.keyShare()));
          }
        });
  }

  private PageFetcher createOwnFetcher(TaskInput input, QueryMemory memory) {
    PageFetcher pages = createFetcher(input, memory);
    fetchers.add(pages);
    cancellation.thenRun(pages::cancelWaits);
    return pages;
  }

  private PageFetcher createFetcher(TaskInput input, QueryMemory memory) {
    return new PageFetcher(
        gateway.getTransport(),
        memory.getResidentAccount(),
        input,
        PageFetcher.choosePageWordCount(gateway),
        () -> {
          deadline.checkActive();
          requireNonNull(runningQuery).markWaiting();
        },
        inputWaitNanos);
  }

  /** Throws {@code failure} unless one of {@code inputs} could not pull its rows. */
  private static Outcome findLostSource(Iterable<PageFetcher> inputs, StoreException failure) {
    return Streams.stream(inputs)
        .flatMap(input -> Stream.ofNullable(input.findLostSource()))
        .findFirst()
        .map(Outcome.LostSource::new)
        .orElseThrow(() -> failure);
  }

  private static long[] listStepTotals(Stage stage, @Nullable Profile profile) {
    return profile == null
        ? Buffers.NO_LONGS
        : stage.listSteps().stream()
            .map(profile::getCounters)
            .flatMapToLong(
                counters -> LongStream.of(counters.getOutputRowCount(), counters.getNanos()))
            .toArray();
  }
}
