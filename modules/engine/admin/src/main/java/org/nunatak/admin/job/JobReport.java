package org.nunatak.admin.job;

import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterJob;

/**
 * A job as clients see it.
 *
 * @param status {@code running}, {@code succeeded}, {@code failed} or {@code cancelled}
 * @param problem the failure that ended the job, or that it is retrying; else empty
 * @param archivedTimestamp the last snapshot that can be restored from an archive
 * @param archiveLagSeconds the age of the oldest commit that an archive may lack
 */
public record JobReport(
    long id,
    String kind,
    String location,
    String user,
    String startTime,
    String status,
    String problem,
    long completedTaskCount,
    long taskCount,
    @Nullable JobResult result,
    @Nullable Long archivedTimestamp,
    @Nullable Double archiveLagSeconds) {
  /** {@code lagMeter} maps the time through which an archive has all commits to its age. */
  static JobReport describeJob(ClusterJob job, LongUnaryOperator lagMeter) {
    JobState state = JobState.decodeState(job);
    JobCheckpoint.Archive archive =
        state.checkpoint() instanceof JobCheckpoint.Archive checkpoint ? checkpoint : null;
    Double lagSeconds = null;
    if (state.request() instanceof JobRequest.Archive request
        && state.status() != JobState.Status.CANCELLED) {
      lagSeconds =
          lagMeter.applyAsLong(archive == null ? request.epochMillis() : archive.epochMillis())
              / 1e3;
    }
    return new JobReport(
        job.id(),
        state.request().getKind(),
        state.request().location(),
        state.start().user(),
        state.start().formatTime(),
        state.status().name().toLowerCase(Locale.ROOT),
        state.problem(),
        state.tasks().completedCount(),
        state.tasks().plannedCount(),
        state.status() == JobState.Status.SUCCEEDED ? state.result() : null,
        archive == null ? null : archive.timestamp(),
        lagSeconds);
  }
}
