package org.nunatak.admin.job;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.runtime.StoreException;

/**
 * A job while this node owns it. Once it is cancelled or another node has taken it over, each
 * method that changes it fails. Thread-safe.
 */
public final class RunningJob {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private final JobTable table;
  private volatile ClusterJob stored;
  private volatile JobState state;
  private volatile long lastProgressNanos;
  private volatile boolean isLost;
  private long lastSaveNanos = System.nanoTime();
  private long completedTaskCount;
  private long plannedTaskCount;

  /** Tasks that an attempt only repeats are no progress. */
  private long highestCompletedTaskCount;

  RunningJob(JobTable table, ClusterJob stored) {
    this.table = table;
    this.stored = stored;
    state = JobState.decodeState(stored);
    lastProgressNanos = System.nanoTime();
  }

  public long getId() {
    return stored.id();
  }

  /** Returns a number that is higher under each later owner. */
  public long getVersion() {
    return stored.version();
  }

  public long getHeldPosition() {
    return stored.heldPosition();
  }

  public JobState getState() {
    return state;
  }

  /** Returns once the checkpoint is committed, which proves that the job was still this node's. */
  public synchronized void saveCheckpoint(JobCheckpoint checkpoint, long heldPosition) {
    saveState(state.withProgress(getTaskCounts(), checkpoint), heldPosition);
    recordProgress();
  }

  /** Restarts the outage timeout. */
  public void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  /** Throws {@code CANCELLED} if this node knows that it has lost the job. */
  public synchronized void checkOwned() {
    ClusterJob applied = table.findJob(getId());
    if (isLost
        || Thread.currentThread().isInterrupted()
        || (applied != null && applied.version() > stored.version())) {
      isLost = true;
      throw new StoreException(
          StoreException.Code.CANCELLED, "this node no longer runs job " + getId());
    }
  }

  /** Sleeps, unless the node stops, and then calls {@link #checkOwned}. */
  public void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    checkOwned();
  }

  boolean isLost() {
    return isLost;
  }

  Duration getTimeWithoutProgress() {
    return Duration.ofNanos(System.nanoTime() - lastProgressNanos);
  }

  synchronized void beginAttempt() {
    completedTaskCount = 0;
    plannedTaskCount = 0;
  }

  synchronized void addPlannedTasks(int count) {
    plannedTaskCount += count;
  }

  synchronized void recordCompletedTask() {
    if (++completedTaskCount > highestCompletedTaskCount) {
      highestCompletedTaskCount = completedTaskCount;
      recordProgress();
      // An archive saves a checkpoint after each round anyway.
      if (System.nanoTime() - lastSaveNanos > PROGRESS_INTERVAL.toNanos()
          && !(state.checkpoint() instanceof JobCheckpoint.Archive)) {
        saveState(state.withProgress(getTaskCounts(), state.checkpoint()), getHeldPosition());
      }
    }
  }

  synchronized void saveStatus(JobState.Status status, String problem, @Nullable JobResult result) {
    saveState(
        state.withProgress(getTaskCounts(), state.checkpoint()).withStatus(status, problem, result),
        getHeldPosition());
  }

  private JobState.TaskCounts getTaskCounts() {
    return new JobState.TaskCounts(completedTaskCount, plannedTaskCount);
  }

  private void saveState(JobState newState, long heldPosition) {
    checkOwned();
    // After a failure the stored version is unknown, so the job must be claimed again.
    isLost = true;
    stored = table.putJob(getId(), stored.version() + 1, heldPosition, newState);
    isLost = newState.status() != JobState.Status.RUNNING;
    state = newState;
    lastSaveNanos = System.nanoTime();
  }
}
