package org.nunatak.admin.job;

import java.util.Optional;
import org.nunatak.admin.AdminReads;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.StoreException;

/** Ends the load that a restore's checkpoint names, whichever node drives it. Methods block. */
public record JobLoads(Gateway gateway) {
  /** Once this returns, the job's last load is either published or never will be. */
  public void abortLoad(JobState state) {
    JobCheckpoint checkpoint = state.checkpoint();
    if (checkpoint != null && checkpoint.getLoadId() != 0) {
      Futures.await(
          gateway
              .getLeaderClient()
              .call(LeaderMethods.ABORT_LOAD, checkpoint.getLoadId(), AdminReads.READ_TIMEOUT));
    }
  }

  /** Returns the result of a restore of graphs that has committed, or else aborts its load. */
  public Optional<JobResult> resolveGraphRestore(JobState state) {
    if (!(state.request() instanceof JobRequest.RestoreGraphs request)
        || !(state.checkpoint() instanceof JobCheckpoint.RestoreGraphs checkpoint)
        || checkpoint.loadId() == 0) {
      return Optional.empty();
    }
    try {
      long position =
          Futures.await(
              gateway
                  .getBulkCommits()
                  .resumeLoad(checkpoint.loadId())
                  .abortLoad(
                      new StoreException(StoreException.Code.CANCELLED, "its attempt has ended")));
      return Optional.of(
          new JobResult(
              request.backupNumber(),
              gateway.getTimelines().toTimestamp(position),
              checkpoint.statementCount(),
              0));
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.CANCELLED) {
        throw failure;
      }
      return Optional.empty();
    }
  }
}
