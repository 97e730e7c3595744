package org.nunatak.query;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.DeepStack;
import org.nunatak.query.SearchReplanner.Alternative;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.distributed.FragmentReport;
import org.nunatak.query.distributed.PlannedQuery;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.query.distributed.StageReport;
import org.nunatak.query.distributed.StagedPlan;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Profile;
import org.nunatak.query.execution.RerunnableResult;
import org.nunatak.query.execution.RowBuffer;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.planner.Plan;
import org.nunatak.query.planner.PlanCache;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;

/**
 * One run of a plan for a request: first its stages on the cluster, then the rest on this node. A
 * run that started without stages and proves large starts again with them, unless it has returned a
 * row. A guessed plan holds its rows back, so that a measured one can always replace it. A run with
 * a SERVICE starts again if {@link ServiceCallLog} requires it, and {@link SearchReplanner} may
 * restart one with another plan.
 */
final class PlanRun {
  /** A plan with this estimated work, about 0.5 ms, uses several threads from its start. */
  private static final double PARALLEL_PLAN_NANOS = 600_000;

  /** A plan with this estimated work, about 10 ms, runs at a lower priority than requests. */
  private static final double BACKGROUND_PLAN_NANOS = 12e6;

  /** A plan with this estimated work may wait for earlier ones of its user. */
  private static final double HEAVY_PLAN_NANOS = 100e6;

  /**
   * The processed rows, tens of milliseconds on remote data, at which the estimates count as wrong.
   */
  private static final long OVERRUN_ROW_COUNT = 1_000_000;

  /** The same time on local data. */
  private static final long LOCAL_OVERRUN_ROW_COUNT = 20_000_000;

  /** The rows of local data at which stages on read copies, which take fewer rounds, pay. */
  private static final long COPIED_OVERRUN_ROW_COUNT = 2_000_000;

  /** The result rows of a guessed plan at which it counts as large. */
  private static final int MAX_HELD_ROW_COUNT = 16_384;

  /** Up to this cost, an update rather runs on one node than conflicts with every commit. */
  private static final double OBSERVED_PLAN_NANOS = 20e9;

  private enum State {
    NO_ROW_RETURNED,
    RETURNING_ROWS,
    RESTARTING
  }

  private static final class RestartException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** Null if a guessed plan gives way to a measured one, or if the plan stays the same. */
    private final transient @Nullable Alternative alternative;

    RestartException(@Nullable Alternative alternative) {
      this.alternative = alternative;
    }
  }

  private final StageCoordinator coordinator;
  private final QueryScheduler scheduler;
  private final PlanCache plans;
  private final Supplier<PlannedQuery> measuringPlanner;
  private final QueryRequest request;
  private final RunningQuery running;
  private final QueryMemory memory;
  private final ServiceCallLog serviceCallLog;
  private final AtomicReference<State> state = new AtomicReference<>(State.NO_ROW_RETURNED);
  private PlannedQuery planned;
  private SlotSet largeSearchSlots = SlotSet.EMPTY;
  private @Nullable Profile profile;

  /** The rows that a query with a SERVICE has streamed. They are released with {@code memory}. */
  private @Nullable RowBuffer streamedRows;

  private final List<FragmentReport> fragmentReports = new ArrayList<>(0);

  PlanRun(
      StageCoordinator coordinator,
      QueryScheduler scheduler,
      PlannedQuery planned,
      PlanCache plans,
      Supplier<PlannedQuery> measuringPlanner,
      QueryRequest request,
      RunningQuery running,
      QueryMemory memory) {
    this.coordinator = coordinator;
    this.scheduler = scheduler;
    this.planned = planned;
    this.plans = plans;
    this.measuringPlanner = measuringPlanner;
    this.request = request;
    this.running = running;
    this.memory = memory;
    this.serviceCallLog = new ServiceCallLog(memory);
  }

  void runPlan(ResultSink sink) {
    Plan plan = planned.plan();
    if (plan.limit() == 0) {
      return;
    }
    prepareRun(plan);
    sink.startRows(running);
    try {
      runWithRestarts(sink);
    } catch (RuntimeException | Error failure) {
      sink.abortRows();
      throw failure;
    }
  }

  private void prepareRun(Plan plan) {
    if (plan.cost() >= BACKGROUND_PLAN_NANOS && request.readRecorder() != null) {
      request.readRecorder().recordExpensivePlan();
    }
    // A SERVICE may wait for another query of the same user.
    if (plan.cost() >= HEAVY_PLAN_NANOS && !planned.query().symbols().hasService()) {
      running.acquireStartPermit();
    }
    reservePlan(plan);
  }

  private void runWithRestarts(ResultSink sink) {
    boolean mayAddStages = true;
    while (true) {
      try {
        runOnce(sink, mayAddStages);
        return;
      } catch (RestartException restart) {
        if (restart.alternative != null) {
          replacePlan(restart.alternative);
        } else if (planned.plan().isGuessed()) {
          planned = measuringPlanner.get();
          prepareRun(planned.plan());
        } else {
          mayAddStages = false;
        }
        state.set(State.NO_ROW_RETURNED);
        profile = profile == null ? null : new Profile();
      }
    }
  }

  private void reservePlan(Plan plan) {
    if (plan.size().needsReservation()) {
      memory.reserveBytes(plan.size().planBytes());
    }
    if (!plan.size().isOversized()) {
      plan.size().reserveOperators(running, plan.pipeline(), plan.batchRowLimit());
    }
  }

  private void replacePlan(Alternative alternative) {
    reservePlan(alternative.plan());
    largeSearchSlots = alternative.largeSearchSlots();
    planned =
        new PlannedQuery(
            planned.algebra(), planned.query(), alternative.plan(), planned.bindings());
  }

  /** Runs the plan and returns its text with the measurements, also if the deadline passes. */
  String analyzePlan(ResultSink sink) {
    profile = new Profile();
    String timeoutNote = "";
    try {
      runPlan(sink);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.TIMEOUT || !running.getDeadline().hasPassed()) {
        throw failure;
      }
      timeoutNote = "Incomplete: %s\n".formatted(failure.getMessage());
    }
    Map<Step, StageReport> reports = new HashMap<>();
    fragmentReports.forEach(report -> reports.putAll(report.reportsByExchange()));
    return timeoutNote
        + new PlanFormatter(planned.query().symbols(), planned.bindings(), profile, reports)
            .formatPlan(planned.plan(), Lists.transform(fragmentReports, FragmentReport::fragment));
  }

  private void runOnce(ResultSink sink, boolean mayAddStages) {
    Plan plan = planned.plan();
    Execution execution =
        new Execution(
            planned.bindings(),
            planned.query().symbols().getSlotCount(),
            plan.batchRowLimit(),
            running,
            memory,
            request.serviceHandler()::callService,
            serviceCallLog,
            profile);
    if (plan.cost() >= PARALLEL_PLAN_NANOS) {
      execution.enableParallelism();
    }
    boolean isRemote = !planned.bindings().source().isLocal();
    if (isRemote) {
      running.markRemote();
    }
    ReadRecorder recorder = request.readRecorder();
    boolean avoidsStages =
        request.isPreview()
            || (recorder != null
                && plan.cost() < OBSERVED_PLAN_NANOS
                && recorder.needsObservedReads());
    StagedPlan stages = avoidsStages ? StagedPlan.NONE : coordinator.planStages(planned);
    if (!stages.fragments().isEmpty()) {
      running.markLong();
      coordinator.runFragments(
          planned, stages, request.beginUnobservedRead(), execution, fragmentReports);
    } else if (mayAddStages && (!avoidsStages || plan.isGuessed())) {
      long localRowCount =
          coordinator.hasCopyHolders() ? COPIED_OVERRUN_ROW_COUNT : LOCAL_OVERRUN_ROW_COUNT;
      execution.setOverrunAction(
          running.getProcessedRowCount() + (isRemote ? OVERRUN_ROW_COUNT : localRowCount),
          this::restartIfUseful);
    }
    if (stages.fragments().isEmpty() && !planned.query().symbols().hasService()) {
      execution.setSearchMonitor(
          new SearchReplanner(
              plans,
              planned.bindings(),
              largeSearchSlots,
              () -> state.get() == State.NO_ROW_RETURNED,
              this::restartUnlessStreaming));
    }
    // Coordinating is little work but must react at once, so only the pipeline yields to requests.
    if (plan.size().isOversized()) {
      runOversizedPipeline(execution, sink);
    } else if (plan.cost() >= BACKGROUND_PLAN_NANOS) {
      scheduler.runInBackground(() -> runPipeline(execution, sink));
    } else {
      runPipeline(execution, sink);
    }
  }

  private void runOversizedPipeline(Execution execution, ResultSink sink) {
    Plan plan = planned.plan();
    running.markLong();
    memory.reserveBytes(
        plan.size().getOperatorBytes()
            + plan.pipeline().countColumns() * plan.batchRowLimit() * Long.BYTES);
    execution.forbidParallelism();
    DeepStack.runTask(
        () -> {
          runPipeline(execution, sink);
          return true;
        },
        Execution.STACK_OVERFLOW_MESSAGE);
  }

  private void runPipeline(Execution execution, ResultSink sink) {
    RowWindow.RowConsumer consumer =
        (columns, rowCount) -> claimResult() && sink.acceptRows(columns, rowCount);
    if (planned.query().symbols().hasService()) {
      int width = planned.query().resultSlots().length;
      streamedRows = streamedRows == null ? new RowBuffer(memory, width) : streamedRows;
      boolean isRepeatable = Repeatability.isRepeatable(planned.query().pattern());
      try (RerunnableResult result =
          new RerunnableResult(execution, width, streamedRows, isRepeatable, consumer)) {
        produceRows(execution, result);
        if (!result.finishRun()) {
          throw new RestartException(null);
        }
      }
    } else if (planned.plan().isGuessed()) {
      produceHeldRows(execution, consumer);
    } else {
      produceRows(execution, consumer);
    }
    sink.finishRows();
  }

  private void produceHeldRows(Execution execution, RowWindow.RowConsumer consumer) {
    try (RowBuffer rows = new RowBuffer(memory, planned.query().resultSlots().length)) {
      produceRows(
          execution,
          (columns, rowCount) ->
              rows.acceptRows(columns, rowCount) && rows.getRowCount() <= MAX_HELD_ROW_COUNT);
      if (rows.getRowCount() > MAX_HELD_ROW_COUNT) {
        throw new RestartException(null);
      }
      rows.replayRows(consumer);
    }
  }

  private void produceRows(Execution execution, RowWindow.RowConsumer consumer) {
    Plan plan = planned.plan();
    Operator terminal =
        new RowWindow(plan.offset(), plan.limit(), consumer)
            .createTerminal(planned.query().resultSlots());
    PipelineRun.runPipeline(
        plan.pipeline(),
        execution.createUnitBatch(),
        new Worker(execution),
        LongMath.saturatedAdd(plan.offset(), plan.limit()),
        _ -> terminal);
  }

  private boolean claimResult() {
    running.releaseStartPermit();
    return state.compareAndExchange(State.NO_ROW_RETURNED, State.RETURNING_ROWS)
        != State.RESTARTING;
  }

  private void restartIfUseful() {
    if (state.get() != State.NO_ROW_RETURNED) {
      coordinator.recordLargeRun(planned.plan());
    } else if (planned.plan().isGuessed() || coordinator.recordOverrun(planned)) {
      restartUnlessStreaming(null);
    }
  }

  private void restartUnlessStreaming(@Nullable Alternative alternative) {
    if (state.compareAndSet(State.NO_ROW_RETURNED, State.RESTARTING)) {
      throw new RestartException(alternative);
    }
  }
}
