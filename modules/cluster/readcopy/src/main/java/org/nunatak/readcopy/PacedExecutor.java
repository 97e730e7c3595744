package org.nunatak.readcopy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.WorkAccount;

/** Runs one task at a time, at the rate that a {@link WorkAccount} grants. Thread-safe. */
final class PacedExecutor implements Executor {
  /** A longer task has mostly waited, for a core or through a pause of the process. */
  private static final Duration MAX_CHARGE = Duration.ofMillis(500);

  private final EventLoop loop;
  private final Executor executor;
  private final WorkAccount account;

  /** Confined to {@code loop}. The first task is running or waiting for {@code account}. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  PacedExecutor(EventLoop loop, Executor executor, WorkAccount account) {
    this.loop = loop;
    this.executor = executor;
    this.account = account;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> {
      tasks.add(task);
      if (tasks.size() == 1) {
        scheduleFirstTask();
      }
    });
  }

  private void scheduleFirstTask() {
    Runnable task = tasks.peek();
    if (task != null) {
      loop.schedule(
          Duration.ofNanos(account.getDelayNanos()), () -> executor.execute(() -> runTask(task)));
    }
  }

  private void runTask(Runnable task) {
    long startNanos = loop.getNanoTime();
    try {
      task.run();
    } finally {
      account.chargeNanos(Math.min(loop.getNanoTime() - startNanos, MAX_CHARGE.toNanos()));
      loop.execute(() -> {
        tasks.remove();
        scheduleFirstTask();
      });
    }
  }
}
