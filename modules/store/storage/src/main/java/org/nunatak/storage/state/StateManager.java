package org.nunatak.storage.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.file.StoreDamage;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.Memtable;
import org.nunatak.storage.memtable.MemtableView;
import org.nunatak.storage.row.Rows;

/**
 * Holds the current state of a store and serializes its changes. Neither readers nor insertions in
 * timestamp order wait for a change. Thread-safe, except that one thread makes all calls that
 * modify memtables or the watermark.
 */
public final class StateManager {
  /**
   * The starting point of a flush, compaction or import, and the changes since then that its output
   * has to follow. It keeps {@link #base} until {@link #endTask}.
   */
  public static final class Task {
    public final IndexOrder order;
    public final StoreState base;
    public final long flushedTimestamp;
    public final long watermark;
    private final List<KeyInterval> droppedIntervals = new ArrayList<>();
    private @Nullable KeyInterval lateInterval;
    private long minLateTimestamp = Long.MAX_VALUE;

    private Task(IndexOrder order, StoreState base, long flushedTimestamp, long watermark) {
      this.order = order;
      this.base = base;
      this.flushedTimestamp = flushedTimestamp;
      this.watermark = Math.min(watermark, flushedTimestamp);
    }

    public SegmentIndex getIndex() {
      return base.getOrder(order).index();
    }
  }

  private final Function<MemtableView, Memtable> memtableFactory;
  private final List<Task> tasks = new CopyOnWriteArrayList<>();
  private volatile StoreState state;
  private volatile boolean isClosed;
  private volatile long watermark;

  /** Guards {@link #maxTimestamp}, and makes an insertion atomic with its comparison to that. */
  private final Object timestampLock = new Object();

  private long maxTimestamp;

  /** Counts the changes that a checkpoint would make durable, apart from memtable insertions. */
  private final AtomicLong changeCount = new AtomicLong();

  public StateManager(
      List<SegmentIndex> indexes,
      long collectedTimestamp,
      Function<MemtableView, Memtable> memtableFactory) {
    this.memtableFactory = memtableFactory;
    state =
        StoreState.create(
            indexes.stream()
                .map(index -> new OrderState(index, createMemtable(), MemtableView.EMPTY))
                .toList(),
            collectedTimestamp);
    for (SegmentIndex index : indexes) {
      maxTimestamp = Math.max(maxTimestamp, index.getMaxObsoleteTimestamp());
      for (Slice slice : index.listSlices()) {
        maxTimestamp = Math.max(maxTimestamp, slice.getMaxTimestamp());
      }
    }
  }

  /** Returns the current state without a reference, so its files must not be read. */
  public StoreState peekState() {
    return state;
  }

  /** Returns the current state, to which the caller then owns one reference. */
  public StoreState retainState() {
    while (true) {
      checkOpen();
      StoreState current = state;
      if (current.indexSet().tryRetain()) {
        return current;
      }
    }
  }

  public long getWatermark() {
    return watermark;
  }

  /** Returns the timestamp of the newest version. */
  public long getMaxTimestamp() {
    synchronized (timestampLock) {
      return maxTimestamp;
    }
  }

  public long getChangeCount() {
    return changeCount.get();
  }

  /** Returns whether the watermark advanced. */
  public boolean advanceWatermark(long timestamp) {
    if (timestamp <= watermark) {
      return false;
    }
    watermark = timestamp;
    return true;
  }

  /** Adds sorted rows with timestamps from {@code firstTimestamp} to {@code lastTimestamp}. */
  public void addRows(
      Map<IndexOrder, long[]> rowsByOrder, long firstTimestamp, long lastTimestamp) {
    synchronized (timestampLock) {
      boolean isLate = firstTimestamp < maxTimestamp;
      maxTimestamp = Math.max(maxTimestamp, lastTimestamp);
      if (!isLate) {
        rowsByOrder.forEach(
            (order, rows) -> state.getOrder(order).active().addRows(rows, firstTimestamp));
        return;
      }
    }
    synchronized (this) {
      rowsByOrder.forEach((order, rows) -> {
        Key end = Key.of(rows, rows.length - Rows.WIDTH).getSuccessor();
        prepareLateVersions(order, new KeyInterval(Key.of(rows, 0), end), firstTimestamp);
        state.getOrder(order).active().addRows(rows, firstTimestamp);
      });
    }
  }

  /** Adds a run as {@link SegmentIndex#addRun} does. */
  public synchronized void addRun(IndexOrder order, List<Slice> run) {
    run.forEach(slice -> prepareSlice(order, slice));
    OrderState current = state.getOrder(order);
    replaceOrder(order, current.withIndex(current.index().addRun(run)), 0);
  }

  public synchronized void dropInterval(IndexOrder order, KeyInterval interval) {
    dropIntervals(order, state.getOrder(order).index(), List.of(interval));
  }

  /** The damaged files are removed first, because cutting a slice reads its file. */
  public synchronized void dropDamage(StoreDamage damage) {
    damage
        .intervals()
        .forEach((order, intervals) ->
            dropIntervals(
                order, state.getOrder(order).index().removeFiles(damage.fileNames()), intervals));
  }

  public synchronized void removeExpiredHistory() {
    long timestamp = watermark;
    for (IndexOrder order : IndexOrder.values()) {
      OrderState current = state.getOrder(order);
      if (current.index().hasExpiredHistory(timestamp)) {
        replaceOrder(
            order, current.withIndex(current.index().removeExpiredHistory(timestamp)), timestamp);
      }
    }
  }

  /** Freezes the non-empty memtables and begins one task per order, all with the same base. */
  public synchronized List<Task> beginFlush() {
    List<OrderState> orders = new ArrayList<>();
    for (OrderState current : state.orders()) {
      checkState(current.frozen().isEmpty(), "a flush is already running");

      orders.add(new OrderState(current.index(), createMemtable(), current.active().getView()));
    }
    replaceState(orders, 0);
    return Stream.of(IndexOrder.values())
        .map(order -> beginTask(order, Long.MAX_VALUE, watermark))
        .toList();
  }

  public synchronized Task beginTask(IndexOrder order) {
    // Read first: all versions up to the watermark are then in the memtables or in the segments.
    long taskWatermark = watermark;
    return beginTask(order, state.getOrder(order).getFlushedTimestamp(), taskWatermark);
  }

  /**
   * Takes no lock, so that the writer does not wait for a background thread that installs a chunk.
   */
  public Task beginImport(IndexOrder order) {
    Task task = new Task(order, retainState(), 0, 0);
    tasks.add(task);
    return task;
  }

  /** Replaces the frozen memtable by its segments, which the running checkpoint makes durable. */
  public synchronized void installFlush(Task task, Rewrite rewrite) {
    OrderState current = state.getOrder(task.order);

    installRewrite(
        task, rewrite, new OrderState(current.index(), current.active(), MemtableView.EMPTY));
    changeCount.decrementAndGet();
  }

  public synchronized void installCompaction(Task task, Rewrite rewrite) {
    installRewrite(task, rewrite, state.getOrder(task.order));
  }

  public synchronized void replaceHistory(
      IndexOrder order, List<HistorySlice> inputs, List<Slice> run) {
    checkOpen();
    OrderState current = state.getOrder(order);
    replaceOrder(order, current.withIndex(current.index().replaceHistory(inputs, run)), 0);
  }

  public synchronized void installImport(Task task, List<Slice> slices, long collectedTimestamp) {
    importSlices(
        task.order, Slice.subtractIntervals(slices, task.droppedIntervals), collectedTimestamp);
  }

  public synchronized void importSlices(
      IndexOrder order, List<Slice> slices, long collectedTimestamp) {
    slices.forEach(slice -> prepareSlice(order, slice));
    OrderState current = state.getOrder(order);
    replaceOrder(
        order, current.withIndex(current.index().importSlices(slices)), collectedTimestamp);
  }

  public synchronized void endTask(Task task) {
    if (tasks.remove(task)) {
      task.base.indexSet().release();
    }
  }

  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      state.indexSet().release();
    }
  }

  private void dropIntervals(IndexOrder order, SegmentIndex index, List<KeyInterval> intervals) {
    SegmentIndex remaining = index;
    MemtableView active = state.getOrder(order).active().getView();
    MemtableView frozen = state.getOrder(order).frozen();
    for (KeyInterval interval : intervals) {
      remaining = remaining.removeInterval(interval);
      active = active.dropInterval(interval);
      frozen = frozen.dropInterval(interval);
    }
    replaceOrder(order, new OrderState(remaining, memtableFactory.apply(active), frozen), 0);
    tasks.stream()
        .filter(task -> task.order == order)
        .forEach(task -> task.droppedIntervals.addAll(intervals));
  }

  private Task beginTask(IndexOrder order, long flushedTimestamp, long taskWatermark) {
    Task task = new Task(order, retainState(), flushedTimestamp, taskWatermark);
    tasks.add(task);
    return task;
  }

  private void installRewrite(Task task, Rewrite rewrite, OrderState current) {
    checkOpen();
    SegmentIndex index = rewrite.applyTo(current.index(), task.droppedIntervals);
    if (task.lateInterval != null) {
      index = restoreHistory(task.order, index, task.lateInterval, task.minLateTimestamp);
    }
    replaceOrder(task.order, current.withIndex(index), rewrite.collectedTimestamp());
  }

  private void prepareSlice(IndexOrder order, Slice slice) {
    boolean isLate;
    synchronized (timestampLock) {
      isLate = slice.getMinTimestamp() < maxTimestamp;
      maxTimestamp = Math.max(maxTimestamp, slice.getMaxTimestamp());
    }
    if (isLate) {
      prepareLateVersions(order, slice.getBounds(), slice.getMinTimestamp());
    }
  }

  /** Prepares for versions that are older than one that is already stored. */
  private void prepareLateVersions(IndexOrder order, KeyInterval interval, long minTimestamp) {
    checkOpen();
    markTasks(order, interval, minTimestamp);
    OrderState current = state.getOrder(order);
    if (current.index().getMaxObsoleteTimestamp() > minTimestamp) {
      replaceOrder(
          order,
          current.withIndex(restoreHistory(order, current.index(), interval, minTimestamp)),
          0);
    }
  }

  /**
   * Restored versions of any age are late for the running tasks too: one of them may be moving the
   * retraction of a restored add to the history.
   */
  private SegmentIndex restoreHistory(
      IndexOrder order, SegmentIndex index, KeyInterval interval, long minTimestamp) {
    SegmentIndex restored = index.restoreHistory(interval, minTimestamp);
    if (restored != index) {
      markTasks(order, interval, 0);
    }
    return restored;
  }

  private void markTasks(IndexOrder order, KeyInterval interval, long minTimestamp) {
    for (Task task : tasks) {
      if (task.order == order) {
        task.lateInterval = task.lateInterval == null ? interval : task.lateInterval.span(interval);
        task.minLateTimestamp = Math.min(task.minLateTimestamp, minTimestamp);
      }
    }
  }

  private void replaceOrder(IndexOrder order, OrderState orderState, long collectedTimestamp) {
    List<OrderState> orders = new ArrayList<>(state.orders());
    orders.set(order.ordinal(), orderState);
    replaceState(orders, collectedTimestamp);
    changeCount.incrementAndGet();
  }

  private void replaceState(List<OrderState> orders, long collectedTimestamp) {
    checkOpen();
    StoreState previous = state;
    state =
        StoreState.create(
            orders, Math.max(collectedTimestamp, previous.indexSet().getCollectedTimestamp()));
    previous.indexSet().release();
  }

  private Memtable createMemtable() {
    return memtableFactory.apply(MemtableView.EMPTY);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, "the statement store is closed");
    }
  }
}
