package org.nunatak.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.memory.MemoryAccount;

/**
 * One thread's operators for a pipeline run. Every driver of a run creates the same operators in
 * the same order, so work that one driver defers can continue at the same operator of another.
 */
public final class PipelineDriver {
  private static final int MIN_FORKED_ROW_COUNT = 512;
  private static final int MAX_MORSEL_COUNT = 2048;

  /** The least estimated work, about 0.05 ms, that is worth a task of its own. */
  private static final double MIN_TASK_NANOS = 48_000;

  /** Each part of a batch makes its own calls, so a task on remote data must be larger. */
  private static final double REMOTE_TASK_FACTOR = 16;

  /**
   * An operator at which deferred work continues, and the counters of the steps that contain it.
   */
  private record EntryPoint(Object operator, List<Profile.Counters> counters) {}

  private final Worker worker;
  private final int firstBatchRowCount;
  private final MemoryAccount batchAccount;

  /** Null in a nested pipeline, whose caller needs all output before the push returns. */
  private final @Nullable PipelineRun run;

  private final List<EntryPoint> entryPoints = new ArrayList<>();

  /** In a profiled query, the counters of the steps whose operators are being created. */
  private final List<Profile.Counters> enclosingCounters = new ArrayList<>(0);

  private final List<Runnable> seedEndActions = new ArrayList<>();

  private @Nullable LongPredicate isRowDecided;

  PipelineDriver(
      Worker worker,
      int firstBatchRowCount,
      MemoryAccount batchAccount,
      @Nullable PipelineRun run) {
    this.worker = worker;
    this.firstBatchRowCount = firstBatchRowCount;
    this.batchAccount = batchAccount;
    this.run = run;
  }

  MemoryAccount getBatchAccount() {
    return batchAccount;
  }

  public Worker getWorker() {
    return worker;
  }

  public Execution getExecution() {
    return worker.getExecution();
  }

  public Bindings getBindings() {
    return getExecution().getBindings();
  }

  /** Returns the size of an operator's first output batch, which is small under a LIMIT. */
  public int getFirstBatchRowCount() {
    return firstBatchRowCount;
  }

  /** Creates the operators of a pipeline that continues in {@code next}, in this driver. */
  public Operator createChain(Pipeline pipeline, Operator next) {
    Profile profile = getExecution().getProfile();
    Operator operator = next;
    double rowCost = 0;
    for (Step step : getExecution().getPlanPart().getSteps(pipeline).reversed()) {
      Operator link = new Link(operator, rowCost);
      rowCost = step.getInputRowCost();
      if (profile == null) {
        operator = step.createOperator(this, link);
      } else {
        Profile.Counters counters = profile.getCounters(step);
        enclosingCounters.add(counters);
        operator = counters.measureInput(step.createOperator(this, counters.measureOutput(link)));
        enclosingCounters.removeLast();
      }
    }
    return operator;
  }

  /** Creates the operators of a pipeline that delivers all output before each push returns. */
  public Operator createNestedChain(Pipeline pipeline, Operator terminal) {
    return createNestedChain(pipeline, terminal, isRowDecided);
  }

  /** The same for a pipeline whose rows do not have the row numbers of this driver's input. */
  public Operator createIndependentChain(Pipeline pipeline, Operator terminal) {
    return createNestedChain(pipeline, terminal, null);
  }

  private Operator createNestedChain(
      Pipeline pipeline, Operator terminal, @Nullable LongPredicate isDecided) {
    PipelineDriver driver = new PipelineDriver(worker, firstBatchRowCount, batchAccount, null);
    driver.isRowDecided = isDecided;
    Operator chain = driver.createChain(pipeline, terminal);
    if (driver.seedEndActions.isEmpty()) {
      return chain;
    }
    return seed -> {
      try {
        return chain.pushBatch(seed);
      } finally {
        driver.seedEndActions.forEach(Runnable::run);
      }
    };
  }

  /**
   * Makes a nested pipeline run {@code action} after each seed batch. Only a new operator may call
   * it, while its chain is being created.
   */
  public void addSeedEndAction(Runnable action) {
    seedEndActions.add(action);
  }

  /**
   * Creates the operators of a nested pipeline that needs no further output for the row numbers
   * that {@code isDecided} accepts. No step of the pipeline may renumber or combine rows.
   */
  public Operator createTestChain(Pipeline pipeline, Operator terminal, LongPredicate isDecided) {
    return createNestedChain(pipeline, terminal, isDecided);
  }

  /** Returns the predicate of {@link #createTestChain}, or null in any other driver. */
  public @Nullable LongPredicate findDecidedRows() {
    return isRowDecided;
  }

  /** Returns an operator that passes batches to {@code next}, in this driver or in idle ones. */
  public Operator createLink(Operator next, double rowCost) {
    return new Link(next, rowCost);
  }

  /** Returns the values that the drivers of the run share, or null in a nested pipeline. */
  public @Nullable SharedValues findRunValues() {
    return run == null ? null : run.getSharedValues();
  }

  /** Keeps the rest of the run on this thread, so that rows stay in order. */
  public void preserveOrder() {
    if (run != null) {
      run.preserveOrder();
    }
  }

  /** Returns the number of threads that may take deferred work now; 1 if none may be deferred. */
  public int getParallelism() {
    return run == null ? 1 : run.getParallelism();
  }

  /**
   * Returns whether a scan for {@code inputRowCount} rows may be split and deferred. Deferred work
   * holds a copy of its input, so a cross product would otherwise queue all of its rows.
   */
  public boolean acceptsMorsels(int inputRowCount) {
    int parallelism = getParallelism();
    return run != null
        && parallelism > 1
        && run.getPendingTaskCount() < (inputRowCount == 1 ? MAX_MORSEL_COUNT : parallelism);
  }

  /** Registers an operator at which deferred work can continue, and returns its index. */
  public int addEntryPoint(Object operator) {
    if (run != null) {
      entryPoints.add(new EntryPoint(operator, List.copyOf(enclosingCounters)));
    }
    return entryPoints.size() - 1;
  }

  /** Queues {@code action} for the entry point {@code index} of any driver. */
  public <T> void deferWork(int index, Class<T> type, Predicate<T> action) {
    requireNonNull(run)
        .submitTask(driver -> {
          EntryPoint entry = driver.entryPoints.get(index);
          T operator = type.cast(entry.operator);
          // Each enclosing step subtracts the time of the steps after it, so it must add the whole.
          return entry.counters.isEmpty()
              ? action.test(operator)
              : Profile.measureTime(entry.counters, () -> action.test(operator), 1);
        });
  }

  /** Connects two operators. If threads are idle, it divides a large or costly batch among them. */
  private final class Link implements Operator {
    private final Operator next;
    private final int index = addEntryPoint(this);

    private final double rowCost;

    Link(Operator next, double rowCost) {
      this.next = next;
      this.rowCost =
          getBindings().source().isLocal()
              ? rowCost
              : getExecution().getPlanPart().isStage() ? rowCost / REMOTE_TASK_FACTOR : 0;
    }

    @Override
    public boolean pushBatch(Batch batch) {
      int rowCount = batch.getRowCount();
      worker.addWork(rowCount);
      if (run != null) {
        if (run.isStopped()) {
          return false;
        }
        int taskCount = (int) Math.min(rowCount, rowCount * rowCost / MIN_TASK_NANOS);
        if ((rowCount >= MIN_FORKED_ROW_COUNT || taskCount > 1) && run.needsTasks(next)) {
          int idleCount = run.getParallelism() - run.getPendingTaskCount();
          deferParts(batch, Math.max(1, Math.min(taskCount, 2 * idleCount - 1)));
          return true;
        }
      }
      return next.pushBatch(batch);
    }

    private void deferParts(Batch batch, int partCount) {
      for (int part = 0; part < partCount; part++) {
        Batch copy =
            batch.copyRange(
                batch.getRowCount() * part / partCount,
                batch.getRowCount() * (part + 1) / partCount);
        deferWork(index, Link.class, link -> link.next.pushBatch(copy));
      }
    }
  }
}
