package org.nunatak.admin.job;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.UnsupportedFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and cancels jobs, runs those that this node owns, and takes over those of failed nodes.
 * Methods block and are thread-safe.
 */
public final class JobService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobService.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Replaces the outage timeout of a job that holds a snapshot while a disk is nearly full. */
  private static final Duration LOW_DISK_OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private static final int RUNNING_JOB_LIMIT = 8;
  private static final int ENDED_JOB_LIMIT = 10;

  /** Keeps IDs short enough to type. */
  private static final long ID_LIMIT = 1_000_000_000_000L;

  private final Gateway gateway;
  private final JobTable table;
  private final Workers workers;
  private final Function<RunningJob, JobResult> runner;
  private final LongConsumer endListener;
  private final Map<Long, RunningJob> runningJobsById = new ConcurrentHashMap<>();
  private final ThreadFactory threads = ThreadClass.BACKGROUND.createDaemonFactory("admin-job-");
  private final ExecutorService executor = Executors.newCachedThreadPool(threads);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(threads);

  /**
   * Starts to watch the jobs.
   *
   * @param runner continues a job from its checkpoint, and is called again after a transient
   *     failure
   * @param endListener receives the IDs of the ended jobs, repeatedly
   */
  public JobService(
      Gateway gateway, Function<RunningJob, JobResult> runner, LongConsumer endListener) {
    this.gateway = gateway;
    this.runner = runner;
    this.endListener = endListener;
    table = new JobTable(gateway);
    workers = new Workers(gateway);
    timer.scheduleWithFixedDelay(
        () -> table.listJobs().forEach(this::checkJob),
        CHECK_INTERVAL.toMillis(),
        CHECK_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /**
   * Starts a job, and returns once any node can continue it.
   *
   * @param heldPosition an open snapshot, or {@link ClusterJob#NO_HOLD}
   */
  public synchronized JobReport startJob(
      JobRequest request, long heldPosition, String user, Duration outageTimeout) {
    checkAdmissible(request);
    removeOldJobs();
    JobState state =
        new JobState(
            request,
            new Attribution(System.currentTimeMillis(), user),
            outageTimeout.toMillis(),
            JobState.Status.RUNNING,
            "",
            new JobState.TaskCounts(0, 0),
            null,
            null);
    long jobId =
        table
            .putJob(ThreadLocalRandom.current().nextLong(1, ID_LIMIT), 1, heldPosition, state)
            .id();
    ClusterJob job = table.awaitVersion(jobId, 1);
    timer.execute(() -> checkJob(job));
    return JobReport.describeJob(job);
  }

  /** Returns the running and the last ended jobs, oldest first. Does not block. */
  public List<JobReport> listJobs() {
    return table.listJobs().stream().map(JobReport::describeJob).toList();
  }

  /**
   * Ends the job unless it has ended, after which it commits nothing. Returns null if it is
   * unknown. Fails with {@code CONFLICT} if it has begun its only commit.
   */
  public @Nullable JobReport cancelJob(long jobId) {
    ClusterJob job = table.findJob(jobId);
    if (job == null) {
      return null;
    }
    while (isRunning(job)) {
      preventCommit(job);
      try {
        table.putJob(
            jobId,
            job.version() + 1,
            ClusterJob.NO_HOLD,
            JobState.decodeState(job).withStatus(JobState.Status.CANCELLED, "", null));
      } catch (StoreException failure) {
        if (failure.getCode() != StoreException.Code.CONFLICT) {
          throw failure;
        }
      }
      job = table.awaitVersion(jobId, job.version() + 1);
    }
    return JobReport.describeJob(job);
  }

  /** Leaves the running jobs to other nodes, or to the next start. */
  @Override
  public void close() {
    timer.shutdownNow();
    executor.shutdownNow();
  }

  /** Treats damaged objects as bad input, and not as a defect. */
  static StoreException classifyFailure(RuntimeException failure) {
    return failure instanceof CorruptDataException || failure instanceof UnsupportedFormatException
        ? AdminService.createInputError(failure)
        : StoreException.from(failure);
  }

  /**
   * Returns whether another attempt or node may succeed. A node that is stopping fails its work
   * with {@code CANCELLED} or {@code INTERNAL}, so neither says anything about the job.
   */
  static boolean isRetryable(StoreException failure) {
    return failure.isTransient()
        || failure.getCode() == StoreException.Code.CANCELLED
        || failure.getCode() == StoreException.Code.INTERNAL;
  }

  private static boolean isRunning(ClusterJob job) {
    return JobState.decodeState(job).status() == JobState.Status.RUNNING;
  }

  /** A later load needs the next version of {@code job}, which a cancellation takes. */
  private void preventCommit(ClusterJob job) {
    JobCheckpoint checkpoint = JobState.decodeState(job).checkpoint();
    if (checkpoint instanceof JobCheckpoint.RestoreGraphs graphs && graphs.loadId() != 0) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "job %d has begun to commit, and cannot be cancelled".formatted(job.id()));
    }
    if (checkpoint instanceof JobCheckpoint.Restore restore && restore.loadId() != 0) {
      Futures.await(
          gateway
              .getLeaderClient()
              .call(LeaderMethods.ABORT_LOAD, restore.loadId(), AdminReads.READ_TIMEOUT));
    }
  }

  private void checkAdmissible(JobRequest request) {
    List<ClusterJob> runningJobs = table.listJobs().stream().filter(JobService::isRunning).toList();
    boolean isExclusive =
        request instanceof JobRequest.Archive || request instanceof JobRequest.Restore;
    for (ClusterJob job : runningJobs) {
      JobRequest other = JobState.decodeState(job).request();
      if (other.getKind().equals(request.getKind())
          && (isExclusive || other.location().equals(request.location()))) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "%s job %d is running on %s; see 'nunatak jobs'"
                .formatted(other.getKind(), job.id(), other.location()));
      }
    }
    if (runningJobs.size() >= RUNNING_JOB_LIMIT) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the limit of %d running jobs is reached".formatted(RUNNING_JOB_LIMIT));
    }
  }

  /** Keeps the last archive, so that its failure stays visible. */
  private void removeOldJobs() {
    List<ClusterJob> jobs = new ArrayList<>(table.listJobs().reversed());
    jobs.stream()
        .filter(job -> JobState.decodeState(job).request() instanceof JobRequest.Archive)
        .findFirst()
        .ifPresent(jobs::remove);
    jobs.stream()
        .filter(job -> !isRunning(job))
        .skip(ENDED_JOB_LIMIT)
        .forEach(job -> table.removeJob(job.id()));
  }

  private void checkJob(ClusterJob job) {
    try {
      RunningJob running = runningJobsById.get(job.id());
      if (!isRunning(job)) {
        endListener.accept(job.id());
      } else if (running != null) {
        checkOutage(running);
      } else if (gateway.getLeaderTracker().hasServingLeader() && isResponsible(job)) {
        RunningJob claimed =
            new RunningJob(
                table,
                table.putJob(
                    job.id(), job.version() + 1, job.heldPosition(), JobState.decodeState(job)));
        runningJobsById.put(job.id(), claimed);
        executor.execute(() -> runJob(claimed));
      }
    } catch (StoreException failure) {
      LOGGER.debug("could not claim or end job {}: {}", job.id(), failure.getMessage());
    }
  }

  private boolean isResponsible(ClusterJob job) {
    return job.ownerNodeId() == gateway.getNodeId()
        || (workers.hasFailed(job.ownerNodeId(), TAKEOVER_TIMEOUT)
            && workers.listAvailableNodeIds().indexOf(gateway.getNodeId()) == 0);
  }

  /** Runs on the timer's thread, since the storage may block the job's thread for good. */
  private void checkOutage(RunningJob job) {
    Heartbeat heartbeat = gateway.getLeaderTracker().getLastHeartbeat();
    boolean fillsDisks =
        job.getHeldPosition() != ClusterJob.NO_HOLD
            && heartbeat != null
            && !heartbeat.lowDiskSpaceNodeIds().isEmpty();
    Duration outage = job.getTimeWithoutProgress();
    if (outage.toMillis() > job.getState().outageTimeoutMillis()
        || (fillsDisks && outage.compareTo(LOW_DISK_OUTAGE_TIMEOUT) > 0)) {
      failJob(
          job,
          "no progress for %d s%s. %s"
              .formatted(
                  outage.toSeconds(),
                  fillsDisks ? ", and a disk is nearly full" : "",
                  job.getState().problem())
              .strip());
    }
  }

  private void runJob(RunningJob job) {
    try {
      while (!job.isLost()) {
        runAttempt(job);
      }
    } catch (StoreException failure) {
      LOGGER.info("left job {}: {}", job.getId(), failure.getMessage());
    } finally {
      runningJobsById.remove(job.getId());
    }
  }

  private void runAttempt(RunningJob job) {
    JobResult result;
    try {
      job.beginAttempt();
      result = runner.apply(job);
    } catch (RuntimeException error) {
      if (executor.isShutdown()) {
        throw new StoreException(StoreException.Code.CANCELLED, "the node is stopping");
      }
      handleFailure(job, classifyFailure(error));
      return;
    }
    job.saveStatus(JobState.Status.SUCCEEDED, "", result);
    AuditLog.startEvent(job.getState().request().getKind(), job.getState().start().user())
        .addKeyValue("snapshot", result.timestamp())
        .addKeyValue("job", job.getId())
        .addKeyValue("statements", result.statementCount())
        .addKeyValue("bytes", result.byteCount())
        .log();
  }

  private static void handleFailure(RunningJob job, StoreException failure) {
    job.checkOwned();
    String problem = String.valueOf(failure.getMessage());
    if (!isRetryable(failure)) {
      failJob(job, problem);
      return;
    }
    if (job.getState().problem().isEmpty()) {
      LOGGER
          .atWarn()
          .setCause(failure.getCode() == StoreException.Code.INTERNAL ? failure : null)
          .log("job {} is retrying: {}", job.getId(), problem);
      job.saveStatus(JobState.Status.RUNNING, problem, null);
    }
    job.sleepFor(RETRY_DELAY);
  }

  private static void failJob(RunningJob job, String problem) {
    job.saveStatus(JobState.Status.FAILED, problem, null);
    LOGGER.error("{} job {} failed: {}", job.getState().request().getKind(), job.getId(), problem);
  }
}
