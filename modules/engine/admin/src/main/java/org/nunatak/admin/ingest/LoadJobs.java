package org.nunatak.admin.ingest;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobLoads;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.job.TaskDispatcher;
import org.nunatak.admin.job.Workers;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.client.BulkLoad;
import org.nunatak.load.client.LoadOptions;
import org.nunatak.load.client.LoadProgress;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.NodeCalls;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a load job as joined loaders in the nodes, each with a share of the files. The job's owner
 * runs shard 0, without which the load cannot commit, and saves the load's ID first. So the next
 * owner can abort the load or learn its outcome. See journal/load-jobs.md. Methods block and are
 * thread-safe.
 */
public final class LoadJobs {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadJobs.class);
  private static final int PART_BYTE_COUNT = 2 << 20;
  private static final int HEAP_BYTES_PER_PART_BYTE = 32;

  /** A part is also in its message, and as many wait on each node for a parser. */
  private static final int COPIES_PER_PART = 3;

  private static final Duration OWNER_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(10);

  /** The progress of the staging counts as this many units of work. */
  private static final int STAGING_WORK_COUNT = 1_000_000;

  /** The share of one loader. The job must stay with {@code ownerNodeId}. */
  record ShardTask(
      long jobId,
      long ownerNodeId,
      long nodeId,
      String user,
      JobRequest.Load request,
      InputListing input,
      Membership membership) {}

  /**
   * {@code timestamp} and {@code heldLoadId} are 0 if the failure of another shard, described by
   * {@code problem}, has ended this one.
   */
  record ShardResult(long timestamp, long heldLoadId, long statementCount, String problem) {}

  private record RunningShard(long jobId, BulkLoad load) {}

  private static final RpcMethod<ShardTask, ShardResult> RUN_SHARD =
      RpcMethod.ofBulk("admin.loadFiles", ShardTask.class, ShardResult.class);

  /** Takes the name of a group, and returns the statements that this node's shard has parsed. */
  private static final RpcMethod<String, Long> COUNT_STATEMENTS =
      RpcMethod.of("admin.countLoadedStatements", String.class, Long.class);

  private final Gateway gateway;
  private final StorageRoots roots;
  private final TaskDispatcher dispatcher;
  private final Map<String, RunningShard> shardsByGroup = new ConcurrentHashMap<>();

  /** The publication guards of the attempts that this node runs as their owner. */
  private final Map<String, LongConsumer> guardsByGroup = new ConcurrentHashMap<>();

  /** Registers its tasks, so every node must create exactly one. */
  public LoadJobs(Gateway gateway, StorageRoots roots, TaskDispatcher dispatcher) {
    this.gateway = gateway;
    this.roots = roots;
    this.dispatcher = dispatcher;
    dispatcher.registerUrgentTask(RUN_SHARD, this::runShard);
    dispatcher.registerUrgentTask(
        COUNT_STATEMENTS,
        groupName ->
            Optional.ofNullable(shardsByGroup.get(groupName))
                .map(shard -> shard.load().getProgress().statementCount())
                .orElse(0L));
    dispatcher.registerWorkCounter(this::countWork);
  }

  /** Fails if the cluster cannot run the job, or its location has no loadable files. */
  public void checkRequest(JobRequest.Load request) {
    if (gateway.getTransport().getClusterVersion().getActiveVersion() < 6) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a load from shared storage needs cluster version 6; finalize the upgrade first");
    }
    InputListing.listInput(roots, request.location(), gateway.getRetrier());
  }

  /** Returns the result of an earlier attempt that has committed, or else loads all files. */
  public JobResult runJob(RunningJob job, JobRequest.Load request) {
    Optional<JobResult> earlierResult = new JobLoads(gateway).resolvePublication(job.getState());
    if (earlierResult.isPresent()) {
      return earlierResult.get();
    }
    if (job.getState().checkpoint() != null) {
      // The load of the earlier attempt is aborted, so the job can be cancelled again.
      job.saveCheckpoint(new JobCheckpoint.Publication(0, 0, false), ClusterJob.NO_HOLD);
    }
    List<ShardTask> tasks = planShards(job, request);
    String groupName = tasks.getFirst().membership().groupName();
    guardsByGroup.put(groupName, loadId -> saveLoadId(job, tasks, loadId));
    try {
      List<ShardResult> results =
          Lists.transform(
              dispatcher.runStatefulTasks(job, RUN_SHARD, tasks, task -> List.of(task.nodeId())),
              TaskDispatcher.Completion::result);
      if (results.stream()
          .anyMatch(result -> result.timestamp() == 0 && result.heldLoadId() == 0)) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            Collections.max(Lists.transform(results, ShardResult::problem)));
      }
      return new JobResult(
          0,
          results.getFirst().timestamp(),
          results.stream().mapToLong(ShardResult::statementCount).sum(),
          0,
          results.getFirst().heldLoadId());
    } finally {
      synchronized (job) {
        guardsByGroup.remove(groupName);
      }
    }
  }

  private List<ShardTask> planShards(RunningJob job, JobRequest.Load request) {
    List<Long> nodeIds = new ArrayList<>(new Workers(gateway).listAvailableNodeIds());
    boolean isOwnerAvailable = nodeIds.remove(Long.valueOf(gateway.getNodeId()));
    InputListing input = InputListing.listInput(roots, request.location(), gateway.getRetrier());
    List<InputListing> shares = new ArrayList<>();
    if (request.replacesGraph() || request.replacesNamedGraphs() || nodeIds.isEmpty()) {
      // Only one loader can keep the unchanged blank nodes of a replacement.
      shares.add(input);
    } else if (isOwnerAvailable) {
      shares.addAll(input.divideFiles(nodeIds.size() + 1));
    } else {
      shares.add(new InputListing(input.location(), List.of()));
      shares.addAll(input.divideFiles(nodeIds.size()));
    }
    nodeIds.addFirst(gateway.getNodeId());
    String groupName = UUID.randomUUID().toString();
    return IntStream.range(0, shares.size())
        .mapToObj(index ->
            new ShardTask(
                job.getId(),
                gateway.getNodeId(),
                nodeIds.get(index),
                job.getState().start().user(),
                request,
                shares.get(index),
                new Membership(groupName, index, shares.size())))
        .toList();
  }

  /** Fails after a cancellation, a takeover, or the end of the attempt. */
  private void saveLoadId(RunningJob job, List<ShardTask> tasks, long loadId) {
    String groupName = tasks.getFirst().membership().groupName();
    List<Long> statementCounts =
        Futures.await(
            Futures.collect(
                tasks.stream()
                    .map(task ->
                        NodeCalls.callNode(
                            gateway,
                            task.nodeId(),
                            COUNT_STATEMENTS,
                            groupName,
                            COUNT_TIMEOUT,
                            RetryPolicy.BULK,
                            Deadline.createUnlimited()))
                    .toList()));
    // Without the lock, a load could commit after the next attempt has found no checkpoint.
    synchronized (job) {
      if (!guardsByGroup.containsKey(groupName)) {
        throw createEndedException(job.getId());
      }
      job.saveCheckpoint(
          new JobCheckpoint.Publication(
              loadId,
              statementCounts.stream().mapToLong(Long::longValue).sum(),
              /* keepsOutcome= */ true),
          ClusterJob.NO_HOLD);
    }
  }

  private static StoreException createEndedException(long jobId) {
    return new StoreException(
        StoreException.Code.CANCELLED, "this attempt at job %d has ended".formatted(jobId));
  }

  private ShardResult runShard(ShardTask task) {
    String groupName = task.membership().groupName();
    LongConsumer guard = task.membership().index() == 0 ? guardsByGroup.get(groupName) : _ -> {};
    if (guard == null) {
      throw createEndedException(task.jobId());
    }
    long partMemoryBytes = gateway.getMemory().getHeapBytes() / HEAP_BYTES_PER_PART_BYTE;
    try (MemoryAccount memory = gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER);
        BulkLoad load =
            BulkLoad.createOnNode(
                gateway,
                task.user(),
                task.input().openInputs(roots, gateway.getRetrier()),
                createOptions(task),
                partMemoryBytes,
                guard,
                warning -> LOGGER.warn("job {}: {}", task.jobId(), warning));
        ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())) {
      memory.forceSetBytes(COPIES_PER_PART * partMemoryBytes);
      shardsByGroup.put(groupName, new RunningShard(task.jobId(), load));
      timer.scheduleWithFixedDelay(
          () -> abortIfAbandoned(task, load),
          OWNER_CHECK_INTERVAL.toMillis(),
          OWNER_CHECK_INTERVAL.toMillis(),
          TimeUnit.MILLISECONDS);
      BulkLoad.Result result = load.run();
      return new ShardResult(result.timestamp(), result.heldLoadId(), result.statementCount(), "");
    } catch (StoreException failure) {
      // The failure of the shard that caused this one decides whether the job tries again.
      if (failure.getCode() != StoreException.Code.CANCELLED) {
        throw failure;
      }
      return new ShardResult(0, 0, 0, String.valueOf(failure.getMessage()));
    } catch (IOException | InterruptedException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE, "the loader has stopped: " + failure);
    } finally {
      shardsByGroup.remove(groupName);
    }
  }

  private static LoadOptions createOptions(ShardTask task) {
    JobRequest.Load request = task.request();
    return new LoadOptions(
        request.format(),
        request.graphIri(),
        request.baseIri(),
        List.of(),
        request.replacesGraph(),
        request.replacesNamedGraphs(),
        null,
        task.membership().count() == 1 ? null : task.membership(),
        null,
        PART_BYTE_COUNT,
        request.message(),
        request.policy());
  }

  private void abortIfAbandoned(ShardTask task, BulkLoad load) {
    ClusterJob job = gateway.getClusterState().getMetadata().findJob(task.jobId());
    boolean isAbandoned =
        task.membership().index() == 0
            ? !guardsByGroup.containsKey(task.membership().groupName())
            : job != null
                && (job.ownerNodeId() != task.ownerNodeId()
                    || JobState.decodeState(job).status() != JobState.Status.RUNNING);
    if (isAbandoned) {
      load.abort("its attempt at the job has ended");
    }
  }

  private long countWork(long jobId) {
    return shardsByGroup.values().stream()
        .filter(shard -> shard.jobId() == jobId)
        .map(shard -> shard.load().getProgress())
        .mapToLong(progress ->
            progress.statementCount()
                + (progress.phase() == LoadProgress.Phase.STAGING
                    ? (long) (STAGING_WORK_COUNT * progress.fraction())
                    : 0))
        .sum();
  }
}
