package org.nunatak.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An event loop on its own thread. Submitting is lock-free and wakes the thread only if idle. */
final class ThreadEventLoop implements EventLoop {
  private static final int TASKS_PER_TIMER_CHECK = 64;
  private static final int MIN_PURGE_SIZE = 1024;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isParked = new AtomicBoolean();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong((Timer timer) -> timer.deadlineNanos)
              .thenComparingLong(timer -> timer.sequence));
  private final long originNanos = System.nanoTime();
  private final Consumer<Throwable> failureHandler;
  private final Thread thread;
  private long timerCount;
  private int purgeSize = MIN_PURGE_SIZE;
  private volatile boolean isStopped;

  ThreadEventLoop(String name, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    thread = Thread.ofPlatform().name(name).daemon().start(this::runLoop);
  }

  @Override
  public void execute(Runnable task) {
    if (!isStopped) {
      tasks.add(task);
      if (isParked.get() && isParked.compareAndSet(true, false)) {
        LockSupport.unpark(thread);
      }
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(System.nanoTime() - originNanos + delay.toNanos(), task);
    if (Thread.currentThread().equals(thread)) {
      addTimer(timer);
    } else {
      execute(() -> addTimer(timer));
    }
    return timer;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  /** Discards all tasks that have not started. */
  void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  void awaitTermination(Duration timeout) {
    if (!Thread.currentThread().equals(thread)) {
      Uninterruptibles.joinUninterruptibly(thread, timeout);
    }
  }

  private void addTimer(Timer timer) {
    timer.sequence = timerCount++;
    timers.add(timer);
    if (timers.size() >= purgeSize) {
      timers.removeIf(candidate -> candidate.task == null);
      purgeSize = Math.max(MIN_PURGE_SIZE, timers.size() * 2);
    }
  }

  private void runLoop() {
    try {
      while (!isStopped) {
        runTasks();
        long idleNanos = runDueTimers();
        if (tasks.isEmpty()) {
          isParked.set(true);
          if (tasks.isEmpty() && !isStopped) {
            LockSupport.parkNanos(this, idleNanos);
          }
          isParked.set(false);
        }
      }
    } catch (Throwable failure) {
      isStopped = true;
      failureHandler.accept(failure);
    }
    tasks.clear();
    timers.clear();
  }

  private void runTasks() {
    for (int count = 0; count < TASKS_PER_TIMER_CHECK && !isStopped; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }

  /** Returns the nanoseconds until the next timer is due. */
  private long runDueTimers() {
    long nowNanos = System.nanoTime() - originNanos;
    for (Timer timer = timers.peek(); timer != null && !isStopped; timer = timers.peek()) {
      Runnable task = timer.task;
      if (task != null && timer.deadlineNanos > nowNanos) {
        return timer.deadlineNanos - (System.nanoTime() - originNanos);
      }
      timers.remove();
      if (task != null) {
        task.run();
      }
    }
    return Long.MAX_VALUE;
  }

  private static final class Timer implements Cancellable {
    final long deadlineNanos;
    long sequence;
    volatile @Nullable Runnable task;

    Timer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
