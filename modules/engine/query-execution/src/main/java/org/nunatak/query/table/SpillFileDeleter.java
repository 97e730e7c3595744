package org.nunatak.query.table;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.ThreadPools;

/**
 * Deletes spill files on its own thread. Unmapping a file waits in native code until each thread of
 * the JVM has run, and a virtual thread would keep its carrier meanwhile. Thread-safe. See
 * journal/fair-shares.md.
 */
final class SpillFileDeleter {
  /** The JVM unmaps one file at a time in any case. */
  static final SpillFileDeleter INSTANCE =
      new SpillFileDeleter(
          ThreadPools.createElasticPool(
              1,
              Duration.ofMinutes(1),
              ThreadClass.BACKGROUND.createDaemonFactory("spill-deletion-")));

  /** A queued file holds its disk space and a memory mapping. */
  static final int MAX_QUEUED_FILE_COUNT = 256;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Executor executor;
  private final AtomicInteger queuedFileCount = new AtomicInteger();

  SpillFileDeleter(Executor executor) {
    this.executor = executor;
  }

  /** Never blocks. */
  void deleteFile(SpillFile file) {
    queuedFileCount.incrementAndGet();
    executor.execute(() -> {
      queuedFileCount.decrementAndGet();
      file.deleteFile();
    });
  }

  /** Waits until a query may create another file. */
  void awaitCapacity(Deadline deadline) {
    while (queuedFileCount.get() >= MAX_QUEUED_FILE_COUNT) {
      deadline.checkActive();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
