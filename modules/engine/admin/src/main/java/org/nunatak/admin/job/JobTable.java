package org.nunatak.admin.job;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.StoreException;

/** Reads and changes the jobs in the cluster's metadata. Methods block and are thread-safe. */
record JobTable(Gateway gateway) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  /** Returns the jobs that this node has applied, oldest first. */
  List<ClusterJob> listJobs() {
    return gateway.getClusterState().getMetadata().jobs();
  }

  /**
   * Waits until this node has applied every acknowledged change, or fails with {@code UNAVAILABLE}.
   */
  void catchUp() {
    try {
      awaitPosition(
          Futures.await(gateway.requestTimestamp(gateway.getSnapshotTicket(), CATCH_UP_TIMEOUT)));
    } catch (StoreException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "this node does not know the current state of the jobs: " + failure.getMessage());
    }
  }

  /** Waits until this node has applied {@code position}, or fails with {@code TIMEOUT}. */
  void awaitPosition(long position) {
    var _ =
        waitFor(
            () -> Optional.of(gateway.getAppliedPosition()).filter(applied -> applied >= position),
            CATCH_UP_TIMEOUT,
            "it has not applied position " + position);
  }

  @Nullable ClusterJob findJob(long jobId) {
    return gateway.getClusterState().getMetadata().findJob(jobId);
  }

  /**
   * Stores the job with this node as its owner. Fails with {@code CONFLICT} unless {@code version}
   * is the next one.
   */
  ClusterJob putJob(long jobId, long version, long heldPosition, JobState state) {
    ClusterJob job =
        new ClusterJob(
            jobId,
            version,
            gateway.getNodeId(),
            state.status() == JobState.Status.RUNNING ? heldPosition : ClusterJob.NO_HOLD,
            JobState.CODEC.encode(state),
            state.checkpoint() instanceof JobCheckpoint.Publication publication
                    && publication.keepsOutcome()
                ? publication.loadId()
                : 0,
            0);
    Futures.await(gateway.getLeaderClient().submitChange(LeaderMethods.PUT_JOB, job, TIMEOUT));
    return job;
  }

  void removeJob(long jobId) {
    Futures.await(gateway.getLeaderClient().submitChange(LeaderMethods.REMOVE_JOB, jobId, TIMEOUT));
  }

  /**
   * Waits until this node has applied {@code version} of the job, and returns that or a later one.
   */
  ClusterJob awaitVersion(long jobId, long version) {
    return waitFor(
        () -> Optional.ofNullable(findJob(jobId)).filter(job -> job.version() >= version),
        TIMEOUT,
        "this node has not applied the last change of job " + jobId);
  }

  /** Polls until {@code poll} has a value, or fails with {@code TIMEOUT} and {@code message}. */
  private <T> T waitFor(Supplier<Optional<T>> poll, Duration timeout, String message) {
    return Futures.await(
        gateway
            .getRetrier()
            .retryAsync(
                RetryPolicy.INTERACTIVE.withOutageTimeout(timeout),
                () ->
                    poll.get()
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() ->
                            CompletableFuture.failedFuture(
                                new StoreException(StoreException.Code.TIMEOUT, message)))));
  }
}
