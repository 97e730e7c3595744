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
import org.nunatak.storage.row.Retention;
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
    public final Retention retention;
    private final List<KeyInterval> droppedIntervals = new ArrayList<>();
    private @Nullable KeyInterval lateInterval;
    private long minLateTimestamp = Long.MAX_VALUE;

    private Task(IndexOrder order, StoreState base, long flushedTimestamp, Retention retention) {
      this.order = order;
      this.base = base;
      this.flushedTimestamp = flushedTimestamp;
      this.retention = retention.limitWatermark(flushedTimestamp);
    }

    public SegmentIndex getIndex() {
      return base.getOrder(order).index();
    }
  }

  private final Function<MemtableView, Memtable> memtableFactory;
  private final List<Task> tasks = new CopyOnWriteArrayList<>();
  private volatile StoreState state;
  private volatile boolean isClosed;
  private volatile Retention retention = Retention.ALL;

  /** Guards {@link #maxTimestamp}, and makes an insertion atomic with its comparison to that. */
  private final Object timestampLock = new Object();

  private long maxTimestamp;

  /** Counts the changes that a checkpoint would make durable, apart from memtable insertions. */
  private final AtomicLong changeCount = new AtomicLong();

  public StateManager(
      List<SegmentIndex> indexes,
      Retention exactSnapshots,
      Function<MemtableView, Memtable> memtableFactory) {
    this.memtableFactory = memtableFactory;
    state =
        StoreState.create(
            indexes.stream()
                .map(index -> new OrderState(index, createMemtable(), MemtableView.EMPTY))
                .toList(),
            exactSnapshots);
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
    return retention.watermark();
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

  /** Stops preserving the snapshots outside {@code limit}, and returns whether there were any. */
  public boolean limitRetention(Retention limit) {
    Retention previous = retention;
    retention = previous.intersect(limit);
    return !retention.equals(previous);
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
    replaceOrder(order, current.withIndex(current.index().addRun(run)), Retention.ALL);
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

  /** Does nothing if a named snapshot may need some versions of the expired history. */
  public synchronized void removeExpiredHistory() {
    Retention retained = retention;
    if (!retained.namedSnapshots().isEmpty()) {
      return;
    }
    long timestamp = retained.watermark();
    for (IndexOrder order : IndexOrder.values()) {
      OrderState current = state.getOrder(order);
      if (current.index().hasExpiredHistory(timestamp)) {
        replaceOrder(
            order, current.withIndex(current.index().removeExpiredHistory(timestamp)), retained);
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
    replaceState(orders, Retention.ALL);
    return Stream.of(IndexOrder.values())
        .map(order -> beginTask(order, Long.MAX_VALUE, retention))
        .toList();
  }

  public synchronized Task beginTask(IndexOrder order) {
    // Read first: all versions up to the watermark are then in the memtables or in the segments.
    Retention taskRetention = retention;
    return beginTask(order, state.getOrder(order).getFlushedTimestamp(), taskRetention);
  }

  /**
   * Takes no lock, so that the writer does not wait for a background thread that installs a chunk.
   */
  public Task beginImport(IndexOrder order) {
    Task task = new Task(order, retainState(), 0, Retention.ALL);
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
    replaceOrder(
        order, current.withIndex(current.index().replaceHistory(inputs, run)), Retention.ALL);
  }

  /** See {@link SegmentIndex#retainHistory}. */
  public synchronized void installRetainedHistory(
      Task task, List<HistorySlice> inputs, List<HistorySlice> outputs) {
    checkOpen();
    OrderState current = state.getOrder(task.order);
    replaceOrder(
        task.order,
        current.withIndex(current.index().retainHistory(inputs, outputs)),
        task.retention);
  }

  public synchronized void installImport(Task task, List<Slice> slices, Retention exactSnapshots) {
    importSlices(
        task.order, Slice.subtractIntervals(slices, task.droppedIntervals), exactSnapshots);
  }

  public synchronized void importSlices(
      IndexOrder order, List<Slice> slices, Retention exactSnapshots) {
    slices.forEach(slice -> prepareSlice(order, slice));
    OrderState current = state.getOrder(order);
    replaceOrder(order, current.withIndex(current.index().importSlices(slices)), exactSnapshots);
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
    replaceOrder(
        order, new OrderState(remaining, memtableFactory.apply(active), frozen), Retention.ALL);
    tasks.stream()
        .filter(task -> task.order == order)
        .forEach(task -> task.droppedIntervals.addAll(intervals));
  }

  private Task beginTask(IndexOrder order, long flushedTimestamp, Retention taskRetention) {
    Task task = new Task(order, retainState(), flushedTimestamp, taskRetention);
    tasks.add(task);
    return task;
  }

  private void installRewrite(Task task, Rewrite rewrite, OrderState current) {
    checkOpen();
    // The earlier history was prepared when the late versions arrived. Cutting it again would read
    // its files, whose damage must not fail a flush.
    SegmentIndex output =
        rewrite.applyTo(
            new SegmentIndex(current.index().getPartitions(), List.of()), task.droppedIntervals);
    if (task.lateInterval != null) {
      output = restoreHistory(task.order, output, task.lateInterval, task.minLateTimestamp);
    }
    SegmentIndex index =
        new SegmentIndex(output.getPartitions(), current.index().getHistory())
            .addHistory(
                output.getHistory().stream().map(HistorySlice::slice).toList(),
                rewrite.obsoleteTimestamp());
    replaceOrder(task.order, current.withIndex(index), rewrite.retention());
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
          Retention.ALL);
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

  private void replaceOrder(IndexOrder order, OrderState orderState, Retention exactSnapshots) {
    List<OrderState> orders = new ArrayList<>(state.orders());
    orders.set(order.ordinal(), orderState);
    replaceState(orders, exactSnapshots);
    changeCount.incrementAndGet();
  }

  private void replaceState(List<OrderState> orders, Retention exactSnapshots) {
    checkOpen();
    StoreState previous = state;
    state = StoreState.create(orders, previous.indexSet().getRetention().intersect(exactSnapshots));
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
