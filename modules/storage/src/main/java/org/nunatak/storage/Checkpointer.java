package org.nunatak.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.EventLoop;

/** Flushes memtables, writes the manifest, and keeps the files that the manifest names. */
final class Checkpointer {
  /** The least time between checkpoints that only release disk space. */
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  private final StateManager states;
  private final LoadStager loads;
  private final SegmentDirectory directory;
  private final EventLoop eventLoop;
  private final int segmentRowCount;

  private @Nullable StoreState durableState;
  private boolean isRunning;
  private long lastChangeCount;
  private long lastStartNanos;

  Checkpointer(
      StateManager states,
      LoadStager loads,
      SegmentDirectory directory,
      EventLoop eventLoop,
      int segmentRowCount) {
    this.states = states;
    this.loads = loads;
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.segmentRowCount = segmentRowCount;
    durableState = states.retainState();
    lastStartNanos = eventLoop.getNanoTime();
  }

  /** Returns whether a checkpoint would delete files or let compaction collect memtable rows. */
  synchronized boolean isCleanupDue() {
    if (isRunning || eventLoop.getNanoTime() - lastStartNanos < CLEANUP_INTERVAL.toNanos()) {
      return false;
    }
    long watermark = states.getWatermark();
    for (OrderState order : states.peekState().getOrders()) {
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
    AtomicReference<StoreState> flushedState = new AtomicReference<>();
    return directory
        .runTask(() -> flushedState.set(flushMemtables(tasks)))
        .thenCompose(_ -> prerequisite)
        .thenCompose(_ ->
            directory.runTask(() -> {
              Manifest.describeState(requireNonNull(flushedState.get()), metadata)
                  .writeFile(directory.getDisk());
              replaceDurableState(flushedState.getAndSet(null));
              loads.retireLoads(loadIds);
            }))
        .whenComplete((_, _) -> finishCheckpoint(flushedState.get()));
  }

  synchronized void close() {
    if (durableState != null) {
      durableState.release();
      durableState = null;
    }
  }

  /** Returns the tasks' base with its frozen memtables replaced by segments. */
  private StoreState flushMemtables(List<StateManager.Task> tasks) {
    List<Rewrite> rewrites = new ArrayList<>();
    try {
      List<OrderState> orders = new ArrayList<>();
      long collectedTimestamp = tasks.getFirst().base.getCollectedTimestamp();
      for (StateManager.Task task : tasks) {
        OrderState base = task.base.getOrder(task.order);
        SegmentIndex index = task.getIndex();
        if (!base.frozen().isEmpty()) {
          Rewrite rewrite =
              new VersionRewriter(directory, segmentRowCount, task.watermark, task.flushedTimestamp)
                  .flushMemtable(base.frozen(), index);
          rewrites.add(rewrite);
          states.installFlush(task, rewrite);
          index = rewrite.applyTo(index, List.of());
          collectedTimestamp = Math.max(collectedTimestamp, rewrite.collectedTimestamp());
        }
        orders.add(
            new OrderState(
                index, new Memtable(MemtableView.EMPTY, 0, Runnable::run), MemtableView.EMPTY));
      }
      return new StoreState(orders, collectedTimestamp);
    } finally {
      rewrites.forEach(Rewrite::releaseFiles);
      tasks.forEach(states::endTask);
    }
  }

  private synchronized void replaceDurableState(StoreState state) {
    if (durableState == null) {
      state.release();
    } else {
      durableState.release();
      durableState = state;
    }
  }

  /** Releases a state that did not become durable, because the prerequisite failed. */
  private synchronized void finishCheckpoint(@Nullable StoreState unusedState) {
    isRunning = false;
    if (unusedState != null) {
      unusedState.release();
    }
  }
}
