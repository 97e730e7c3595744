package org.nunatak.runtime;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs short reads of mapped files on the calling network thread, because a hand-off costs more
 * than a cached read. While the process reads pages from the disk, a page fault there would delay
 * the messages of all other requests, so the reads run on {@code pool}. See journal/page-cache.md.
 */
record ShortReadExecutor(BooleanSupplier isPageCacheCold, Executor pool) implements Executor {
  /** An SSD serves about this many random reads at once. */
  static final int THREAD_COUNT = 32;

  @Override
  public void execute(Runnable read) {
    if (isPageCacheCold.getAsBoolean()) {
      pool.execute(read);
    } else {
      read.run();
    }
  }
}
