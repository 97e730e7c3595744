package org.nunatak.load.write;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;

/** Creates the thread pools of loads, which on Linux yield the CPU to queries and commits. */
public final class LoadThreads {

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private LoadThreads() {}

  /** Returns a pool whose threads end when idle, which frees their thread-local buffers. */
  public static ExecutorService createPool(String namePrefix, int threadCount) {

    return ThreadPools.createElasticPool(
        threadCount, IDLE_TIMEOUT, ThreadClass.BACKGROUND.createDaemonFactory(namePrefix));
  }
}
