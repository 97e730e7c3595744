package org.nunatak.admin.job;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the attempts at the jobs that this node owns, until each ends. Thread-safe. */
final class JobExecutor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobExecutor.class);
  private static final Duration MINIMUM_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAXIMUM_RETRY_DELAY = Duration.ofSeconds(10);

  /** The retry delay is this part of the outage so far, so it delays a recovery by no more. */
  private static final int RETRY_DELAY_DIVISOR = 10;

  /** Replaces the outage timeout of a job that holds a snapshot while a disk is nearly full. */
  private static final Duration LOW_DISK_OUTAGE_TIMEOUT = Duration.ofMinutes(10);

  private final Gateway gateway;
  private final Function<RunningJob, JobResult> runner;
  private final ExecutorService executor;
  private final Map<Long, RunningJob> runningJobsById = new ConcurrentHashMap<>();
  private final Set<Long> expiringJobIds = ConcurrentHashMap.newKeySet();

  JobExecutor(Gateway gateway, Function<RunningJob, JobResult> runner, ThreadFactory threads) {
    this.gateway = gateway;
    this.runner = runner;
    executor = Executors.newCachedThreadPool(threads);
  }

  void startJob(RunningJob job) {
    runningJobsById.put(job.getId(), job);
    executor.execute(() -> runJob(job));
  }

  /**
   * Returns whether this node runs the job, and ends it if its outage timeout has passed. The job's
   * own thread cannot do that, since the storage may block it for good. Does not block.
   */
  boolean checkOutage(long jobId) {
    RunningJob job = runningJobsById.get(jobId);
    if (job == null) {
      return false;
    }
    Heartbeat heartbeat = gateway.getLeaderTracker().getLastHeartbeat();
    boolean fillsDisks =
        job.getHeldPosition() != ClusterJob.NO_HOLD
            && heartbeat != null
            && !heartbeat.lowDiskSpaceNodeIds().isEmpty();
    Duration outage = job.measureOutage();
    boolean hasExpired =
        outage.toMillis() > job.getState().outageTimeoutMillis()
            || (fillsDisks && outage.compareTo(LOW_DISK_OUTAGE_TIMEOUT) > 0);
    if (hasExpired && expiringJobIds.add(jobId)) {
      String problem =
          "no progress for %d s%s. %s"
              .formatted(
                  outage.toSeconds(),
                  fillsDisks ? ", and a disk is nearly full" : "",
                  job.getState().problem())
              .strip();
      executor.execute(() -> expireJob(job, problem));
    }
    return true;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void expireJob(RunningJob job, String problem) {
    try {
      failJob(job, new StoreException(StoreException.Code.TIMEOUT, problem));
    } catch (StoreException failure) {
      LOGGER.debug("could not end job {}: {}", job.getId(), failure.getMessage());
    } finally {
      expiringJobIds.remove(job.getId());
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
      job.endAttempt();
      handleFailure(job, JobService.classifyFailure(error));
      return;
    }
    saveResult(job, result);
  }

  private static void saveResult(RunningJob job, JobResult result) {
    job.saveStatus(JobState.Status.SUCCEEDED, "", result);
    AuditLog.startEvent(job.getState().request().getKind(), job.getState().start().user())
        .addKeyValue("snapshot", result.timestamp())
        .addKeyValue("job", job.getId())
        .addKeyValue("statements", result.statementCount())
        .addKeyValue("bytes", result.byteCount())
        .log();
  }

  private void handleFailure(RunningJob job, StoreException failure) {
    job.checkOwned();
    if (!JobService.isRetryable(failure)) {
      failJob(job, failure);
      return;
    }
    if (job.saveProblem(String.valueOf(failure.getMessage()))) {
      LOGGER
          .atWarn()
          .setCause(failure.getCode() == StoreException.Code.INTERNAL ? failure : null)
          .log("job {} is retrying: {}", job.getId(), failure.getMessage());
    }
    job.sleepFor(
        Comparators.min(
            Comparators.max(
                job.measureOutage().dividedBy(RETRY_DELAY_DIVISOR), MINIMUM_RETRY_DELAY),
            MAXIMUM_RETRY_DELAY));
  }

  /** Ends the job so that it commits nothing later. It succeeds if its only commit has happened. */
  private void failJob(RunningJob job, StoreException cause) {
    String problem = String.valueOf(cause.getMessage());
    // The lock keeps an attempt from saving another load, or beginning its completion.
    synchronized (job) {
      job.checkOwned();
      JobState state = job.getState();
      JobLoads loads = new JobLoads(gateway);
      loads.abortLoad(state);
      Optional<JobResult> result = Optional.empty();
      try {
        result = loads.resolvePublication(state);
      } catch (StoreException outcome) {
        // Any other failure is the load's own, such as a conflict, and it has applied nothing.
        if (outcome.getCode() == StoreException.Code.TIMEOUT) {
          problem =
              (state.request() instanceof JobRequest.Load
                      ? "it is unknown whether the load has committed: "
                      : "it is unknown whether the graphs were replaced: ")
                  + problem;
        }
      }
      if (result.isPresent()) {
        saveResult(job, result.get());
        return;
      }
      if (state.result() != null) {
        problem = "it is unknown whether the job's last write takes effect: " + problem;
      }
      saveFailure(job, problem);
    }
  }

  private static void saveFailure(RunningJob job, String problem) {
    job.saveStatus(JobState.Status.FAILED, problem, null);
    LOGGER.error("{} job {} failed: {}", job.getState().request().getKind(), job.getId(), problem);
  }
}
