package org.nunatak.query.execution;

import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.StoreException;

/** The state that all threads of one query share. */
public final class Execution {
  /** The processed rows, about 1 ms of work, after which a query may use several threads. */
  private static final long PARALLEL_ROW_COUNT = 48_000;

  public static final String STACK_OVERFLOW_MESSAGE = "the query has too many patterns in sequence";

  private final Bindings bindings;
  private final int slotCount;
  private final int batchRowLimit;
  private final RunningQuery query;
  private final QueryMemory memory;
  private final ServiceCaller serviceCaller;
  private final ServiceCallLog serviceCallLog;
  private final @Nullable Profile profile;
  private final SharedValues sharedValues;

  private final TaskPool taskPool;
  private PlanPart planPart = PlanPart.WHOLE_PLAN;
  private final AtomicReference<@Nullable Runnable> overrunAction = new AtomicReference<>();
  private SearchMonitor searchMonitor = SearchMonitor.NONE;
  private long overrunRowCount = Long.MAX_VALUE;
  private volatile boolean isParallel;
  private boolean isSingleThreaded;
  private volatile @Nullable Throwable failure;
  private volatile boolean isCancelled;

  /** Builds the tables that this execution shares with others. It may be this one. */
  private final Execution tableExecution;

  private final Set<Step> unsharedJoins;

  public Execution(
      Bindings bindings,
      int slotCount,
      int batchRowLimit,
      RunningQuery query,
      QueryMemory memory,
      ServiceCaller serviceCaller,
      ServiceCallLog serviceCallLog,
      @Nullable Profile profile) {
    this(
        bindings,
        slotCount,
        batchRowLimit,
        query,
        memory,
        serviceCaller,
        serviceCallLog,
        profile,
        new SharedValues());
  }

  /** Creates an execution that uses the {@code sharedValues} and {@code memory} of others. */
  public Execution(
      Bindings bindings,
      int slotCount,
      int batchRowLimit,
      RunningQuery query,
      QueryMemory memory,
      ServiceCaller serviceCaller,
      ServiceCallLog serviceCallLog,
      @Nullable Profile profile,
      SharedValues sharedValues) {
    this.sharedValues = sharedValues;
    this.tableExecution = this;
    this.unsharedJoins = Set.of();
    this.bindings = bindings;
    this.slotCount = slotCount;
    this.batchRowLimit = batchRowLimit;
    this.query = query;
    this.memory = memory;
    this.serviceCaller = serviceCaller;
    this.serviceCallLog = serviceCallLog;
    this.profile = profile;
    this.taskPool = new TaskPool(query::getThreadShare, query::hasIdleCores, query::tryStartHelper);

    bindings.terms().setMemory(memory);
  }

  /**
   * Creates the execution of one piece of a stage. It runs on the threads of {@code
   * tableExecution}, which builds the tables of all joins but {@code unsharedJoins}.
   */
  public Execution(Execution tableExecution, Set<Step> unsharedJoins, QueryMemory memory) {
    this.tableExecution = tableExecution;
    this.unsharedJoins = unsharedJoins;
    this.memory = memory;
    this.sharedValues = new SharedValues();
    this.bindings = tableExecution.bindings;
    this.slotCount = tableExecution.slotCount;
    this.batchRowLimit = tableExecution.batchRowLimit;
    this.query = tableExecution.query;
    this.serviceCaller = tableExecution.serviceCaller;
    this.serviceCallLog = tableExecution.serviceCallLog;
    this.profile = tableExecution.profile;
    this.taskPool = tableExecution.taskPool;
    this.isParallel = tableExecution.isParallel;
  }

  /** Returns the execution whose memory and shared values hold the table of {@code join}. */
  public Execution getTableExecution(Step join) {
    return unsharedJoins.contains(join) ? this : tableExecution;
  }

  /**
   * Stops the pipelines as a LIMIT would, so their output is incomplete. Unlike a failure, this
   * does not affect the work on shared tables.
   */
  public void cancelPipelines() {
    isCancelled = true;
  }

  public boolean isCancelled() {
    return isCancelled;
  }

  public Bindings getBindings() {
    return bindings;
  }

  public PlanPart getPlanPart() {
    return planPart;
  }

  /** Limits the execution, which must not have started, to one node's part of the plan. */
  public void setPlanPart(PlanPart planPart) {
    this.planPart = planPart;
  }

  public QueryTerms getTerms() {
    return bindings.terms();
  }

  public QueryMemory getMemory() {
    return memory;
  }

  public ServiceCaller getServiceCaller() {
    return serviceCaller;
  }

  public ServiceCallLog getServiceCallLog() {
    return serviceCallLog;
  }

  /** Returns the values that are computed once per query, such as hash tables. */
  public SharedValues getSharedValues() {
    return sharedValues;
  }

  public Batch createBatch() {
    return new Batch(slotCount);
  }

  public Batch createUnitBatch() {
    return Batch.createUnit(slotCount);
  }

  /**
   * Has one thread run {@code action} after {@code rowCount} processed rows. It may end the run by
   * throwing.
   */
  public void setOverrunAction(long rowCount, Runnable action) {
    overrunRowCount = rowCount;
    overrunAction.set(action);
  }

  public SearchMonitor getSearchMonitor() {
    return searchMonitor;
  }

  /** The execution must not have started. */
  public void setSearchMonitor(SearchMonitor monitor) {
    searchMonitor = monitor;
  }

  /** Lets the query use several threads from the start, because it is expected to be long. */
  public void enableParallelism() {
    isParallel = true;
  }

  public int getBatchRowLimit() {
    return batchRowLimit;
  }

  /** Keeps the execution, which must not have started, on the thread that runs it. */
  public void forbidParallelism() {
    isSingleThreaded = true;
  }

  /** Returns the number of threads that the query may use now. */
  public int getParallelism() {
    return isParallel && !isSingleThreaded ? query.getThreadShare() : 1;
  }

  TaskPool getTaskPool() {
    return taskPool;
  }

  RunningQuery getQuery() {
    return query;
  }

  public @Nullable Profile getProfile() {
    return profile;
  }

  /** Makes all threads of the query fail at the end of their slices. */
  synchronized void recordFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  void throwIfFailed() {
    Throwable cause = failure;
    if (cause instanceof RuntimeException exception) {
      throw exception;
    }
    if (cause instanceof StackOverflowError) {
      throw new StoreException(StoreException.Code.LIMIT_EXCEEDED, STACK_OVERFLOW_MESSAGE);
    }
    if (cause != null) {
      throw StoreException.from(cause);
    }
  }

  long finishSlice(long rowCount, long sliceStartNanos) {
    throwIfFailed();
    long nextStartNanos = query.finishSlice(rowCount, sliceStartNanos);
    if (!isParallel && query.getProcessedRowCount() >= PARALLEL_ROW_COUNT) {
      isParallel = true;
    }
    Runnable action =
        query.getProcessedRowCount() >= overrunRowCount ? overrunAction.getAndSet(null) : null;
    if (action != null) {
      action.run();
    }
    return nextStartNanos;
  }
}
