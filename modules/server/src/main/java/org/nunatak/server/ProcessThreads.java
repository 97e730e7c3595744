package org.nunatak.server;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.nunatak.runtime.ThreadClass;

/** Puts the threads of a process that runs one node into their {@link ThreadClass}. */
public final class ProcessThreads {
  /** The JDK ends carriers after the whole pool has been idle for 30 seconds. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(10);

  private static final Duration START_TIMEOUT = Duration.ofSeconds(2);

  private ProcessThreads() {}

  /**
   * Must be called before the node starts, whose threads then inherit the protocol class. Starts
   * every carrier of virtual threads and keeps it alive, because one that a background thread
   * started on demand would serve requests at background priority.
   */
  public static void configureThreads() throws InterruptedException {
    ThreadClass.PROTOCOL.applyToCurrentThread();
    int carrierCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch started = new CountDownLatch(carrierCount);
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (int index = 0; index < carrierCount; index++) {
      Thread.startVirtualThread(() -> {
        ThreadClass.REQUEST.applyToCurrentThread();
        started.countDown();
        // Holding this carrier makes the pool start another.
        while (started.getCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
          Thread.onSpinWait();
        }
      });
    }
    started.await();
    ForkJoinPool.commonPool()
        .scheduleWithFixedDelay(
            () -> Thread.startVirtualThread(() -> LockSupport.parkNanos(1_000_000)),
            0,
            KEEP_ALIVE_INTERVAL.toSeconds(),
            TimeUnit.SECONDS);
  }
}
