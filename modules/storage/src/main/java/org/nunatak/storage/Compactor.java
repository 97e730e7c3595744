package org.nunatak.storage;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.runtime.EventLoop;

/** Runs the compactions of a store, one at a time. Thread-safe. */
final class Compactor {
  /** After an optional job, no other optional job starts for this multiple of its duration. */
  private static final int OPTIONAL_PAUSE_FACTOR = 4;

  private final StateManager states;
  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final int segmentRowCount;

  private boolean isRunning;
  private boolean isRequested;
  private boolean isTimerSet;
  private long optionalStartNanos;

  Compactor(
      StateManager states, SegmentDirectory directory, EventLoop eventLoop, int segmentRowCount) {
    this.states = states;
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.segmentRowCount = segmentRowCount;
    optionalStartNanos = eventLoop.getNanoTime();
  }

  /** Looks for work now, or after the running job. */
  synchronized void requestCompaction() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      isRequested = false;
      directory.runTask(this::runNextJob).thenRun(this::finishJob);
    }
  }

  /** Looks for work after {@code delay}, unless an earlier call's delay has yet to pass. */
  synchronized void requestCompactionAfter(Duration delay) {
    if (!isTimerSet) {
      isTimerSet = true;
      eventLoop.schedule(delay, this::handleTimer);
    }
  }

  private synchronized void handleTimer() {
    isTimerSet = false;
    requestCompaction();
  }

  private synchronized void finishJob() {
    isRunning = false;
    if (isRequested) {
      requestCompaction();
    }
  }

  private void runNextJob() {
    states.removeExpiredHistory();
    List<StateManager.Task> tasks = Stream.of(IndexOrder.values()).map(states::beginTask).toList();
    try {
      StateManager.Task bestTask = null;
      CompactionJob bestJob = null;
      for (StateManager.Task task : tasks) {
        CompactionJob job =
            new CompactionPlanner(
                    task.getIndex(), segmentRowCount, task.watermark, task.flushedTimestamp)
                .planJob();
        if (job != null && (bestJob == null || job.priority() > bestJob.priority())) {
          bestTask = task;
          bestJob = job;
        }
      }
      if (bestTask != null && bestJob != null) {
        runJob(bestTask, bestJob);
      }
    } finally {
      tasks.forEach(states::endTask);
    }
  }

  private void runJob(StateManager.Task task, CompactionJob job) {
    long startNanos = eventLoop.getNanoTime();
    if (!job.isRequired() && startNanos - optionalStartNanos < 0) {
      requestCompactionAfter(Duration.ofNanos(optionalStartNanos - startNanos));
      return;
    }
    Rewrite rewrite =
        new VersionRewriter(directory, segmentRowCount, task.watermark, task.flushedTimestamp)
            .compactSlices(job, task.getIndex());
    try {
      states.installCompaction(task, rewrite);
    } finally {
      rewrite.releaseFiles();
    }
    long endNanos = eventLoop.getNanoTime();
    optionalStartNanos = endNanos + OPTIONAL_PAUSE_FACTOR * (endNanos - startNanos);
    requestCompaction();
  }
}
