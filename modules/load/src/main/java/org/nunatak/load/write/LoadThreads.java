package org.nunatak.load.write;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the thread pools of loads, which on Linux yield the CPU to queries and commits. */
public final class LoadThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadThreads.class);
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /** Such a thread gets about a tenth of a core that it shares with a normal one. */
  private static final int NICE_VALUE = 10;

  private LoadThreads() {}

  /** Returns a pool whose threads end when idle, which frees their thread-local buffers. */
  public static ExecutorService createPool(String namePrefix, int threadCount) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task ->
                factory.newThread(() -> {
                  lowerPriority();
                  task.run();
                }));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * The JVM ignores thread priorities on Linux, where setpriority applies to the calling thread.
   */
  private static void lowerPriority() {
    if (System.getProperty("os.name").equals("Linux")) {
      try {
        int status =
            (int)
                NativeFunctions.SET_PRIORITY.invokeExact(
                    /* which= PRIO_PROCESS */ 0, /* who= caller */ 0, NICE_VALUE);
        LOGGER.trace("setpriority returned {}", status);
      } catch (Throwable failure) {
        LOGGER.debug("cannot lower the priority of a load thread", failure);
      }
    }
  }

  private static final class NativeFunctions {
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT));
  }
}
