package org.nunatak.replica;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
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
 * Opens the files of a stopped node on the calling thread. Executors run their tasks at once and
 * event loops discard theirs, so equal files give equal results.
 */
final class OfflineEnvironment implements Environment {
  private static final long MEMORY_BYTES = 64 << 20;

  private final DiskSpaceMonitor diskSpaceMonitor = new DiskSpaceMonitor();
  private final Disk disk;
  private final NodeLifecycle lifecycle;
  private final OverloadController overloadController = new OverloadController(() -> 0, 1);
  private final BackgroundScheduler backgroundScheduler =
      new BackgroundScheduler(() -> 0, 1, overloadController);
  private final RandomGenerator random = new SplittableRandom(0);
  private @Nullable Throwable haltCause;

  OfflineEnvironment(Disk disk) {
    this.disk = disk;
    lifecycle = new NodeLifecycle(disk);
  }

  /** Opens the files on the disk. Fails on damage instead of starting a repair. */
  ReplicaStorage openStorage(long nodeId) {
    return ReplicaStorage.open(this, disk, nodeId, false, MEMORY_BYTES, MEMORY_BYTES);
  }

  /** Throws the failure, if any, of an operation that has run in this environment. */
  void checkSuccess(CompletableFuture<Void> operation) {
    Throwable failure = haltCause;
    if (failure == null && operation.isCompletedExceptionally()) {
      failure = operation.exceptionNow();
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
    operation.resultNow();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new InactiveLoop();
  }

  @Override
  public Executor getIoExecutor() {
    return Runnable::run;
  }

  @Override
  public Executor createSyncExecutor(String name) {
    return Runnable::run;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return Runnable::run;
  }

  @Override
  public NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  @Override
  public DiskSpaceMonitor getDiskSpaceMonitor() {
    return diskSpaceMonitor;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public NodeMemory getMemory() {
    return NodeMemory.getStandalone();
  }

  @Override
  public BackgroundScheduler getBackgroundScheduler() {
    return backgroundScheduler;
  }

  @Override
  public OverloadController getOverloadController() {
    return overloadController;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Override
  public void halt(Throwable cause) {
    if (haltCause == null) {
      haltCause = cause;
    }
  }

  private static final class InactiveLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {}

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return () -> {};
    }

    @Override
    public long getNanoTime() {
      return 0;
    }
  }
}
