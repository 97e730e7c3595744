package org.nunatak.runtime;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the thread pools of modules that may block. */
public final class ThreadPools {
  private ThreadPools() {}

  /** Returns a pool with an unbounded queue, whose threads end after {@code idleTimeout}. */
  public static ExecutorService createElasticPool(
      int threadLimit, Duration idleTimeout, ThreadFactory factory) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadLimit,
            threadLimit,
            idleTimeout.toNanos(),
            TimeUnit.NANOSECONDS,
            new LinkedBlockingQueue<>(),
            factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
