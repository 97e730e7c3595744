package org.nunatak.admin.job;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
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
  public static final String RECOVERY_PROBLEM =
      "the job was started before the recovery of the cluster; start a new one";

  private static final Logger LOGGER = LoggerFactory.getLogger(JobService.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(3);

  private static final int RUNNING_JOB_LIMIT = 8;
  private static final int ENDED_JOB_LIMIT = 10;

  /** Keeps IDs short enough to type. */
  private static final long ID_LIMIT = 1_000_000_000_000L;

  private final Gateway gateway;
  private final JobTable table;
  private final ArchiveClock clock;
  private final Workers workers;
  private final ObjLongConsumer<JobRequest> startListener;
  private final LongConsumer endListener;
  private final ThreadFactory threads = ThreadClass.BACKGROUND.createDaemonFactory("admin-job-");
  private final JobExecutor executor;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(threads);

  /**
   * Starts to watch the jobs.
   *
   * @param startListener receives a new job and its ID before any node can run it, and may refuse
   *     it
   * @param runner continues a job from its checkpoint, and is called again after a transient
   *     failure
   * @param endListener receives the IDs of the ended jobs, repeatedly
   */
  public JobService(
      Gateway gateway,
      ObjLongConsumer<JobRequest> startListener,
      Function<RunningJob, JobResult> runner,
      LongConsumer endListener) {
    this.gateway = gateway;
    this.startListener = startListener;
    executor = new JobExecutor(gateway, runner, threads);
    this.endListener = endListener;
    table = new JobTable(gateway);
    clock = new ArchiveClock(gateway);
    workers = new Workers(gateway);
    timer.scheduleWithFixedDelay(
        this::checkJobs,
        CHECK_INTERVAL.toMillis(),
        CHECK_INTERVAL.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /**
   * Starts a job, and returns once any node can continue it.
   *
   * @param heldPosition an open snapshot, or {@link ClusterJob#NO_HOLD}
   */
  public JobReport startJob(
      JobRequest request, long heldPosition, String user, Duration outageTimeout) {
    checkAdmissible(request);
    long jobId = ThreadLocalRandom.current().nextLong(1, ID_LIMIT);
    // The storage may block this call, so it holds no lock.
    startListener.accept(request, jobId);
    return createJob(jobId, request, heldPosition, user, outageTimeout);
  }

  private synchronized JobReport createJob(
      long jobId, JobRequest request, long heldPosition, String user, Duration outageTimeout) {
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
    table.putJob(jobId, 1, heldPosition, state);
    ClusterJob job = table.awaitVersion(jobId, 1);
    timer.execute(() -> checkJob(job));
    return describeJob(job);
  }

  /** Returns the current state of {@link #listJobs}, or fails with {@code UNAVAILABLE}. */
  public List<JobReport> fetchJobs() {
    table.catchUp();
    return listJobs();
  }

  /**
   * Returns the running and the last ended jobs as this node has applied them, oldest first. Does
   * not block.
   */
  public List<JobReport> listJobs() {
    return table.listJobs().stream().map(this::describeJob).toList();
  }

  /**
   * Ends the job unless it has ended, after which it commits nothing. Returns null if it is
   * unknown. Fails with {@code CONFLICT} if it has begun its only commit or its last write.
   */
  public @Nullable JobReport cancelJob(long jobId) {
    table.catchUp();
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
    return describeJob(job);
  }

  public ArchiveClock getClock() {
    return clock;
  }

  /** Leaves the running jobs to other nodes, or to the next start. */
  @Override
  public void close() {
    timer.shutdownNow();
    executor.close();
  }

  /** Treats damaged objects as bad input, and not as a defect. */
  public static StoreException classifyFailure(RuntimeException failure) {
    return failure instanceof CorruptDataException || failure instanceof UnsupportedFormatException
        ? AdminService.createInputError(failure)
        : StoreException.from(failure);
  }

  /**
   * Returns whether another attempt or node may succeed. A node that is stopping fails its work
   * with {@code CANCELLED} or {@code INTERNAL}, so neither says anything about the job.
   */
  public static boolean isRetryable(StoreException failure) {
    return failure.isTransient()
        || failure.getCode() == StoreException.Code.CANCELLED
        || failure.getCode() == StoreException.Code.INTERNAL;
  }

  private static boolean isRunning(ClusterJob job) {
    return JobState.decodeState(job).status() == JobState.Status.RUNNING;
  }

  /** A later load or completion needs the next version of the job, which a cancellation takes. */
  private void preventCommit(ClusterJob job) {
    JobState state = JobState.decodeState(job);
    if (state.result() != null
        || (state.checkpoint() instanceof JobCheckpoint.Publication publication
            && publication.loadId() != 0)) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "job %d has begun to commit, and cannot be cancelled".formatted(job.id()));
    }
    new JobLoads(gateway).abortLoad(state);
  }

  private void checkAdmissible(JobRequest request) {
    List<ClusterJob> runningJobs = table.listJobs().stream().filter(JobService::isRunning).toList();
    boolean isExclusive =
        request instanceof JobRequest.Archive
            || request instanceof JobRequest.Restore
            || request instanceof JobRequest.Standby
            || request instanceof JobRequest.Load;
    for (ClusterJob job : runningJobs) {
      JobRequest other = JobState.decodeState(job).request();
      if (other.getKind().equals(request.getKind())
          && (isExclusive || StorageRoots.isSameLocation(other.location(), request.location()))) {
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
    findLastArchive().ifPresent(jobs::remove);
    jobs.stream()
        .filter(job -> !isRunning(job))
        .skip(ENDED_JOB_LIMIT)
        .forEach(job -> table.removeJob(job.id()));
  }

  private Optional<ClusterJob> findLastArchive() {
    return table.listJobs().reversed().stream()
        .filter(job -> JobState.decodeState(job).request() instanceof JobRequest.Archive)
        .findFirst();
  }

  private JobReport describeJob(ClusterJob job) {
    boolean isLastArchive = findLastArchive().filter(last -> last.id() == job.id()).isPresent();
    return JobReport.describeJob(
        job, isLastArchive ? clock::measureLagMillis : clock::estimateAgeMillis);
  }

  private void checkJobs() {
    table.listJobs().forEach(this::checkJob);
    // Keeps the clock's samples current, also if no client asks for the lag.
    findLastArchive().ifPresent(job -> JobReport.describeJob(job, clock::measureLagMillis));
  }

  private void checkJob(ClusterJob job) {
    try {
      if (!isRunning(job)) {
        endListener.accept(job.id());
      } else if (!executor.checkOutage(job.id())
          && gateway.getLeaderTracker().hasServingLeader()
          && isResponsible(job)) {
        claimJob(job);
      }
    } catch (StoreException | RejectedExecutionException failure) {
      LOGGER.debug("could not claim job {}: {}", job.id(), failure.getMessage());
    } catch (RuntimeException failure) {
      // An exception would end the timer's checks of all jobs.
      LOGGER.error("could not check job {}", job.id(), failure);
    }
  }

  private void claimJob(ClusterJob job) {
    JobState state = JobState.decodeState(job);
    if (job.ownerNodeId() == ClusterJob.NO_OWNER) {
      table.putJob(
          job.id(),
          job.version() + 1,
          ClusterJob.NO_HOLD,
          state.withStatus(JobState.Status.FAILED, RECOVERY_PROBLEM, null));
      LOGGER.error("{} job {} failed: {}", state.request().getKind(), job.id(), RECOVERY_PROBLEM);
    } else {
      executor.startJob(
          new RunningJob(
              table, table.putJob(job.id(), job.version() + 1, job.heldPosition(), state)));
    }
  }

  private boolean isResponsible(ClusterJob job) {
    return job.ownerNodeId() == gateway.getNodeId()
        || (workers.hasFailed(job.ownerNodeId(), TAKEOVER_TIMEOUT)
            && workers.listAvailableNodeIds().indexOf(gateway.getNodeId()) == 0);
  }
}
