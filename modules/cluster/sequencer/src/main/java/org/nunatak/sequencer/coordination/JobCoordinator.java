package org.nunatak.sequencer.coordination;

import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.LeaderContext;

/** Orders the changes of {@link ClusterJob}s. */
public record JobCoordinator(LeaderContext context) {
  /** See {@link LeaderMethods#PUT_JOB}. */
  public Empty putJob(ClusterJob job) {
    ClusterMetadata metadata = context.getState().getMetadata();

    ClusterJob current = metadata.findJob(job.id());
    if (!job.inheritPublication(current).equals(current)) {
      if (job.version() != (current == null ? 0 : current.version()) + 1) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "job %d was changed by another request".formatted(job.id()));
      }
      if (current == null || job.heldPosition() != current.heldPosition()) {
        context.getState().checkRetained(job.heldPosition());
      }
      context.appender().append(new LogRecord.PutJob(job));
    }
    return Empty.INSTANCE;
  }

  public Empty removeJob(long jobId) {
    if (context.getState().getMetadata().findJob(jobId) != null) {
      context.appender().append(new LogRecord.RemoveJob(jobId));
    }
    return Empty.INSTANCE;
  }
}
