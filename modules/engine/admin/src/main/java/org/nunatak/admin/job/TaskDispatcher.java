package org.nunatak.admin.job;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * Runs the tasks of jobs on the nodes, a few at a time on each. Methods block and are thread-safe.
 */
public final class TaskDispatcher implements AutoCloseable {
  private static final Duration TASK_TIMEOUT = Duration.ofHours(1);

  /** A stateful task may have all of a node's rows, so only the job's outage timeout limits it. */
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  private static final Duration WORK_SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The silence after which a node's repeatable tasks go to other nodes. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(2);

  /** The same for the other tasks, whose loss costs the results of all nodes. */
  private static final Duration STATEFUL_TIMEOUT = Duration.ofSeconds(15);

  /** Assumes that the other nodes have as many cores as this one. */
  private static final int TASKS_PER_NODE =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /**
   * A repeatable task is overdue after this multiple of the mean duration of the completed ones.
   */
  private static final int OVERDUE_FACTOR = 2;

  private static final Duration MIN_OVERDUE_DURATION = Duration.ofSeconds(2);

  /** Overdue tasks get a second attempt only once at most one of this many nodes is busy. */
  private static final int NODES_PER_STRAGGLER = 8;

  /** The tasks of all jobs hold at most this part of a node's heap. Further ones are queued. */
  private static final int TASK_HEAP_DIVISOR = 10;

  /** See {@link #registerWorkCounter}. */
  private static final RpcMethod<Long, Long> COUNT_WORK =
      RpcMethod.of("admin.countWork", Long.class, Long.class);

  /** A result, and the node that computed it. */
  public record Completion<R>(long nodeId, R result) {}

  private final Gateway gateway;
  private final Workers workers;
  private final long taskBytes;
  private final ExecutorService executor;
  private final ExecutorService urgentExecutor;
  private final List<LongUnaryOperator> workCounters = new CopyOnWriteArrayList<>();

  /** Each running task counts as {@code taskBytes} of its node's memory. */
  public TaskDispatcher(Gateway gateway, long taskBytes) {
    this.gateway = gateway;
    this.taskBytes = taskBytes;
    workers = new Workers(gateway);
    ThreadFactory threads = ThreadClass.BACKGROUND.createDaemonFactory("admin-task-");
    long taskLimit = gateway.getMemory().getHeapBytes() / TASK_HEAP_DIVISOR / taskBytes;
    executor =
        ThreadPools.createElasticPool(
            Math.clamp(taskLimit, 1, Integer.MAX_VALUE), Duration.ofMinutes(1), threads);
    urgentExecutor = Executors.newCachedThreadPool(threads);
    gateway
        .getTransport()
        .register(
            COUNT_WORK,
            urgentExecutor,
            jobId ->
                CompletableFuture.completedFuture(
                    workCounters.stream().mapToLong(counter -> counter.applyAsLong(jobId)).sum()));
  }

  /** Registers a kind of task; every node must do so at startup. */
  public <Q, R> void registerTask(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerHandler(method, handler, executor);
  }

  /**
   * Like {@link #registerTask}, for tasks that are never queued. Only one job of each kind may run
   * them.
   */
  public <Q, R> void registerUrgentTask(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerHandler(method, handler, urgentExecutor);
  }

  /**
   * Registers a function that maps a job's ID to a number that grows while its stateful tasks work
   * on this node.
   */
  public void registerWorkCounter(LongUnaryOperator counter) {
    workCounters.add(counter);
  }

  private <Q, R> void registerHandler(
      RpcMethod<Q, R> method, Function<Q, R> handler, Executor taskExecutor) {
    gateway
        .getTransport()
        .register(
            method,
            taskExecutor,
            request -> {
              try (MemoryAccount account =
                  gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER)) {
                account.forceSetBytes(taskBytes);
                return CompletableFuture.completedFuture(handler.apply(request));
              } catch (RuntimeException failure) {
                // A task may outlive the services that it uses, such as the S3 client.
                throw executor.isShutdown()
                    ? new StoreException(StoreException.Code.WRONG_NODE, "the node is stopping")
                    : JobService.classifyFailure(failure);
              }
            });
  }

  /**
   * Runs tasks that are harmless to repeat, and returns their results in order. It reuses the
   * results and running calls of equal tasks of earlier attempts since the last checkpoint. The
   * last tasks of a slow node get a second attempt on another, and the loser may outlast the job.
   *
   * @param preferredNodes the nodes of which one runs a task, if any of them is available
   */
  public <Q, R> List<R> runTasks(
      RunningJob job,
      RpcMethod<Q, R> method,
      List<Q> tasks,
      Function<Q, List<Long>> preferredNodes) {
    return new Batch<>(job, method, tasks, preferredNodes, /* isRepeatable= */ true)
        .runTasks().stream().map(Completion::result).toList();
  }

  /** Like {@link #runTasks} on any nodes, for checks whose earlier results prove nothing. */
  public <Q, R> List<R> runUncachedTasks(RunningJob job, RpcMethod<Q, R> method, List<Q> tasks) {
    TaskHistory history = getHistory(job);
    tasks.forEach(task -> history.callsByTaskHash.remove(hashTask(method, task)));
    return runTasks(job, method, tasks, _ -> List.of());
  }

  /** Runs tasks that leave state on their nodes, so that the failure of one node fails all. */
  public <Q, R> List<Completion<R>> runStatefulTasks(
      RunningJob job,
      RpcMethod<Q, R> method,
      List<Q> tasks,
      Function<Q, List<Long>> preferredNodes) {
    return new Batch<>(job, method, tasks, preferredNodes, /* isRepeatable= */ false).runTasks();
  }

  /**
   * Waits for {@code work}, which uses the state of earlier stateful tasks on {@code nodeIds}, and
   * fails if one of them does.
   *
   * @param taskCounts gives the progress of {@code work}
   */
  public <R> R awaitStatefulWork(
      RunningJob job,
      Set<Long> nodeIds,
      CompletableFuture<R> work,
      Supplier<JobState.TaskCounts> taskCounts) {
    Thread thread = Thread.currentThread();
    work.whenComplete((_, _) -> LockSupport.unpark(thread));
    WorkSampler sampler = new WorkSampler(job);
    JobState.TaskCounts recorded = new JobState.TaskCounts(0, 0);
    while (true) {
      boolean isDone = work.isDone();
      JobState.TaskCounts current = taskCounts.get();
      job.addPlannedTasks(Math.toIntExact(current.plannedCount() - recorded.plannedCount()));
      LongStream.range(recorded.completedCount(), current.completedCount())
          .forEach(_ -> job.recordCompletedTask());
      recorded = current;
      if (isDone) {
        return Futures.await(work);
      }
      job.saveProgress();
      sampler.sampleWork(nodeIds);
      for (long nodeId : nodeIds) {
        if (workers.hasFailed(nodeId, STATEFUL_TIMEOUT) || sampler.resetNodeIds.contains(nodeId)) {
          throw new StoreException(
              StoreException.Code.UNAVAILABLE, "node %d has failed or restarted".formatted(nodeId));
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    urgentExecutor.shutdown();
  }

  private <Q, R> CompletableFuture<R> callNode(
      long nodeId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    NodeInfo node = gateway.getClusterState().findNode(nodeId);
    return node == null
        ? CompletableFuture.failedFuture(
            new StoreException(StoreException.Code.WRONG_NODE, "it has left"))
        : gateway.getTransport().call(node.peer(), method, request, timeout);
  }

  private static TaskHistory getHistory(RunningJob job) {
    return job.retainValue(TaskHistory.class, TaskHistory.class, TaskHistory::new);
  }

  private static <Q> HashCode hashTask(RpcMethod<Q, ?> method, Q task) {
    return Hashing.sha256()
        .newHasher()
        .putInt(method.getId())
        .putBytes(method.requestCodec().encode(task))
        .hash();
  }

  private record Call<R>(
      int taskIndex, long nodeId, CompletableFuture<R> response, long startNanos) {}

  /** Records the growth of the nodes' work counters as the progress of a job. */
  private final class WorkSampler {
    /** The nodes whose counter has returned to 0, since they have lost their state. */
    final Set<Long> resetNodeIds = ConcurrentHashMap.newKeySet();

    private final RunningJob job;
    private final Map<Long, Long> workCountsByNode = new ConcurrentHashMap<>();
    private long lastSampleNanos = System.nanoTime() - WORK_SAMPLE_INTERVAL.toNanos();

    WorkSampler(RunningJob job) {
      this.job = job;
    }

    void sampleWork(Set<Long> nodeIds) {
      if (System.nanoTime() - lastSampleNanos < WORK_SAMPLE_INTERVAL.toNanos()) {
        return;
      }
      lastSampleNanos = System.nanoTime();
      for (long nodeId : nodeIds) {
        callNode(nodeId, COUNT_WORK, job.getId(), STATEFUL_TIMEOUT)
            .thenAccept(count -> {
              Long previousCount = workCountsByNode.put(nodeId, count);
              job.recordWork(previousCount == null ? 0 : count - previousCount);
              if (count == 0 && previousCount != null && previousCount > 0) {
                resetNodeIds.add(nodeId);
              }
            });
      }
    }
  }

  /** The repeatable tasks that a job has started. Only the job's thread uses it. */
  private static final class TaskHistory {
    final Map<HashCode, Call<?>> callsByTaskHash = new HashMap<>();
    final Set<HashCode> completedTaskHashes = new HashSet<>();
  }

  private final class Batch<Q, R> {
    private final RunningJob job;
    private final RpcMethod<Q, R> method;
    private final List<Q> tasks;
    private final Function<Q, List<Long>> preferredNodes;
    private final boolean isRepeatable;
    private final Set<Integer> pendingIndexes = new LinkedHashSet<>();
    private final List<Call<R>> calls = new ArrayList<>();
    private final Multiset<Long> runningCounts = HashMultiset.create();
    private final Set<Long> failedNodeIds = new HashSet<>();

    /** Those of {@link #failedNodeIds} that answered {@code WRONG_NODE}. */
    private final Set<Long> refusingNodeIds = new HashSet<>();

    private final Map<Integer, Completion<R>> completionsByIndex = new TreeMap<>();
    private final Thread thread = Thread.currentThread();
    private final WorkSampler sampler;
    private final TaskHistory history;
    private final List<HashCode> taskHashes;
    private final Set<Integer> repeatedIndexes = new HashSet<>();
    private final LongSummaryStatistics durationNanos = new LongSummaryStatistics();
    private String lastProblem = "";

    Batch(
        RunningJob job,
        RpcMethod<Q, R> method,
        List<Q> tasks,
        Function<Q, List<Long>> preferredNodes,
        boolean isRepeatable) {
      this.job = job;
      this.method = method;
      this.tasks = tasks;
      this.preferredNodes = preferredNodes;
      this.isRepeatable = isRepeatable;
      sampler = new WorkSampler(job);
      history = getHistory(job);
      taskHashes =
          isRepeatable ? tasks.stream().map(task -> hashTask(method, task)).toList() : List.of();
    }

    List<Completion<R>> runTasks() {
      job.addPlannedTasks(tasks.size());
      IntStream.range(0, tasks.size()).forEach(this::enqueueTask);
      while (completionsByIndex.size() < tasks.size()) {
        job.saveProgress();
        startCalls();
        if (isRepeatable) {
          repeatOverdueTasks();
        } else {
          sampler.sampleWork(runningCounts.elementSet());
        }
        if (calls.stream().noneMatch(call -> call.response().isDone())) {
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        calls.removeIf(this::tryEndCall);
      }
      return List.copyOf(completionsByIndex.values());
    }

    private void enqueueTask(int taskIndex) {
      @SuppressWarnings("unchecked") // The hash covers the method, which determines the type.
      Call<R> earlier =
          isRepeatable ? (Call<R>) history.callsByTaskHash.get(taskHashes.get(taskIndex)) : null;
      if (earlier == null || earlier.response().isCompletedExceptionally()) {
        pendingIndexes.add(taskIndex);
      } else if (history.completedTaskHashes.contains(taskHashes.get(taskIndex))) {
        completionsByIndex.put(
            taskIndex, new Completion<>(earlier.nodeId(), earlier.response().resultNow()));
        job.recordReusedTask();
      } else {
        addCall(new Call<>(taskIndex, earlier.nodeId(), earlier.response(), earlier.startNanos()));
      }
    }

    private void repeatOverdueTasks() {
      if (!pendingIndexes.isEmpty() || durationNanos.getCount() == 0) {
        return;
      }
      List<Long> availableIds = listAvailableNodeIds();
      Set<Long> stragglerIds =
          calls.stream()
              .filter(call -> !repeatedIndexes.contains(call.taskIndex()))
              .map(Call::nodeId)
              .collect(Collectors.toSet());
      if (stragglerIds.size() > Math.ceilDiv(availableIds.size(), NODES_PER_STRAGGLER)) {
        return;
      }
      double overdueNanos =
          Math.max(
              (double) MIN_OVERDUE_DURATION.toNanos(), OVERDUE_FACTOR * durationNanos.getAverage());
      List<Long> otherIds =
          availableIds.stream().filter(nodeId -> !stragglerIds.contains(nodeId)).toList();
      for (Call<R> call : List.copyOf(calls)) {
        if (!otherIds.isEmpty()
            && System.nanoTime() - call.startNanos() > overdueNanos
            && !repeatedIndexes.contains(call.taskIndex())
            && tryStartCall(call.taskIndex(), otherIds)) {
          repeatedIndexes.add(call.taskIndex());
        }
      }
    }

    private List<Long> listAvailableNodeIds() {
      return listCandidateNodeIds().stream()
          .filter(nodeId -> !failedNodeIds.contains(nodeId))
          .toList();
    }

    /**
     * Returns the workers, or the job's owner once all of them have refused a task: a dedicated
     * owner may be the only node whose release has the method.
     */
    private List<Long> listCandidateNodeIds() {
      List<Long> workerIds = workers.listAvailableNodeIds();
      return !workerIds.isEmpty() && refusingNodeIds.containsAll(workerIds)
          ? List.of(gateway.getNodeId())
          : workerIds;
    }

    private void startCalls() {
      List<Long> availableIds = listAvailableNodeIds();
      if (availableIds.isEmpty() && !failedNodeIds.isEmpty()) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE, "no node can run the job's tasks; " + lastProblem);
      }
      for (Iterator<Integer> indexes = pendingIndexes.iterator();
          indexes.hasNext() && calls.size() < availableIds.size() * TASKS_PER_NODE; ) {
        if (tryStartCall(indexes.next(), availableIds)) {
          indexes.remove();
        }
      }
    }

    /** Returns false if the nodes that may run the task are fully occupied. */
    private boolean tryStartCall(int taskIndex, List<Long> availableIds) {
      Q task = tasks.get(taskIndex);
      List<Long> preferredIds =
          preferredNodes.apply(task).stream()
              .filter(nodeId -> !isRepeatable || availableIds.contains(nodeId))
              .toList();
      long nodeId =
          Collections.min(
              preferredIds.isEmpty() ? availableIds : preferredIds,
              Comparator.comparingInt(runningCounts::count));
      if (runningCounts.count(nodeId) >= TASKS_PER_NODE) {
        return false;
      }
      Duration timeout = isRepeatable ? TASK_TIMEOUT : NO_TIMEOUT;
      addCall(
          new Call<>(
              taskIndex, nodeId, callNode(nodeId, method, task, timeout), System.nanoTime()));
      return true;
    }

    private void addCall(Call<R> call) {
      call.response().whenComplete((_, _) -> LockSupport.unpark(thread));
      calls.add(call);
      runningCounts.add(call.nodeId());
      if (isRepeatable) {
        history.callsByTaskHash.put(taskHashes.get(call.taskIndex()), call);
        history.completedTaskHashes.remove(taskHashes.get(call.taskIndex()));
      }
    }

    private boolean tryEndCall(Call<R> call) {
      if (completionsByIndex.containsKey(call.taskIndex())) {
        // The other attempt has won, but this one occupies its node until it ends.
        if (!call.response().isDone()) {
          return false;
        }
      } else if (call.response().isCompletedExceptionally()) {
        handleFailure(call, StoreException.from(call.response().exceptionNow()));
      } else if (call.response().isDone()) {
        completionsByIndex.put(
            call.taskIndex(), new Completion<>(call.nodeId(), call.response().resultNow()));
        if (isRepeatable) {
          history.callsByTaskHash.put(taskHashes.get(call.taskIndex()), call);
          history.completedTaskHashes.add(taskHashes.get(call.taskIndex()));
        }
        pendingIndexes.remove(call.taskIndex());
        durationNanos.accept(System.nanoTime() - call.startNanos());
        job.recordCompletedTask();
      } else if (workers.hasFailed(
          call.nodeId(), isRepeatable ? FAILOVER_TIMEOUT : STATEFUL_TIMEOUT)) {
        handleFailure(call, new StoreException(StoreException.Code.TIMEOUT, "it does not answer"));
      } else {
        return false;
      }
      runningCounts.remove(call.nodeId());
      return true;
    }

    private void handleFailure(Call<R> call, StoreException failure) {
      boolean isNodeFailure =
          JobService.isRetryable(failure) && failure.getCode() != StoreException.Code.UNAVAILABLE;
      lastProblem = "node %d: %s".formatted(call.nodeId(), failure.getMessage());
      if (!isRepeatable || !isNodeFailure) {
        throw new StoreException(failure.getCode(), lastProblem);
      }
      failedNodeIds.add(call.nodeId());
      if (failure.getCode() == StoreException.Code.WRONG_NODE) {
        refusingNodeIds.add(call.nodeId());
      }
      pendingIndexes.add(call.taskIndex());
    }
  }
}
