package org.nunatak.runtime;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one event loop. Thread-safe. Adding a timer requires a wakeup of the loop only if
 * it is due before the wakeup that the loop has already planned.
 */
final class TimerQueue {
  /** The deadline of an empty queue. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int MIN_PURGE_SIZE = 1024;

  private static final class Timer implements Cancellable {
    final long deadlineNanos;
    final long sequence;
    volatile @Nullable Runnable task;

    Timer(long deadlineNanos, long sequence, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((left, right) ->
          left.deadlineNanos != right.deadlineNanos
              ? Long.compare(left.deadlineNanos, right.deadlineNanos)
              : Long.compare(left.sequence, right.sequence));
  private final long originNanos = System.nanoTime();
  private final Runnable earlierDeadlineListener;
  private volatile long wakeupNanos = NEVER;
  private long timerCount;
  private int purgeSize = MIN_PURGE_SIZE;

  /** {@code earlierDeadlineListener} runs when {@link #getDelayNanos} has decreased. */
  public TimerQueue(Runnable earlierDeadlineListener) {
    this.earlierDeadlineListener = earlierDeadlineListener;
  }

  public Cancellable addTimer(Duration delay, Runnable task) {
    long deadlineNanos =
        getElapsedNanos() + Math.min(TimeUnit.NANOSECONDS.convert(delay), NEVER / 2);
    Timer timer;
    synchronized (this) {
      timer = new Timer(deadlineNanos, timerCount++, task);
      timers.add(timer);
      if (timers.size() >= purgeSize) {
        timers.removeIf(candidate -> candidate.task == null);
        purgeSize = Math.max(MIN_PURGE_SIZE, timers.size() * 2);
      }
      if (deadlineNanos >= wakeupNanos) {
        return timer;
      }
      wakeupNanos = deadlineNanos;
    }
    earlierDeadlineListener.run();
    return timer;
  }

  /** Returns the time until the loop must call {@link #runDueTimers}, or {@link #NEVER}. */
  public long getDelayNanos() {
    long deadlineNanos = wakeupNanos;
    return deadlineNanos == NEVER ? NEVER : deadlineNanos - getElapsedNanos();
  }

  /** Passes the tasks that are due now to {@code runner}, in the order of their deadlines. */
  public void runDueTimers(Executor runner) {
    long nowNanos = getElapsedNanos();
    while (wakeupNanos <= nowNanos) {
      Runnable task = pollDueTask(nowNanos);
      if (task != null) {
        runner.execute(task);
      }
    }
  }

  private synchronized @Nullable Runnable pollDueTask(long nowNanos) {
    Timer first = timers.peek();
    while (first != null && first.task == null) {
      timers.remove();
      first = timers.peek();
    }
    if (first != null && first.deadlineNanos <= nowNanos) {
      return timers.remove().task;
    }
    wakeupNanos = first == null ? NEVER : first.deadlineNanos;
    return null;
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }
}
