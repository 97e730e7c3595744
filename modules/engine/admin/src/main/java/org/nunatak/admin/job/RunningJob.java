package org.nunatak.admin.job;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.runtime.StoreException;

/**
 * A job while this node owns it. Once it is cancelled or another node has taken it over, each
 * method that changes it fails. Thread-safe.
 */
public final class RunningJob {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final JobTable table;
  private volatile ClusterJob stored;
  private volatile JobState state;
  private volatile boolean isLost;
  private final ProgressTracker progress = new ProgressTracker(System::nanoTime);

  /** The work of the current attempt that no task reports; see {@link #watchWork}. */
  private volatile LongSupplier workCounter = () -> 0;

  private final AtomicLong sampledWorkCount = new AtomicLong();
  private volatile boolean isPublishing;
  private volatile boolean hasUnsavedProgress;

  /** What the attempts since the last checkpoint have computed. */
  private final Map<Object, Object> retainedValues = new ConcurrentHashMap<>();

  private long lastSaveNanos = System.nanoTime();
  private long completedTaskCount;
  private long plannedTaskCount;

  RunningJob(JobTable table, ClusterJob stored) {
    this.table = table;
    this.stored = stored;
    state = JobState.decodeState(stored);
  }

  public long getId() {
    return stored.id();
  }

  /** Returns a number that is higher under each later owner. */
  public long getVersion() {
    return stored.version();
  }

  /** Returns the condition of a change that must not follow the loss of this job. */
  public ClusterJob.Fence getFence() {
    ClusterJob job = stored;
    return new ClusterJob.Fence(job.id(), job.version());
  }

  public long getHeldPosition() {
    return stored.heldPosition();
  }

  public JobState getState() {
    return state;
  }

  /** Returns once the checkpoint is committed, which proves that the job was still this node's. */
  public synchronized void saveCheckpoint(JobCheckpoint checkpoint, long heldPosition) {
    boolean isProgress = checkpoint.isAfter(state.checkpoint());
    saveState(
        state
            .withProgress(getTaskCounts(), checkpoint)
            .withStatus(JobState.Status.RUNNING, isProgress ? "" : state.problem(), null),
        heldPosition);
    isPublishing = checkpoint.getLoadId() != 0;
    if (isProgress) {
      progress.recordCheckpoint();
      retainedValues.clear();
    }
  }

  /** Moves an archive without a backup of its own to the open snapshot of {@code request}. */
  public synchronized void replaceRequest(JobRequest.Archive request) {
    saveState(state.withRequest(request), request.position());
  }

  /**
   * Precedes the object that completes a backup or an export, and the roles of a restore. Either
   * this call or a cancellation fails.
   */
  public synchronized void beginCompletion(JobResult result) {
    if (state.result() == null) {
      saveStatus(JobState.Status.RUNNING, "", result);
    }
  }

  /** Permits a cancellation again, once another job has stored manifest {@code backupNumber}. */
  public synchronized void abandonCompletion(int backupNumber) {
    JobResult result = state.result();
    if (result != null && result.backupNumber() == backupNumber) {
      saveStatus(JobState.Status.RUNNING, "", null);
    }
  }

  /** Counts each increase of {@code counter}, which starts at 0, as work of the current attempt. */
  public void watchWork(LongSupplier counter) {
    workCounter = counter;
  }

  /**
   * Returns the value that an attempt of this owner has computed for {@code key} since the last
   * checkpoint, or else that of {@code supplier}.
   */
  public <T> T retainValue(Object key, Class<T> type, Supplier<T> supplier) {
    Object value = retainedValues.get(key);
    if (value == null) {
      value = supplier.get();
      retainedValues.put(key, value);
    }
    return type.cast(value);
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

  /** Waits until job {@code jobId} has ended, and fails like {@link #checkOwned}. */
  public void awaitOtherJob(long jobId) {
    while (true) {
      sleepFor(POLL_INTERVAL);
      ClusterJob other = table.findJob(jobId);
      JobState otherState = other == null ? null : JobState.decodeState(other);
      if (otherState == null || otherState.status() != JobState.Status.RUNNING) {
        return;
      }
      // The outage timeout of the other job ends it if it stalls without a problem.
      if (otherState.problem().isEmpty()) {
        recordWork(1);
      }
    }
  }

  boolean isLost() {
    return isLost;
  }

  /** Samples the work that the attempt does not report itself. Does not block. */
  Duration measureOutage() {
    long count = workCounter.getAsLong();
    // A publication has its own timeout, does not use the storage, and may validate for long.
    recordWork(Math.max(0, count - sampledWorkCount.getAndSet(count)) + (isPublishing ? 1 : 0));
    return progress.getOutage();
  }

  synchronized void beginAttempt() {
    completedTaskCount = 0;
    plannedTaskCount = 0;
    progress.beginAttempt();
  }

  void endAttempt() {
    isPublishing = false;
    workCounter = () -> 0;
  }

  synchronized void addPlannedTasks(int count) {
    plannedTaskCount += count;
  }

  /** Counts units of work of the current attempt, such as rows. Does not block. */
  public void recordWork(long count) {
    if (progress.recordWork(count)) {
      hasUnsavedProgress = true;
    }
  }

  synchronized void recordReusedTask() {
    completedTaskCount++;
    progress.recordReusedTask();
  }

  synchronized void recordCompletedTask() {
    completedTaskCount++;
    recordWork(1);
  }

  /** Like {@link #checkOwned}, and shows recent progress to clients, which ends the problem. */
  public synchronized void saveProgress() {
    checkOwned();
    // An archive saves a checkpoint after each round anyway.
    if (hasUnsavedProgress
        && System.nanoTime() - lastSaveNanos > PROGRESS_INTERVAL.toNanos()
        && !(state.checkpoint() instanceof JobCheckpoint.Archive)) {
      saveStatus(JobState.Status.RUNNING, "", state.result());
    }
  }

  /** Returns whether {@code problem} differs from the one that the job shows. */
  synchronized boolean saveProblem(String problem) {
    boolean isNew = !state.withStatus(state.status(), problem, state.result()).equals(state);
    if (isNew) {
      saveStatus(JobState.Status.RUNNING, problem, state.result());
    }
    hasUnsavedProgress = false;
    return isNew;
  }

  synchronized void saveStatus(JobState.Status status, String problem, @Nullable JobResult result) {
    saveState(
        state.withProgress(getTaskCounts(), state.checkpoint()).withStatus(status, problem, result),
        getHeldPosition());
  }

  /** Keeps the counts of the last attempt until this one has planned tasks. */
  private JobState.TaskCounts getTaskCounts() {
    return plannedTaskCount == 0
        ? state.tasks()
        : new JobState.TaskCounts(completedTaskCount, plannedTaskCount);
  }

  private void saveState(JobState newState, long heldPosition) {
    checkOwned();
    // After a failure the stored version is unknown, so the job must be claimed again.
    isLost = true;
    stored = table.putJob(getId(), stored.version() + 1, heldPosition, newState);
    isLost = newState.status() != JobState.Status.RUNNING;
    state = newState;
    hasUnsavedProgress = false;
    lastSaveNanos = System.nanoTime();
  }
}
