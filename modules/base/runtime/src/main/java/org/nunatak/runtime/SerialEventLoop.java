package org.nunatak.runtime;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The task and timer queues of an event loop, for a subclass that supplies the thread. Submitting a
 * task is lock-free and requests a wakeup only if the loop is idle.
 */
public abstract class SerialEventLoop implements EventLoop {
  private static final int TASKS_PER_TURN = 64;

  /** Keeps a sequence of long tasks from delaying timers, and with them the leader's heartbeats. */
  private static final long MAX_TURN_NANOS = Duration.ofMillis(3).toNanos();

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final TimerQueue timers = new TimerQueue(this::requestTurnIfIdle);
  private final AtomicBoolean isIdle = new AtomicBoolean(true);
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isStopped;

  /** The first exception that escapes a task stops the loop and goes to {@code failureHandler}. */
  protected SerialEventLoop(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Makes the loop's thread call {@link #runTurn} soon. */
  protected abstract void requestTurn();

  @Override
  public final void execute(Runnable task) {
    if (!isStopped) {
      tasks.add(task);
      requestTurnIfIdle();
    }
  }

  @Override
  public final Cancellable schedule(Duration delay, Runnable task) {
    return timers.addTimer(delay, task);
  }

  @Override
  public final long getNanoTime() {
    return System.nanoTime();
  }

  /** Discards all tasks that have not started. */
  public final void stop() {
    isStopped = true;
    tasks.clear();
    requestTurn();
  }

  protected final boolean isStopped() {
    return isStopped;
  }

  /**
   * Runs a bounded number of tasks and the due timers. Returns the nanoseconds after which the next
   * turn must start even without a request, or {@code Long.MAX_VALUE}.
   */
  protected final long runTurn() {
    isIdle.set(false);
    long startNanos = System.nanoTime();
    for (int count = 0; count < TASKS_PER_TURN; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        break;
      }
      runTask(task);
      if (System.nanoTime() - startNanos > MAX_TURN_NANOS) {
        break;
      }
    }
    timers.runDueTimers(this::runTask);
    if (tasks.isEmpty()) {
      isIdle.set(true);
    }
    if (isStopped) {
      return TimerQueue.NEVER;
    }
    return tasks.isEmpty() ? Math.max(0, timers.getDelayNanos()) : 0;
  }

  private void runTask(Runnable task) {
    try {
      if (!isStopped) {
        task.run();
      }
    } catch (Throwable failure) {
      stop();
      failureHandler.accept(failure);
    }
  }

  private void requestTurnIfIdle() {
    if (isIdle.get() && isIdle.compareAndSet(true, false)) {
      requestTurn();
    }
  }
}
