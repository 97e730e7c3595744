package org.nunatak.server;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.nunatak.runtime.ThreadClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares and watches the threads of a process that runs one node. */
public final class ProcessThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessThreads.class);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int ADDED_CARRIER_LIMIT = 128;

  /** The whole node waits for these threads during a collection. */
  private static final Pattern PAUSE_THREAD_NAMES =
      Pattern.compile("VM Thread|GC Thread#.*|RuntimeWorker#.*");

  private static final Pattern HELPER_THREAD_NAMES =
      Pattern.compile("C[12] Compiler.*|G1 .*|Z(Driver|Worker).*");

  private ProcessThreads() {}

  /** Must be called before the node starts, whose threads then inherit the protocol class. */
  public static void configureThreads() throws InterruptedException {
    ThreadClass.PROTOCOL.applyToCurrentThread();
    // The JVM starts further threads of both kinds from these, so they inherit the class.
    ThreadClass.PROTOCOL.applyToNativeThreads(PAUSE_THREAD_NAMES);
    ThreadClass.JVM_HELPER.applyToNativeThreads(HELPER_THREAD_NAMES);
    startCarriers();
    Thread.ofPlatform().name("carrier-watchdog").daemon().start(ProcessThreads::watchCarriers);
  }

  /** A carrier that a background thread started on demand would keep that thread's priority. */
  private static void startCarriers() throws InterruptedException {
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
  }

  /**
   * Adds carriers while no virtual thread gets to run. A virtual thread keeps its carrier while it
   * initializes a class or waits for one, so all carriers can wait for a lock whose next owner has
   * none. The probes also keep the JDK from ending idle carriers.
   */
  static void watchCarriers() {
    try {
      while (true) {
        Thread probe = startProbe();
        Thread.sleep(PROBE_INTERVAL);
        if (!probe.join(PROBE_INTERVAL)) {
          addCarriersUntilProgress(probe);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void addCarriersUntilProgress(Thread probe) throws InterruptedException {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    LOGGER.warn(
        "All {} carriers of virtual threads are busy or blocked; adding more for the moment",
        parallelism);
    int addedCount = 1;
    do {
      addedCount = Math.min(2 * addedCount, ADDED_CARRIER_LIMIT);
      scheduler.setParallelism(parallelism + addedCount);
      // The pool starts a carrier only when it receives a task.
      startProbe();
    } while (!probe.join(PROBE_INTERVAL.dividedBy(4)));
    Thread.sleep(PROBE_INTERVAL);
    scheduler.setParallelism(parallelism);
  }

  /** The timed wait starts the pool's timer thread here rather than on a background thread. */
  private static Thread startProbe() {
    return Thread.startVirtualThread(() -> LockSupport.parkNanos(1_000_000));
  }
}
