package org.nunatak.admin.backup;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.ThreadClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the {@link HistoryIndex} on a thread of its own, so that a merge delays no round of the
 * archive.
 */
final class HistoryIndexer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryIndexer.class);

  private final long jobId;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          ThreadClass.BACKGROUND.createDaemonFactory("admin-history-"));
  private final Deadline deadline = Deadline.createUnlimited();
  private Future<?> update = CompletableFuture.completedFuture(null);
  private long requestedBlockCount;

  HistoryIndexer(long jobId) {
    this.jobId = jobId;
  }

  /**
   * Starts an update if {@code recordCount} completes a block. After a failure, the next block
   * repeats it.
   */
  void requestUpdate(long recordCount, Function<Deadline, HistoryIndex> indexFactory) {
    if (recordCount / HistoryIndex.FAN_OUT > requestedBlockCount && update.isDone()) {
      requestedBlockCount = recordCount / HistoryIndex.FAN_OUT;
      update = executor.submit(() -> updateIndex(indexFactory));
    }
  }

  private void updateIndex(Function<Deadline, HistoryIndex> indexFactory) {
    try {
      indexFactory.apply(deadline).writeRuns();
    } catch (RuntimeException failure) {
      if (!deadline.isCancelled()) {
        LOGGER.warn("archive job {} could not extend the index of its history", jobId, failure);
      }
    }
  }

  @Override
  public void close() {
    deadline.cancel();
    executor.shutdownNow();
  }
}
