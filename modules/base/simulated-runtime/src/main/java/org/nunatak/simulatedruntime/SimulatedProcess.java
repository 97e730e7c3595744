package org.nunatak.simulatedruntime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.runtime.DiskSpeed;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.OverloadController;
import org.nunatak.runtime.SyncMonitor;
import org.nunatak.runtime.WakeUpDelayMeter;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.memory.NodeMemory;

/** One run of a node's program. Its pending tasks vanish when it stops. */
final class SimulatedProcess implements Environment {
  private static final Latency EVENT_LOOP_LATENCY = Latency.ofMicros(1, 50);
  private static final Latency BACKGROUND_LATENCY = Latency.ofMicros(200, 20_000);
  private static final Duration WAKE_UP_SAMPLE_INTERVAL = Duration.ofMillis(100);

  private final Simulation simulation;
  private final SimulatedNode node;
  private final NodeLifecycle lifecycle;
  private final SplittableRandom random;
  private final SyncMonitor syncMonitor;
  private final DiskSpaceMonitor diskSpaceMonitor = new DiskSpaceMonitor();
  private final OverloadController overloadController;
  private final BackgroundScheduler backgroundScheduler;
  private final NodeMemory memory = new NodeMemory(/* heapBytes= */ 1L << 30);
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private @Nullable WakeUpDelayMeter wakeUpDelayMeter;
  private long monotonicClockId;
  private long clockOffsetNanos;
  private long wallClockShiftMillis;
  private long resumeTimeNanos;
  private boolean isRunning = true;

  SimulatedProcess(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    lifecycle = new NodeLifecycle(node.getDisk());
    syncMonitor = new SyncMonitor(simulation::getNanoTime);
    random = new SplittableRandom(simulation.getRandom().nextLong());
    // As with System.nanoTime, the origin is arbitrary and differs between processes.
    clockOffsetNanos = random.nextLong(1L << 40, 1L << 50);
    monotonicClockId = clockOffsetNanos;
    overloadController = new OverloadController(simulation::getNanoTime, /* coreCount= */ 1);
    backgroundScheduler =
        new BackgroundScheduler(simulation::getNanoTime, /* coreCount= */ 4, overloadController);
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new SimulatedEventLoop(() -> EVENT_LOOP_LATENCY);
  }

  @Override
  public Executor createSyncExecutor(String name) {
    Executor loop = new SimulatedEventLoop(node::getIoLatency);
    // A simulated fsync takes its time before it runs.
    return task -> {
      long syncNumber = syncMonitor.beginSync();
      loop.execute(() -> {
        syncMonitor.endSync(syncNumber);
        task.run();
      });
    };
  }

  @Override
  public boolean isDiskStalled() {
    return syncMonitor.isStalled() || diskSpaceMonitor.isFull();
  }

  @Override
  public DiskSpeed getDiskSpeed() {
    return syncMonitor.getSpeed();
  }

  @Override
  public Executor getIoExecutor() {
    return task -> runAfter(drawDelayNanos(node.getIoLatency()), task);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> runAfter(drawDelayNanos(BACKGROUND_LATENCY), task);
  }

  @Override
  public CommitTimer getCommitTimer() {
    return simulation::recordCommitPhase;
  }

  @Override
  public NodeMemory getMemory() {
    return memory;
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
  public NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  @Override
  public DiskSpaceMonitor getDiskSpaceMonitor() {
    return diskSpaceMonitor;
  }

  @Override
  public Disk getDisk() {
    return node.getDisk();
  }

  @Override
  public long getEpochMillis() {
    // The clocks of two processes differ by up to 13 days.
    return (simulation.getNanoTime() + clockOffsetNanos) / 1_000_000 + wallClockShiftMillis;
  }

  @Override
  public long readMonotonicClockId() {
    return monotonicClockId;
  }

  void continueClocks(SimulatedProcess previous) {
    monotonicClockId = previous.monotonicClockId;
    clockOffsetNanos = previous.clockOffsetNanos;
    wallClockShiftMillis = previous.wallClockShiftMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void halt(Throwable cause) {
    if (isRunning) {
      node.handleHalt(cause);
    }
  }

  boolean isRunning() {
    return isRunning;
  }

  void stop() {
    isRunning = false;
    deferredTasks.clear();
  }

  /** The first call starts the meter, so that a process without a node schedules nothing. */
  @Override
  public Duration getWakeUpDelay() {
    if (wakeUpDelayMeter == null) {
      wakeUpDelayMeter =
          new WakeUpDelayMeter(createEventLoop("delay-meter"), WAKE_UP_SAMPLE_INTERVAL);
    }
    return wakeUpDelayMeter.getDelay();
  }

  void pause(Duration duration) {
    resumeTimeNanos = Math.max(resumeTimeNanos, simulation.getNanoTime() + duration.toNanos());
    simulation.scheduleAt(resumeTimeNanos, this::runDeferredTasks);
  }

  void advanceClock(Duration amount) {
    clockOffsetNanos += amount.toNanos();
  }

  void shiftWallClock(Duration amount) {
    wallClockShiftMillis += amount.toMillis();
  }

  Cancellable runAfter(long delayNanos, Runnable task) {
    CancellableTask cancellable = new CancellableTask(task);
    simulation.scheduleAt(simulation.getNanoTime() + delayNanos, () -> runTask(cancellable));
    return cancellable;
  }

  /** Runs {@code task} now, or after the earlier tasks once a pause has ended. */
  void runTask(Runnable task) {
    if (isRunning) {
      deferredTasks.add(task);
      runDeferredTasks();
    }
  }

  private long drawDelayNanos(Latency latency) {
    return latency.drawNanos(random) * node.getSlowdownFactor();
  }

  private void runDeferredTasks() {
    while (!deferredTasks.isEmpty() && simulation.getNanoTime() >= resumeTimeNanos) {
      try {
        deferredTasks.remove().run();
      } catch (RuntimeException | Error failure) {
        halt(failure);
      }
    }
  }

  private static final class CancellableTask implements Runnable, Cancellable {
    private @Nullable Runnable task;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private final class SimulatedEventLoop implements EventLoop {
    private final Supplier<Latency> latency;
    private long lastTaskTimeNanos;

    SimulatedEventLoop(Supplier<Latency> latency) {
      this.latency = latency;
    }

    @Override
    public void execute(Runnable task) {
      lastTaskTimeNanos =
          Math.max(lastTaskTimeNanos, simulation.getNanoTime() + drawDelayNanos(latency.get()));
      simulation.scheduleAt(lastTaskTimeNanos, () -> runTask(task));
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return runAfter(Math.max(1, delay.toNanos()), task);
    }

    @Override
    public long getNanoTime() {
      return simulation.getNanoTime() + clockOffsetNanos;
    }
  }
}
