package org.nunatak.admin.job;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * The content of {@link ClusterJob#state}.
 *
 * @param start when the job was started, and by whom
 * @param outageTimeoutMillis the time without progress after which the job fails
 * @param problem the failure that ended the job, or that it is retrying; else empty
 * @param result a running job has one once it may have stored the object that completes its output
 */
public record JobState(
    JobRequest request,
    Attribution start,
    long outageTimeoutMillis,
    Status status,
    String problem,
    TaskCounts tasks,
    @Nullable JobCheckpoint checkpoint,
    @Nullable JobResult result) {
  static final Codec<JobState> CODEC = Codecs.of(JobState.class);

  private static final int PROBLEM_LENGTH_LIMIT = 1000;

  /** All but the first are final. */
  public enum Status {
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED
  }

  /** The tasks that the job's current attempt has completed, and has planned so far. */
  public record TaskCounts(long completedCount, long plannedCount) {}

  public static JobState decodeState(ClusterJob job) {
    return CODEC.decode(job.state());
  }

  /** Returns the user of the job's commits. */
  public String getCommitUser() {
    return request instanceof JobRequest.Standby ? SiteState.STANDBY_USER : start.user();
  }

  JobState withStatus(Status newStatus, String newProblem, @Nullable JobResult newResult) {
    return new JobState(
        request,
        start,
        outageTimeoutMillis,
        newStatus,
        Ascii.truncate(newProblem, PROBLEM_LENGTH_LIMIT, "..."),
        tasks,
        checkpoint,
        newResult);
  }

  JobState withRequest(JobRequest newRequest) {
    return new JobState(
        newRequest, start, outageTimeoutMillis, status, problem, tasks, checkpoint, result);
  }

  JobState withProgress(TaskCounts newTasks, @Nullable JobCheckpoint newCheckpoint) {
    return new JobState(
        request, start, outageTimeoutMillis, status, problem, newTasks, newCheckpoint, result);
  }
}
