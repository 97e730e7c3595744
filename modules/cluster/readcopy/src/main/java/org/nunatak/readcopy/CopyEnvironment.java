package org.nunatak.readcopy;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * The environment of one {@link CopySession}. Where the node's own would halt, it ends only the
 * session, after which it discards all tasks of the session's loop.
 */
final class CopyEnvironment implements Environment, EventLoop {
  private final Environment node;
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private volatile boolean isStopped;

  /** {@code failureHandler} runs on {@code loop}, at most once. */
  CopyEnvironment(Environment node, EventLoop loop, Consumer<Throwable> failureHandler) {
    this.node = node;
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  void stopTasks() {
    isStopped = true;
  }

  @Override
  public void halt(Throwable cause) {
    execute(() -> handleFailure(cause));
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> runTask(task));
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return this;
  }

  @Override
  public Executor createSyncExecutor(String name) {
    return getBackgroundExecutor();
  }

  @Override
  public Executor getIoExecutor() {
    return getBackgroundExecutor();
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task ->
        node.getCopyExecutor()
            .execute(() -> {
              try {
                task.run();
              } catch (RuntimeException | InternalError failure) {
                halt(failure);
              }
            });
  }

  @Override
  public NodeMemory getMemory() {
    return node.getMemory();
  }

  @Override
  public BackgroundScheduler getBackgroundScheduler() {
    return node.getBackgroundScheduler();
  }

  @Override
  public OverloadController getOverloadController() {
    return node.getOverloadController();
  }

  @Override
  public NodeLifecycle getLifecycle() {
    return node.getLifecycle();
  }

  @Override
  public DiskSpaceMonitor getDiskSpaceMonitor() {
    return node.getDiskSpaceMonitor();
  }

  @Override
  public Disk getDisk() {
    return node.getDisk();
  }

  @Override
  public long getEpochMillis() {
    return node.getEpochMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return node.getRandom();
  }

  private void runTask(Runnable task) {
    try {
      if (!isStopped) {
        task.run();
      }
    } catch (RuntimeException | InternalError failure) {
      handleFailure(failure);
    }
  }

  private void handleFailure(Throwable failure) {
    isStopped = true;
    failureHandler.accept(failure);
  }
}
