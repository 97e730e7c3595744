package org.nunatak.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ScrubbedFile;
import org.nunatak.storage.compaction.VersionRewriter;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.staging.LoadStager;
import org.nunatak.storage.state.IndexSet;
import org.nunatak.storage.state.OrderState;
import org.nunatak.storage.state.Rewrite;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.StateManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes memtables, writes the manifest, and keeps the files that the manifest names. */
final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);

  /** The least time between checkpoints that only release disk space. */
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  private final StateManager states;
  private final LoadStager loads;
  private final SegmentDirectory directory;
  private final ScrubbedFile manifestFile;
  private final EventLoop eventLoop;
  private final int segmentRowCount;

  private @Nullable IndexSet durableIndexes;
  private boolean isRunning;
  private long lastChangeCount;
  private long lastStartNanos;

  private volatile TermProvider termProvider = TermProvider.NONE;

  Checkpointer(
      StateManager states,
      LoadStager loads,
      SegmentDirectory directory,
      ScrubbedFile manifestFile,
      EventLoop eventLoop,
      int segmentRowCount) {
    this.states = states;
    this.loads = loads;
    this.directory = directory;
    this.manifestFile = manifestFile;
    this.eventLoop = eventLoop;
    this.segmentRowCount = segmentRowCount;
    durableIndexes = states.retainState().indexSet();
    lastStartNanos = eventLoop.getNanoTime();
  }

  void setTermProvider(TermProvider provider) {
    termProvider = provider;
  }

  /** Returns whether a checkpoint would delete files or let compaction collect memtable rows. */
  synchronized boolean isCleanupDue() {
    if (isRunning || eventLoop.getNanoTime() - lastStartNanos < CLEANUP_INTERVAL.toNanos()) {
      return false;
    }
    long watermark = states.getWatermark();
    for (OrderState order : states.peekState().orders()) {
      if (order.getFlushedTimestamp() < watermark) {
        return true;
      }
    }
    return states.getChangeCount() != lastChangeCount;
  }

  synchronized CompletableFuture<Void> writeCheckpoint(
      byte[] metadata, CompletableFuture<Void> prerequisite) {
    checkState(!isRunning, "a checkpoint is already running");
    isRunning = true;
    lastStartNanos = eventLoop.getNanoTime();
    lastChangeCount = states.getChangeCount();
    List<Long> loadIds = loads.getPublishedLoadIds();
    List<StateManager.Task> tasks = states.beginFlush();
    AtomicReference<IndexSet> flushedIndexes = new AtomicReference<>();
    return directory
        .runTask(() -> flushedIndexes.set(flushMemtables(tasks)))
        .thenCompose(_ -> prerequisite)
        .thenCompose(_ ->
            directory.runTask(() -> {
              Manifest.describeIndexes(requireNonNull(flushedIndexes.get()), metadata)
                  .writeFile(directory.getDisk(), manifestFile);
              replaceDurableIndexes(flushedIndexes.getAndSet(null));
              loads.retireLoads(loadIds);
            }))
        .whenComplete((_, _) -> finishCheckpoint(flushedIndexes.get()));
  }

  synchronized void close() {
    if (durableIndexes != null) {
      durableIndexes.release();
      durableIndexes = null;
    }
  }

  /** Returns the tasks' base with its frozen memtables replaced by segments. */
  private IndexSet flushMemtables(List<StateManager.Task> tasks) {
    List<Rewrite> rewrites = new ArrayList<>();
    try {
      List<SegmentIndex> indexes = new ArrayList<>();
      Retention retention = tasks.getFirst().base.indexSet().getRetention();
      for (StateManager.Task task : tasks) {
        SegmentIndex index = task.getIndex();
        if (!task.base.getOrder(task.order).frozen().isEmpty()) {
          try {
            index = flushMemtable(task, rewrites);
          } catch (DamagedReplicaException failure) {
            // The memtable is still frozen. A second failure means that the disk cannot store it.
            LOGGER.error(
                "repeating a flush whose new segment is damaged: {}", failure.getMessage());
            index = flushMemtable(task, rewrites);
          }
          retention = retention.intersect(rewrites.getLast().retention());
        }
        indexes.add(index);
      }
      return new IndexSet(indexes, retention);
    } finally {
      rewrites.forEach(Rewrite::releaseFiles);
      tasks.forEach(states::endTask);
    }
  }

  /**
   * Writes and installs the frozen memtable of {@code task}, and returns the task's index with the
   * output. A failure installs nothing. The caller releases what this adds to {@code rewrites}.
   */
  private SegmentIndex flushMemtable(StateManager.Task task, List<Rewrite> rewrites) {
    Rewrite rewrite =
        new VersionRewriter(directory, segmentRowCount, task.retention, task.flushedTimestamp)
            .flushMemtable(
                task.base.getOrder(task.order).frozen(),
                task.getIndex(),
                task.order == IndexOrder.SPO ? termProvider : TermProvider.NONE);
    rewrites.add(rewrite);
    // Both steps read the new files where they cut them, so the installation must be the last.
    SegmentIndex index = rewrite.applyTo(task.getIndex(), List.of());
    states.installFlush(task, rewrite);
    return index;
  }

  private synchronized void replaceDurableIndexes(IndexSet indexes) {
    if (durableIndexes == null) {
      indexes.release();
    } else {
      durableIndexes.release();
      durableIndexes = indexes;
    }
  }

  /** Releases indexes that did not become durable, because the prerequisite failed. */
  private synchronized void finishCheckpoint(@Nullable IndexSet unusedIndexes) {
    isRunning = false;
    if (unusedIndexes != null) {
      unusedIndexes.release();
    }
  }
}
