package org.nunatak.query.distributed;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.query.exchange.BlockBuffer;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.rpc.Peer;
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
  private final Map<TaskId, BlockBuffer> outputsByTask = new HashMap<>();
  private final Map<TaskId, StageTask> runningTasks = new ConcurrentHashMap<>();
  private final Map<Integer, SharedStage> sharedStagesById = new HashMap<>();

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
    StageTask task = new StageTask(services.gateway(), request, deadline, outputMemory);
    runningTasks.put(request.taskId(), task);
    return submitTask(request, task)
        .whenComplete((_, _) -> {
          runningTasks.remove(request.taskId());
          account.releaseBytes(inlineBytes);
        });
  }

  private CompletableFuture<TaskResult> submitTask(TaskRequest request, StageTask task) {
    try {
      return CompletableFuture.supplyAsync(
          () -> runTask(request, task),
          request.context().isDelegated() ? Thread::startVirtualThread : taskThreads);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Code.UNAVAILABLE, "the node is stopping"));
    }
  }

  private TaskResult runTask(TaskRequest request, StageTask task) {
    addUser();
    try (RunningQuery query = services.scheduler().admitQuery(deadline);
        QueryMemory memory = services.memoryFactory().apply(deadline)) {
      query.markLong();
      releaseSharedStages(request.finishedStages()::contains);
      releaseOutputs(taskId -> request.releasedStages().contains(taskId.stageId()));
      if (request.stageIndex() == TaskRequest.RELAY_STAGE_INDEX) {
        return publishOutcome(request, task, task.relayBlocks(query, memory), query);
      }
      StagedPlan plan = planFactory.apply(request.context().plan(), deadline);
      SharedStage shared = acquireSharedStage(request, plan);
      try {
        return request.context().isDelegated()
            ? coordinateFragment(
                plan, request, task, shared.createExecution(plan, query, false), query)
            : publishOutcome(
                request, task, runStage(request, task, plan, shared, query, memory), query);
      } finally {
        shared.removeUser();
      }
    } finally {
      removeUser();
    }
  }

  /** A shared table keeps its failure, so the tasks after one start with new tables. */
  private StageTask.Outcome runStage(
      TaskRequest request,
      StageTask task,
      StagedPlan plan,
      SharedStage shared,
      RunningQuery query,
      QueryMemory memory) {
    StageTask.Outcome outcome = null;
    try {
      outcome = task.runStage(plan, shared, query, memory);
      return outcome;
    } finally {
      if (!(outcome instanceof StageTask.Outcome.Rows)) {
        releaseSharedStages(stageId -> stageId == request.taskId().stageId());
      }
    }
  }

  private synchronized SharedStage acquireSharedStage(TaskRequest request, StagedPlan plan) {
    SessionContext context = request.context();
    SharedStage shared =
        sharedStagesById.computeIfAbsent(
            request.taskId().stageId(),
            _ ->
                new SharedStage(
                    services.memoryFactory().apply(deadline),
                    () ->
                        openBindings(
                            context, plan.shape().isFullyReplicated() && !context.isDelegated()),
                    () ->
                        request
                            .fragment()
                            .deriveFragment(plan.getPlanner())
                            .stages()
                            .get(request.stageIndex())));
    shared.addUser();
    return shared;
  }

  private synchronized void releaseSharedStages(Predicate<Integer> isReleased) {
    Map<Integer, SharedStage> released = Maps.filterKeys(sharedStagesById, isReleased::test);
    released.values().forEach(SharedStage::removeUser);
    released.clear();
  }

  private TaskResult coordinateFragment(
      StagedPlan plan,
      TaskRequest request,
      StageTask task,
      Execution execution,
      RunningQuery query) {
    FragmentRunner.Result result =
        services
            .coordinator()
            .getRunner()
            .runFragment(plan, request.context(), execution, outputMemory, _ -> {});
    return publishOutput(
        request,
        result.rows(),
        Buffers.NO_LONGS,
        task.measureUsage(query, result.report().countProcessedRows()),
        FragmentId.fromFragment(result.report().fragment()));
  }

  private TaskResult publishOutcome(
      TaskRequest request, StageTask task, StageTask.Outcome outcome, RunningQuery query) {
    return switch (outcome) {
      case StageTask.Outcome.LostSource(Peer source) -> TaskResult.fromLostSource(source);
      case StageTask.Outcome.Rows(BlockBuffer buffer, long[] stepTotals) -> {
        if (task.isCancelled()) {
          buffer.close();
          throw new StoreException(
              StoreException.Code.CANCELLED, "another task has finished the same piece");
        }
        yield publishOutput(
            request,
            buffer,
            stepTotals,
            task.measureUsage(query, query.getProcessedRowCount()),
            null);
      }
    };
  }

  @Override
  public void cancelTask(TaskId taskId) {
    Optional.ofNullable(runningTasks.get(taskId)).ifPresent(StageTask::cancelTask);
    releaseOutputs(taskId::equals);
  }

  @Override
  public synchronized long[] readPage(PageRequest request, int pageWordCount) {
    List<BlockBuffer> buffers = new ArrayList<>();
    for (int taskIndex : request.taskIndexes()) {
      BlockBuffer buffer = outputsByTask.get(new TaskId(request.stageId(), taskIndex));
      if (buffer == null) {
        return Buffers.NO_LONGS;
      }
      buffers.add(buffer);
    }
    return BlockBuffer.readPage(
        buffers,
        request.destination(),
        request.destinationLimit(),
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

  private synchronized void releaseOutputs(Predicate<TaskId> isReleased) {
    Map<TaskId, BlockBuffer> released = Maps.filterKeys(outputsByTask, isReleased::test);
    released.values().forEach(BlockBuffer::close);
    released.clear();
  }

  private TaskResult publishOutput(
      TaskRequest request,
      BlockBuffer buffer,
      long[] stepTotals,
      TaskUsage usage,
      @Nullable FragmentId delegatedFragment) {
    LeaderTracker tracker = services.gateway().getLeaderTracker();
    // The task may have read commits of a leadership that began while it ran.
    tracker.checkSharedHistory(request.context().senderPoint());
    long[] wordCounts = buffer.listWordCounts();
    TaskResult result =
        new TaskResult(
            buffer.listRowCounts(),
            wordCounts,
            Arrays.stream(wordCounts).sum() <= request.inlineWordLimit()
                ? IntStream.range(0, wordCounts.length).mapToObj(buffer::readDestination).toList()
                : List.of(),
            stepTotals,
            usage,
            Stream.concat(Stream.of(tracker.getAppliedPoint()), tracker.getSourcePoints().stream())
                .toList(),
            delegatedFragment,
            null);
    synchronized (this) {
      outputsByTask.put(request.taskId(), buffer);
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
      releaseSharedStages(_ -> true);
      outputMemory.close();
      deadline.getMemory().close();
      Optional.ofNullable(snapshot).ifPresent(Snapshot::close);
    }
  }
}
