package org.nunatak.query.execution;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.memory.MemoryAccount;

/**
 * One run of a pipeline from a seed batch into terminal operators. It starts on the calling thread.
 * Once the query has proved long, scans are split and large batches are handed to helper threads,
 * each of which has a driver and a terminal of its own.
 */
public final class PipelineRun {
  private static final int DEFAULT_FIRST_BATCH_ROW_COUNT = 2048;
  private static final int MIN_FIRST_BATCH_ROW_COUNT = 16;

  private static final int CHUNK_ROW_COUNT = 32_768;

  private final Pipeline pipeline;
  private final Execution execution;
  private final Function<Worker, Operator> terminalFactory;
  private final int firstBatchRowCount;
  private final SharedValues sharedValues = new SharedValues();
  private final TaskScope scope;
  private final MemoryAccount batchAccount;
  private volatile boolean isStopped;
  private volatile boolean isOrdered;

  private PipelineRun(
      Pipeline pipeline, Worker caller, Function<Worker, Operator> terminalFactory, long rowLimit) {
    this.pipeline = pipeline;
    this.execution = caller.getExecution();
    this.scope = new TaskScope(caller.getScope(), this::createHelperRunner);
    this.batchAccount = execution.getQuery().openBatchAccount();
    this.terminalFactory = terminalFactory;
    this.firstBatchRowCount =
        Math.clamp(rowLimit, MIN_FIRST_BATCH_ROW_COUNT, DEFAULT_FIRST_BATCH_ROW_COUNT);
  }

  /**
   * Returns when all threads have finished with the pipeline or a terminal has returned false.
   *
   * @param terminalFactory is called once for each thread that takes part at the same time
   * @param rowLimit the number of rows after which a terminal is expected to return false
   */
  public static void runPipeline(
      Pipeline pipeline,
      Batch seed,
      Worker worker,
      long rowLimit,
      Function<Worker, Operator> terminalFactory) {
    new PipelineRun(pipeline, worker, terminalFactory, rowLimit).runSeed(seed, worker);
  }

  /** Processes the indexes from {@code start} to {@code end}. */
  @FunctionalInterface
  public interface ChunkAction {
    void processChunk(int start, int end);
  }

  /** Applies {@code action} to chunks of the indexes below {@code count}, on several threads. */
  public static void runChunks(Worker worker, int count, ChunkAction action) {
    runTasks(
        worker,
        Math.ceilDiv(count, CHUNK_ROW_COUNT),
        (chunk, helper) -> {
          int start = chunk * CHUNK_ROW_COUNT;
          int end = (int) Math.min(count, (long) start + CHUNK_ROW_COUNT);
          action.processChunk(start, end);
          helper.addWork((end - start) / 2);
        });
  }

  /** One of several independent parts of some work. */
  @FunctionalInterface
  public interface IndexedTask {
    void runTask(int index, Worker worker);
  }

  /** Runs {@code task} for each index below {@code count}, on several threads. */
  public static void runTasks(Worker worker, int count, IndexedTask task) {
    PipelineRun run = new PipelineRun(new Pipeline(List.of()), worker, _ -> _ -> true, 0);
    PipelineDriver callerDriver = new PipelineDriver(worker, 0, run.batchAccount, run);
    for (int next = 0; next < count && !run.isStopped; next++) {
      int index = next;
      Predicate<PipelineDriver> action =
          driver -> {
            task.runTask(index, driver.getWorker());
            return true;
          };
      if (count > 1 && run.getParallelism() > 1) {
        run.submitTask(action);
      } else {
        run.runTask(action, callerDriver);
      }
    }
    run.finishTasks(callerDriver);
  }

  private void runSeed(Batch seed, Worker worker) {
    PipelineDriver driver = new PipelineDriver(worker, firstBatchRowCount, batchAccount, this);
    runTask(
        _ -> driver.createChain(pipeline, terminalFactory.apply(worker)).pushBatch(seed), driver);
    finishTasks(driver);
  }

  private void finishTasks(PipelineDriver driver) {
    try (batchAccount) {
      execution.getTaskPool().awaitScope(scope, task -> runTask(task, driver));
    }
    execution.throwIfFailed();
  }

  private void runTask(Predicate<PipelineDriver> task, PipelineDriver driver) {
    Worker worker = driver.getWorker();
    worker.setScope(scope);
    try {
      if (!isStopped && !task.test(driver)) {
        isStopped = true;
      }
    } catch (RuntimeException | Error e) {
      execution.recordFailure(e);
      isStopped = true;
    } finally {
      worker.setScope(scope.getParent());
    }
  }

  private TaskScope.Runner createHelperRunner() {
    Worker worker = new Worker(execution);
    PipelineDriver driver = new PipelineDriver(worker, firstBatchRowCount, batchAccount, this);
    runTask(_ -> driver.createChain(pipeline, terminalFactory.apply(worker)) != null, driver);
    return task -> runTask(task, driver);
  }

  SharedValues getSharedValues() {
    return sharedValues;
  }

  boolean isStopped() {
    return isStopped || execution.isCancelled();
  }

  void preserveOrder() {
    isOrdered = true;
  }

  int getParallelism() {
    return isOrdered ? 1 : execution.getParallelism();
  }

  /** Returns whether a thread would be idle unless a batch for {@code next} were queued. */
  boolean needsTasks(Operator next) {
    int parallelism = next instanceof SerialOperator ? 1 : getParallelism();
    return parallelism > 1 && getPendingTaskCount() < parallelism;
  }

  int getPendingTaskCount() {
    return scope.pendingTaskCount.get();
  }

  void submitTask(Predicate<PipelineDriver> task) {
    execution.getTaskPool().submitTask(scope, task);
  }
}
