package org.nunatak.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * Everything nondeterministic that a node uses apart from the network. Protocol and storage code
 * creates no thread and reads no clock of its own, so that it also runs in a simulation.
 */
public interface Environment {
  /** Creates an event loop. An exception that escapes one of its tasks halts the node. */
  EventLoop createEventLoop(String name);

  /**
   * Returns the executor for short blocking operations that a client waits for, such as an fsync.
   * It has the highest priority and one queue, so it is not for loads and long queries.
   */
  Executor getIoExecutor();

  /** Creates a serial executor with its own thread, for fsyncs that must queue behind nothing. */
  Executor createSyncExecutor(String name);

  /** Returns the bounded executor for long work such as flushes, compactions and copies. */
  Executor getBackgroundExecutor();

  /**
   * Returns the executor for steps of loads and long queries that take milliseconds and wait for no
   * other task. It gives way to requests.
   */
  default Executor getBulkReadExecutor() {
    return getIoExecutor();
  }

  /** Returns the executor for short reads of mapped files, which may use the calling thread. */
  default Executor getShortReadExecutor() {
    return Runnable::run;
  }

  /** Returns the executor for long work on read copies, which a stalled copy disk may block. */
  default Executor getCopyExecutor() {
    return getBackgroundExecutor();
  }

  /** Returns the data directory of this node. */
  Disk getDisk();

  /** Returns {@link #getDisk} for expendable files, whose writes do not wait for free space. */
  default Disk getExpendableDisk() {
    return getDisk();
  }

  DiskSpaceMonitor getDiskSpaceMonitor();

  /** Returns the directory for read copies, or null if they share {@link #getDisk}. */
  default @Nullable Disk getCopyDisk() {
    return null;
  }

  /** Returns the state of this run of the node, which {@link #halt} fences. */
  NodeLifecycle getLifecycle();

  /**
   * Returns whether the disk is full, or an fsync or a read does not return, in which case the node
   * counts as failed.
   */
  default boolean isDiskStalled() {
    return getDisk().isStalled() || getDiskSpaceMonitor().isFull();
  }

  default DiskSpeed getDiskSpeed() {
    return getDisk().getSpeed();
  }

  /** Returns a thread-safe source of randomness. */
  RandomGenerator getRandom();

  /** See {@link WakeUpDelayMeter#getDelay}. */
  default Duration getWakeUpDelay() {
    return Duration.ZERO;
  }

  /** Returns a value that falls from 1 to 0 while the code of this process is being compiled. */
  default double getRemainingWarmUp() {
    return 0;
  }

  OverloadController getOverloadController();

  BackgroundScheduler getBackgroundScheduler();

  NodeMemory getMemory();

  default CommitTimer getCommitTimer() {
    return CommitTimer.NONE;
  }

  /** Returns the wall-clock time, which may be wrong and may jump. It is only for reports. */
  long getEpochMillis();

  /**
   * Returns an ID for the origin of {@link EventLoop#getNanoTime}. Two processes of a node get the
   * same one only if the later continues the monotonic clock of the earlier.
   */
  default long readMonotonicClockId() {
    return getRandom().nextLong();
  }

  /** Stops the node at once, after a violated invariant or a disk failure. */
  void halt(Throwable cause);
}
