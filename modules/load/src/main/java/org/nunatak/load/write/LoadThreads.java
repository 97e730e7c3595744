package org.nunatak.load.write;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.nunatak.runtime.ThreadClass;

/** Creates the thread pools of loads, which on Linux yield the CPU to queries and commits. */
public final class LoadThreads {

  private static final long IDLE_TIMEOUT_SECONDS = 10;

  private LoadThreads() {}

  /** Returns a pool whose threads end when idle, which frees their thread-local buffers. */
  public static ExecutorService createPool(String namePrefix, int threadCount) {

    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            ThreadClass.BACKGROUND.createFactory(Thread.ofPlatform().name(namePrefix, 0).daemon()));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
