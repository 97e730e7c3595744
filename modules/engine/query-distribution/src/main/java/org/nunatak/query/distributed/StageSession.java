package org.nunatak.query.distributed;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.RestrictedSource;
import org.nunatak.query.distributed.StageMessages.PageRequest;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskInput;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.ExchangeStep;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.StageInput;
import org.nunatak.query.exchange.StageOutput;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.PlanPart;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.ScanKeys;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.planner.PlanSize;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.stage.Stage;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.Priority;
import org.nunatak.term.TermBatch;

/** One node's state for one attempt at a fragment: its snapshot and stage outputs. Thread-safe. */
final class StageSession implements SessionTable.Session {
  private final NodeServices services;
  private final Executor taskThreads;
  private final BiFunction<byte[], Deadline, StagedPlan> planFactory;
  private final Deadline deadline;
  private final QueryMemory outputMemory;
  private final Map<TaskId, List<BlockBuffer>> outputsByTask = new HashMap<>();

  /** Held while the first task opens the snapshot, which network threads must not wait for. */
  private final Object snapshotLock = new Object();

  private volatile @Nullable Snapshot snapshot;
  private int userCount = 1;
  private boolean isClosed;

  /** {@code planFactory} derives the plan of an encoded {@link PlanDescription}. */
  StageSession(
      NodeServices services,
      Executor taskThreads,
      BiFunction<byte[], Deadline, StagedPlan> planFactory,
      String userName,
      Duration timeout) {
    this.services = services;
    this.taskThreads = taskThreads;
    this.planFactory = planFactory;
    this.deadline =
        Deadline.startRequest(timeout, services.gateway().getMemory().openRequest(userName));
    this.outputMemory = services.memoryFactory().apply(deadline);
  }

  /** Coordinating is little work but must react at once, so it has the priority of a request. */
  @Override
  public CompletableFuture<TaskResult> startTask(TaskRequest request) {
    // The blocks in the request are also held while the task waits for admission.
    long inlineBytes =
        Long.BYTES
            * request.inputs().stream().mapToLong(input -> input.inlineBlocks().length).sum();
    MemoryAccount account = outputMemory.getResidentAccount();
    if (inlineBytes > 0 && !account.tryReserveBytes(inlineBytes, Priority.REQUIRED)) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Code.UNAVAILABLE,
              "the node has no memory for %d bytes of a task's input".formatted(inlineBytes)));
    }
    return submitTask(request).whenComplete((_, _) -> account.releaseBytes(inlineBytes));
  }

  private CompletableFuture<TaskResult> submitTask(TaskRequest request) {
    try {
      return CompletableFuture.supplyAsync(
          () -> runTask(request),
          request.context().isDelegated() ? Thread::startVirtualThread : taskThreads);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Code.UNAVAILABLE, "the node is stopping"));
    }
  }

  private TaskResult runTask(TaskRequest request) {
    SessionContext context = request.context();
    addUser();
    try (RunningQuery query = services.scheduler().admitQuery(deadline);
        QueryMemory memory = services.memoryFactory().apply(deadline)) {
      query.markLong();
      releaseOutputs(taskId -> request.releasedStages().contains(taskId.stageId()));
      if (request.stageIndex() == TaskRequest.RELAY_STAGE_INDEX) {
        return relayBlocks(request, memory, query);
      }
      StagedPlan plan = planFactory.apply(context.plan(), deadline);
      Execution execution =
          new Execution(
              openBindings(context, plan.shape().isFullyReplicated() && !context.isDelegated()),
              plan.slotCount(),
              plan.batchRowLimit(),
              query,
              memory,
              (_, _, _, _) -> {
                throw new IllegalStateException("a stage must not call a SERVICE");
              },
              new ServiceCallLog(memory),
              context.isProfiled() ? new Profile() : null);
      return context.isDelegated()
          ? coordinateFragment(plan, request, execution, query)
          : runStage(plan, request, execution, query);
    } finally {
      removeUser();
    }
  }

  private TaskResult relayBlocks(TaskRequest request, QueryMemory memory, RunningQuery query) {
    TaskInput input = request.inputs().getFirst();
    List<BlockBuffer> buffers =
        Stream.generate(() -> new BlockBuffer(outputMemory))
            .limit(input.destinationLimit())
            .toList();
    PageFetcher pages = createFetcher(input, memory);
    try {
      for (long[] page = pages.get(); page.length > 0; page = pages.get()) {
        BlockBuffer.distributeBlocks(page, buffers);
      }
    } catch (StoreException failure) {
      buffers.forEach(BlockBuffer::close);
      return reportLostSource(List.of(pages), failure);
    }
    return publishOutput(request, buffers, Buffers.NO_LONGS, query, 0, null);
  }

  /** Throws {@code failure} unless one of {@code inputs} could not pull its rows. */
  private static TaskResult reportLostSource(List<PageFetcher> inputs, StoreException failure) {
    return inputs.stream()
        .flatMap(input -> Stream.ofNullable(input.findLostSource()))
        .findFirst()
        .map(TaskResult::fromLostSource)
        .orElseThrow(() -> failure);
  }

  private TaskResult coordinateFragment(
      StagedPlan plan, TaskRequest request, Execution execution, RunningQuery query) {
    FragmentRunner.Result result =
        services
            .coordinator()
            .getRunner()
            .runFragment(plan, request.context(), execution, outputMemory);
    return publishOutput(
        request,
        List.of(result.rows()),
        Buffers.NO_LONGS,
        query,
        result.reports().values().stream().mapToLong(StageReport::countProcessedRows).sum(),
        FragmentId.fromFragment(result.fragment()));
  }

  private TaskResult runStage(
      StagedPlan plan, TaskRequest request, Execution execution, RunningQuery query) {
    Stage stage =
        request.fragment().deriveFragment(plan.getPlanner()).stages().get(request.stageIndex());
    if (stage.readsRemotely() && !execution.getBindings().source().isLocal()) {
      query.markRemote();
    }
    Pipeline producer = stage.output().getProducer();
    PlanSize.measurePipeline(producer, plan.slotCount(), plan.planBytes())
        .reserveOperators(query, producer, plan.batchRowLimit());
    List<PageFetcher> inputs = assignInput(execution, stage, request);
    StageOutput output =
        new StageOutput(
            outputMemory,
            stage.output().getFormat(),
            stage.output().getExchange(),
            request.outputRouting(),
            stage.rowLimit());
    try {
      PipelineRun.runPipeline(
          producer,
          execution.createUnitBatch(),
          new Worker(execution),
          stage.rowLimit(),
          output::createWriter);
    } catch (StoreException failure) {
      output.close();
      return reportLostSource(inputs, failure);
    }
    output.flushWriters();
    return publishOutput(
        request,
        output.getBuffers(),
        listStepTotals(stage, execution.getProfile()),
        query,
        query.getProcessedRowCount(),
        null);
  }

  @Override
  public synchronized long[] readPage(PageRequest request, int pageWordCount) {
    List<BlockBuffer> buffers = outputsByTask.get(request.taskId());
    return buffers == null
        ? Buffers.NO_LONGS
        : BlockBuffer.readConcatenatedPage(
            buffers.subList(request.destination(), request.destinationLimit()),
            request.offset(),
            pageWordCount);
  }

  @Override
  public synchronized void closeSession() {
    if (!isClosed) {
      isClosed = true;
      deadline.cancel();
      removeUser();
    }
  }

  private Snapshot getSnapshot(long timestamp, boolean needsAllStatements) {
    synchronized (snapshotLock) {
      Snapshot opened = snapshot;
      if (opened == null) {
        opened =
            needsAllStatements
                ? StageSnapshots.openCompleteSnapshot(services, timestamp, deadline)
                : StageSnapshots.openSnapshot(services, timestamp);
        snapshot = opened;
      }
      return opened;
    }
  }

  private Bindings openBindings(SessionContext context, boolean needsAllStatements) {
    Snapshot opened = getSnapshot(context.snapshot(), needsAllStatements);
    services.gateway().getLeaderTracker().checkSharedHistory(context.senderPoint());
    QueryTerms terms = services.termsFactory().apply(opened, deadline);
    return new Bindings(
        RestrictedSource.restrictSource(
            StageSnapshots.openSource(services, opened, deadline),
            context.readableGraphs(),
            services.gateway(),
            deadline),
        terms,
        terms.resolveTerms(context.constants()),
        resolveGraphs(terms, context.defaultGraphs(), true),
        resolveGraphs(terms, context.namedGraphs(), false),
        context.readableGraphs(),
        context.textCandidates());
  }

  private static GraphSet resolveGraphs(
      QueryTerms terms, @Nullable TermBatch names, boolean includesDefaultGraph) {
    return GraphSet.of(names == null ? null : terms.resolveTerms(names), includesDefaultGraph);
  }

  private List<PageFetcher> assignInput(Execution execution, Stage stage, TaskRequest request) {
    IdentityHashMap<Step, ScanKeys> scanKeys = new IdentityHashMap<>();
    for (int i = 0; i < stage.scans().size(); i++) {
      scanKeys.put(stage.scans().get(i).step(), request.scanKeys().get(i));
    }
    execution.setPlanPart(
        new PlanPart(Map.of(), stage.replacements(), scanKeys, stage.ownerLookups(), true));
    execution.enableParallelism();
    List<ExchangeStep> exchanges = stage.listInputs();
    List<PageFetcher> fetchers = new ArrayList<>();
    for (int i = 0; i < exchanges.size(); i++) {
      TaskInput input = request.inputs().get(i);
      PageFetcher pages = createFetcher(input, execution.getMemory());
      fetchers.add(pages);
      // A scan may have no row on this node, and then never reads a broadcast table.
      if (stage.source() != null
          || !(exchanges.get(i).getExchange() instanceof Exchange.Broadcast)) {
        pages.requestPages();
      }
      exchanges
          .get(i)
          .setInput(
              execution,
              new StageInput(
                  pages,
                  input.rowCount(),
                  i == 0 && stage.source() != null
                      ? request.inputRouting()
                      : Routing.fromNodes(0)));
    }
    return fetchers;
  }

  private PageFetcher createFetcher(TaskInput input, QueryMemory memory) {
    return new PageFetcher(
        services.gateway().getTransport(),
        memory.getResidentAccount(),
        input,
        PageFetcher.choosePageWordCount(services.gateway()),
        deadline::checkActive);
  }

  private synchronized void releaseOutputs(Predicate<TaskId> isReleased) {
    Map<TaskId, List<BlockBuffer>> released = Maps.filterKeys(outputsByTask, isReleased::test);
    released.values().forEach(buffers -> buffers.forEach(BlockBuffer::close));
    released.clear();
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

  private TaskResult publishOutput(
      TaskRequest request,
      List<BlockBuffer> buffers,
      long[] stepTotals,
      RunningQuery query,
      long processedRowCount,
      @Nullable FragmentId delegatedFragment) {
    LeaderTracker tracker = services.gateway().getLeaderTracker();
    // The task may have read commits of a leadership that began while it ran.
    tracker.checkSharedHistory(request.context().senderPoint());
    int wordLimit = request.inlineWordLimit();
    long[] wordCounts = buffers.stream().mapToLong(BlockBuffer::getWordCount).toArray();
    TaskResult result =
        new TaskResult(
            buffers.stream().mapToLong(BlockBuffer::getRowCount).toArray(),
            wordCounts,
            Arrays.stream(wordCounts).sum() <= wordLimit
                ? buffers.stream().map(buffer -> buffer.readPage(0, wordLimit)).toList()
                : List.of(),
            stepTotals,
            query.getElapsedNanos(),
            query.getCpuNanos(),
            processedRowCount,
            Stream.concat(Stream.of(tracker.getAppliedPoint()), tracker.getSourcePoints().stream())
                .toList(),
            delegatedFragment,
            null);
    synchronized (this) {
      outputsByTask.put(request.taskId(), buffers);
    }
    return result;
  }

  private synchronized void addUser() {
    deadline.checkActive();
    userCount++;
  }

  private synchronized void removeUser() {
    if (--userCount == 0) {
      // A closed buffer returns no blocks, so a late reader never sees memory that has been reused.
      releaseOutputs(_ -> true);
      outputMemory.close();
      deadline.getMemory().close();
      Optional.ofNullable(snapshot).ifPresent(Snapshot::close);
    }
  }
}
