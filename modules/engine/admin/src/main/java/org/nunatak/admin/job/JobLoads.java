package org.nunatak.admin.job;

import java.util.Optional;
import org.nunatak.admin.AdminReads;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.StoreException;

/** Ends the load that a job's checkpoint names, whichever node drives it. Methods block. */
public record JobLoads(Gateway gateway) {
  /** Once this returns, the job's last load is published or held, or never will be. */
  public void abortLoad(JobState state) {
    JobCheckpoint checkpoint = state.checkpoint();
    if (checkpoint != null && checkpoint.getLoadId() != 0) {
      closeLoad(checkpoint.getLoadId());
    }
  }

  /** Returns the result of a job whose only commit has happened, or else aborts its load. */
  public Optional<JobResult> resolvePublication(JobState state) {
    if (!(state.checkpoint() instanceof JobCheckpoint.Publication checkpoint)
        || checkpoint.loadId() == 0) {
      return Optional.empty();
    }
    long position =
        checkpoint.keepsOutcome()
            ? readKeptOutcome(checkpoint.loadId())
            : findLoggedOutcome(checkpoint.loadId());
    if (position == LeaderMethods.LOAD_HELD) {
      return Optional.of(new JobResult(0, 0, checkpoint.statementCount(), 0, checkpoint.loadId()));
    }
    return position == 0
        ? Optional.empty()
        : Optional.of(
            new JobResult(
                state.request() instanceof JobRequest.RestoreGraphs request
                    ? request.backupNumber()
                    : 0,
                gateway.getTimelines().toTimestamp(position),
                checkpoint.statementCount(),
                0));
  }

  /** See {@link LeaderMethods#ABORT_LOAD}. */
  private long closeLoad(long loadId) {
    return Futures.await(
        gateway.getLeaderClient().call(LeaderMethods.ABORT_LOAD, loadId, AdminReads.READ_TIMEOUT));
  }

  /** Like {@link #findLoggedOutcome}, also after the log has released the load. */
  private long readKeptOutcome(long loadId) {
    JobTable table = new JobTable(gateway);
    long closedPosition = closeLoad(loadId);
    if (closedPosition == LeaderMethods.LOAD_HELD) {
      return closedPosition;
    }
    table.awaitPosition(closedPosition);
    long position =
        table.listJobs().stream()
            .filter(job -> job.loadId() == loadId)
            .findAny()
            .orElseThrow(() ->
                new StoreException(
                    StoreException.Code.TIMEOUT, "no job has the outcome of load " + loadId))
            .publicationPosition();
    if (position != 0) {
      Futures.await(gateway.getBulkCommits().awaitDurability(loadId, position));
    }
    return position;
  }

  /** Returns the position of the load's publication, or else aborts it and returns 0. */
  private long findLoggedOutcome(long loadId) {
    try {
      return Futures.await(
          gateway
              .getBulkCommits()
              .resumeLoad(loadId)
              .abortLoad(
                  new StoreException(StoreException.Code.CANCELLED, "its attempt has ended")));
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.CANCELLED) {
        throw failure;
      }
      return 0;
    }
  }
}
