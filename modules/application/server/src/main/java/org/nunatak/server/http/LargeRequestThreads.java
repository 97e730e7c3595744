package org.nunatak.server.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.nunatak.runtime.ThreadClass;

/**
 * The platform threads that parse large bodies. One per core has the priority of a request. More
 * would outweigh the carriers of all small requests, so the others run in the background.
 * Thread-safe.
 */
final class LargeRequestThreads {
  private static final int BACKGROUND_THREAD_LIMIT = 64;

  private final List<Executor> pools;

  LargeRequestThreads(int coreCount) {
    pools =
        List.of(
            createPool(coreCount, ThreadClass.REQUEST),
            createPool(BACKGROUND_THREAD_LIMIT, ThreadClass.BACKGROUND));
  }

  private static Executor createPool(int threadLimit, ThreadClass threadClass) {
    return new ThreadPoolExecutor(
        0,
        threadLimit,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        threadClass.createDaemonFactory("large-request-"));
  }

  /** Runs {@code work} on a platform thread and waits for it, or else on the calling thread. */
  void runPreemptibly(Runnable work) {
    for (Executor pool : pools) {
      try {
        CompletableFuture.runAsync(work, pool).join();
        return;
      } catch (RejectedExecutionException _) {
        // All threads of this pool are busy.
      }
    }
    work.run();
  }
}
