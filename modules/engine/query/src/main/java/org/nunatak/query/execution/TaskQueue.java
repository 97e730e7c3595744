package org.nunatak.query.execution;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.schedule.RunningQuery;

/** The deferred work of one pipeline run, and the helper threads that take it. Thread-safe. */
final class TaskQueue {
  private final RunningQuery query;
  private final Supplier<Consumer<Predicate<PipelineDriver>>> runnerFactory;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition stateChanged = lock.newCondition();
  private final ArrayDeque<Predicate<PipelineDriver>> tasks = new ArrayDeque<>();
  private int helperCount;
  private boolean isFinished;

  /** The helpers that have been started and have not yet run. */
  private int startingCount;

  /** The tasks that are queued or running. */
  private final AtomicInteger pendingTaskCount = new AtomicInteger();

  /** {@code runnerFactory} is called by each helper; its runners do not throw. */
  TaskQueue(RunningQuery query, Supplier<Consumer<Predicate<PipelineDriver>>> runnerFactory) {
    this.query = query;
    this.runnerFactory = runnerFactory;
  }

  int getPendingTaskCount() {
    return pendingTaskCount.get();
  }

  void submitTask(Predicate<PipelineDriver> task) {
    lock.lock();
    try {
      tasks.add(task);
      pendingTaskCount.incrementAndGet();
      stateChanged.signal();
    } finally {
      lock.unlock();
    }
    startHelperIfNeeded();
  }

  /** Runs tasks on the calling thread of the run until no thread has any. */
  void drainTasks(Consumer<Predicate<PipelineDriver>> runner) {
    for (Predicate<PipelineDriver> task = takeTask(false); task != null; task = takeTask(false)) {
      runner.accept(task);
      finishTask();
    }
  }

  private void runHelper() {
    lock.lock();
    try {
      startingCount--;
    } finally {
      lock.unlock();
    }
    startHelperIfNeeded();
    startHelperIfNeeded();
    Consumer<Predicate<PipelineDriver>> runner = null;
    for (Predicate<PipelineDriver> task = takeTask(true); task != null; task = takeTask(true)) {
      try {
        runner = runner == null ? runnerFactory.get() : runner;
        runner.accept(task);
      } finally {
        finishTask();
      }
    }
  }

  /**
   * Waking a thread is slow, so it happens outside the lock, and new helpers wake the next ones.
   */
  private void startHelperIfNeeded() {
    int helperLimit = Math.min(query.getThreadShare() - 1, pendingTaskCount.get());
    lock.lock();
    try {
      if (helperCount >= helperLimit
          || tasks.size() <= startingCount
          || (startingCount > helperCount / 2)) {
        return;
      }
      helperCount++;
      startingCount++;
    } finally {
      lock.unlock();
    }
    if (!query.tryStartHelper(this::runHelper)) {
      lock.lock();
      try {
        helperCount--;
        startingCount--;
      } finally {
        lock.unlock();
      }
    }
  }

  /**
   * Waits for a task. Returns null if the run is over, or if a helper exceeds the query's share.
   */
  private @Nullable Predicate<PipelineDriver> takeTask(boolean isHelper) {
    int threadShare = query.getThreadShare();
    lock.lock();
    try {
      while (!isFinished) {
        if (isHelper && helperCount >= threadShare) {
          helperCount--;
          stateChanged.signalAll();
          return null;
        }
        if (!tasks.isEmpty()) {
          return tasks.removeFirst();
        }
        if (!isHelper && pendingTaskCount.get() == 0) {
          isFinished = true;
          stateChanged.signalAll();
        } else {
          stateChanged.awaitUninterruptibly();
        }
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  private void finishTask() {
    if (pendingTaskCount.decrementAndGet() > 0) {
      startHelperIfNeeded();
      return;
    }
    lock.lock();
    try {
      stateChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
