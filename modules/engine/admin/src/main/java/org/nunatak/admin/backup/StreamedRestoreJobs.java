package org.nunatak.admin.backup;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.StoreException;

/**
 * Gives each streamed whole restore a job, by which the log orders it against all other restores.
 * The request does the work, so no other node can continue it. Methods block and are thread-safe.
 */
final class StreamedRestoreJobs {
  private static final String LOCATION_PREFIX = "upload:";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Limits the delay of a response by a cluster that cannot store the end of its job. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(10);

  /** The request has its own timeouts. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofDays(365);

  /** The work of a request, while its node owns {@code job}. */
  @FunctionalInterface
  interface Restorer {
    RestoreReport restoreBackup(RunningJob job) throws IOException;
  }

  private record Upload(CompletableFuture<RunningJob> job, CompletableFuture<JobResult> result) {}

  private final Gateway gateway;
  private final Map<String, Upload> uploadsByLocation = new ConcurrentHashMap<>();

  StreamedRestoreJobs(Gateway gateway) {
    this.gateway = gateway;
  }

  static boolean isStreamed(JobRequest request) {
    return request.location().startsWith(LOCATION_PREFIX);
  }

  /** Runs {@code restorer} on this thread. */
  RestoreReport runRestore(JobService jobs, String user, Restorer restorer) throws IOException {
    String location = LOCATION_PREFIX + UUID.randomUUID();
    Upload upload = new Upload(new CompletableFuture<>(), new CompletableFuture<>());
    uploadsByLocation.put(location, upload);
    try {
      long jobId =
          jobs.startJob(
                  new JobRequest.Restore(location, 0, null),
                  ClusterJob.NO_HOLD,
                  user,
                  OUTAGE_TIMEOUT)
              .id();
      try {
        waitUntil(AdminReads.READ_TIMEOUT, () -> upload.job().isDone() || !isRunning(jobId));
        if (!upload.job().isDone()) {
          throw new StoreException(
              StoreException.Code.UNAVAILABLE, "this node could not begin restore job " + jobId);
        }
        RestoreReport report = restorer.restoreBackup(upload.job().join());
        upload.result().complete(new JobResult(0, report.timestamp(), report.statementCount(), 0));
        return report;
      } catch (IOException | RuntimeException failure) {
        upload
            .result()
            .completeExceptionally(createFinalFailure(String.valueOf(failure.getMessage())));
        throw failure;
      } finally {
        // A running job would refuse the client's next restore.
        waitUntil(END_TIMEOUT, () -> !isRunning(jobId));
      }
    } finally {
      uploadsByLocation.remove(location);
      upload.result().completeExceptionally(createFinalFailure("its request has ended"));
    }
  }

  /** Passes {@code job} to its request, and waits for the result. */
  JobResult runJob(RunningJob job) {
    Upload upload = uploadsByLocation.get(job.getState().request().location());
    if (upload == null) {
      throw createFinalFailure("the node that received the backup has stopped, or was unreachable");
    }
    upload.job().complete(job);
    return Futures.await(upload.result());
  }

  private boolean isRunning(long jobId) {
    ClusterJob job = gateway.getClusterState().getMetadata().findJob(jobId);
    return job != null && JobState.decodeState(job).status() == JobState.Status.RUNNING;
  }

  /** Returns without an error after {@code timeout}, or an interrupt. */
  private static void waitUntil(Duration timeout, BooleanSupplier condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()
        && stopwatch.elapsed().compareTo(timeout) < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static StoreException createFinalFailure(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
