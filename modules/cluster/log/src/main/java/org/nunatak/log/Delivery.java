package org.nunatak.log;

import java.util.List;
import java.util.function.Consumer;
import org.nunatak.runtime.EventLoop;

/** Passes committed entries to the listener in order, one batch per task. */
final class Delivery {
  private final LogStore store;
  private final EventLoop loop;
  private final Consumer<List<LogEntry>> consumer;

  private boolean isBusy;
  private boolean isStopped;

  Delivery(LogStore store, EventLoop loop, Consumer<List<LogEntry>> consumer) {
    this.store = store;
    this.loop = loop;
    this.consumer = consumer;
  }

  /** Delivers the next batch now if it is in memory, and schedules the rest. */
  void deliverEntries() {
    long position = getNextPosition();
    if (!isBusy && !isStopped && position <= store.getCommitPosition()) {
      isBusy = true;
      List<Entry> entries = store.readCachedBatch(position, store.getCommitPosition());
      if (entries == null) {
        store.loadBatch(position, store.getCommitPosition(), Integer.MAX_VALUE, this::deliverBatch);
      } else {
        deliverBatch(entries);
      }
    }
  }

  void stop() {
    isStopped = true;
  }

  private long getNextPosition() {
    return Math.max(store.getDeliveredPosition(), store.getOutline().getBasePosition()) + 1;
  }

  private void deliverBatch(List<Entry> entries) {
    if (!isStopped && !entries.isEmpty() && entries.getFirst().position() == getNextPosition()) {
      store.setDeliveredPosition(entries.getLast().position());
      consumer.accept(entries.stream().map(Entry::toLogEntry).toList());
    }
    isBusy = false;
    if (getNextPosition() <= store.getCommitPosition()) {
      loop.execute(this::deliverEntries);
    }
  }
}
