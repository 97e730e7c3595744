package org.nunatak.storage.read;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.IndexSet;
import org.nunatak.storage.state.OrderState;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.StoreState;

/** A retained index set, and the memtables as they were when the view was opened. */
public final class LsmView implements StoreView {
  private final IndexSet indexes;
  private final MemtableSpiller spiller;
  private final MemtableSpiller.Registration registration;
  private final List<List<MemtableReference>> memtablesByOrder;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Present in a preview, which owns nothing else. */
  private final @Nullable SealedRows loadRows;

  /** Takes over one reference to the index set of {@code state}. */
  public LsmView(StoreState state, MemtableSpiller spiller) {
    this.spiller = spiller;
    indexes = state.indexSet();
    memtablesByOrder = new ArrayList<>(state.orders().size());
    List<MemtableReference> memtables = new ArrayList<>();
    for (OrderState order : state.orders()) {
      memtablesByOrder.add(order.captureMemtables());
      memtables.addAll(memtablesByOrder.getLast());
    }
    registration = spiller.registerView(memtables);
    loadRows = null;
  }

  private LsmView(LsmView base, SealedRows loadRows) {
    this.loadRows = loadRows;
    indexes = base.indexes;
    spiller = base.spiller;
    registration = base.registration;
    memtablesByOrder = base.memtablesByOrder;
  }

  @Override
  public StoreView openPreview(SealedRows rows) {
    return new LsmView(this, rows);
  }

  @Override
  public StatementCursor openCursor(IndexOrder order, long snapshot) {
    checkExact(snapshot);
    StatementCursor cursor =
        new SnapshotCursor(createSelector(order, VersionFilter.forSnapshot(snapshot)));
    return loadRows == null ? cursor : new PreviewCursor(cursor, loadRows.getIndex(order));
  }

  @Override
  public StoredTermReader openTermReader() {
    return new StoredTermReader(getIndex(IndexOrder.SPO));
  }

  @Override
  public long getLastChange(IndexOrder order, Key key, long snapshot) {
    checkNotCollected(snapshot);
    long version =
        createSelector(order, new VersionFilter(-1, snapshot, false))
            .findNewestVersion(key.toArray());
    return version < 0 ? 0 : Rows.getTimestamp(version);
  }

  @Override
  public Predicate<long[]> createChangeTest(
      long afterTimestamp, long throughTimestamp, List<GraphReplacement> replacements) {
    SourceSelector changes = selectChanges(IndexOrder.SPO, afterTimestamp, throughTimestamp);
    Map<Long, Long> baseSnapshotsByGraph = new HashMap<>();
    List<GraphReplacement> laterReplacements =
        replacements.stream()
            .filter(replacement ->
                replacement.timestamp() > afterTimestamp
                    && replacement.timestamp() <= throughTimestamp)
            .toList();
    for (GraphReplacement replacement : laterReplacements) {
      for (long graphId : replacement.graphIds()) {
        baseSnapshotsByGraph.merge(graphId, replacement.baseSnapshot(), Math::max);
      }
    }
    boolean hasUnknownReplacements =
        laterReplacements.stream().anyMatch(GraphReplacement::isUnknown);
    if (baseSnapshotsByGraph.isEmpty()) {
      return key -> changes.findNewestVersion(key) >= 0;
    }
    SourceSelector versions =
        createSelector(IndexOrder.SPO, new VersionFilter(-1, throughTimestamp, false));
    return key -> {
      long version = versions.findNewestVersion(key);
      if (version < 0) {
        return false;
      }
      long timestamp = Rows.getTimestamp(version);
      Long baseSnapshot = baseSnapshotsByGraph.get(key[Rows.KEY_WIDTH - 1]);
      if (timestamp > afterTimestamp) {
        return true;
      }
      if (hasUnknownReplacements && !Rows.isRetraction(version)) {
        throw new StoreException(
            StoreException.Code.SNAPSHOT_COLLECTED,
            "the base snapshot is too old to validate: the log of later commits is lost, and they may have replaced a graph");
      }
      if (baseSnapshot == null || Rows.isRetraction(version)) {
        return false;
      }
      // Compaction may have raised the timestamp from either side of the base snapshot.
      if (timestamp > baseSnapshot && timestamp <= getCollectedTimestamp()) {
        throw new StoreException(
            StoreException.Code.SNAPSHOT_COLLECTED,
            "the base snapshot is too old to validate: a later replacement of a graph read a snapshot that has been garbage collected");
      }
      // A statement that was present at the base snapshot and still is, was added again.
      return timestamp <= baseSnapshot;
    };
  }

  @Override
  public Stream<Difference> streamDifferences(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      Predicate<long[]> quadFilter) {
    DifferenceCursor cursor =
        openDifferenceCursor(order, interval, afterTimestamp, throughTimestamp);
    Supplier<Optional<Difference>> next = () -> findNextDifference(order, cursor, quadFilter);
    return Stream.iterate(next.get(), Optional::isPresent, _ -> next.get())
        .map(Optional::orElseThrow);
  }

  @Override
  public VersionChunk exportDifferences(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int keyLimit) {
    DifferenceCursor cursor =
        openDifferenceCursor(order, interval, afterTimestamp, throughTimestamp);
    SegmentEncoder encoder = new SegmentEncoder();
    for (int keyCount = 0; cursor.advanceKey(); keyCount++) {
      long[] key = cursor.changes().row;
      if (keyCount == keyLimit) {
        return new VersionChunk(encoder.finish(), Key.of(key, 0));
      }
      if (cursor.isDifferent()) {
        encoder.addVersion(key, Rows.encodeVersion(0, !cursor.isPresent()));
      }
    }
    return new VersionChunk(encoder.finish(), interval.end());
  }

  private DifferenceCursor openDifferenceCursor(
      IndexOrder order, KeyInterval interval, long afterTimestamp, long throughTimestamp) {
    if (afterTimestamp > 0) {
      checkExact(afterTimestamp);
    }
    checkExact(throughTimestamp);
    return new DifferenceCursor(
        createSelector(order, new VersionFilter(afterTimestamp, throughTimestamp, false))
            .openVersionCursor(interval),
        createSelector(order, VersionFilter.forSnapshot(afterTimestamp)));
  }

  private static Optional<Difference> findNextDifference(
      IndexOrder order, DifferenceCursor cursor, Predicate<long[]> quadFilter) {
    long[] quad = new long[Rows.KEY_WIDTH];
    while (cursor.advanceKey()) {
      for (int column = 0; column < quad.length; column++) {
        quad[order.getQuadColumn(column)] = cursor.changes().row[column];
      }
      if (quadFilter.test(quad) && cursor.isDifferent()) {
        return Optional.of(new Difference(Key.of(quad, 0), cursor.isPresent()));
      }
    }
    return Optional.empty();
  }

  @Override
  public VersionChunk exportVersions(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit) {
    return selectChanges(order, afterTimestamp, throughTimestamp)
        .openVersionCursor(interval)
        .encodeChunk(new SegmentEncoder(), interval.end(), byteLimit, getCollectedTimestamp());
  }

  @Override
  public TransferChunk exportChunk(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit) {
    SegmentIndex index = getIndex(order);
    List<HistorySlice> recentHistory =
        index.getHistory().stream().dropWhile(HistorySlice::isRetained).toList();
    return new ChunkExporter(
            new SegmentIndex(index.getPartitions(), recentHistory),
            memtablesByOrder.get(order.ordinal()),
            createChangeFilter(afterTimestamp, throughTimestamp),
            Retention.startAt(getCollectedTimestamp()))
        .exportChunk(interval, byteLimit);
  }

  @Override
  public TransferChunk exportRemainingVersions(
      IndexOrder order,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      int byteLimit) {
    return new ChunkExporter(
            getIndex(order),
            memtablesByOrder.get(order.ordinal()),
            new VersionFilter(afterTimestamp, throughTimestamp, false),
            indexes.getRetention())
        .exportChunk(interval, byteLimit);
  }

  @Override
  public boolean containsId(
      IndexOrder order, KeyInterval interval, long afterTimestamp, LongPredicate idFilter) {
    VersionCursor cursor =
        createSelector(order, new VersionFilter(afterTimestamp, Long.MAX_VALUE, false))
            .openVersionCursor(interval);
    while (cursor.advance()) {
      for (int column = 0; column < Rows.KEY_WIDTH; column++) {
        if (idFilter.test(cursor.row[column])) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public long getCollectedTimestamp() {
    return indexes.getRetention().watermark();
  }

  /** Selects the versions in (afterTimestamp, throughTimestamp], if all of them still exist. */
  public SourceSelector selectChanges(
      IndexOrder order, long afterTimestamp, long throughTimestamp) {
    return createSelector(order, createChangeFilter(afterTimestamp, throughTimestamp));
  }

  private VersionFilter createChangeFilter(long afterTimestamp, long throughTimestamp) {
    checkNotCollected(afterTimestamp > 0 ? afterTimestamp : throughTimestamp);
    return new VersionFilter(afterTimestamp, throughTimestamp, false);
  }

  @Override
  public long estimateRowCount(IndexOrder order, KeyInterval interval) {
    return createStatistics(order, interval).estimateRowCount();
  }

  @Override
  public long estimatePrefixCount(IndexOrder order, KeyInterval interval, int prefixLength) {
    return createStatistics(order, interval).estimatePrefixCount(prefixLength);
  }

  @Override
  public long estimateByteCount(IndexOrder order, KeyInterval interval) {
    return createStatistics(order, interval).estimateByteCount();
  }

  @Override
  public Map<Long, Long> getRetainedBytesBySnapshot() {
    Map<Long, Long> bytesBySnapshot = new TreeMap<>();
    for (SegmentIndex index : indexes.getIndexes()) {
      index.getHistory().stream()
          .takeWhile(HistorySlice::isRetained)
          .forEach(entry ->
              bytesBySnapshot.merge(
                  entry.getLastSnapshot(), entry.slice().getByteCount(), Long::sum));
    }
    return bytesBySnapshot;
  }

  @Override
  public List<Key> sampleKeys(IndexOrder order, KeyInterval interval, int count) {
    return createStatistics(order, interval).sampleKeys(count);
  }

  @Override
  public void close() {
    if (!isClosed.compareAndSet(false, true)) {
      return;
    }
    if (loadRows != null) {
      loadRows.close();
    } else {
      spiller.unregisterView(registration);
      indexes.release();
    }
  }

  /** Selects the versions that pass {@code filter}, as far as they still exist. */
  public SourceSelector createSelector(IndexOrder order, VersionFilter filter) {
    return new SourceSelector(getIndex(order), memtablesByOrder.get(order.ordinal()), filter);
  }

  private IntervalStatistics createStatistics(IndexOrder order, KeyInterval interval) {
    return new IntervalStatistics(
        getIndex(order),
        loadRows == null ? null : loadRows.getIndex(order),
        memtablesByOrder.get(order.ordinal()),
        interval);
  }

  public SegmentIndex getIndex(IndexOrder order) {
    checkState(!isClosed.get(), "the view is closed");
    return indexes.getIndex(order);
  }

  /**
   * Accepts a named snapshot, whose statements remain although the times of their changes do not.
   */
  private void checkExact(long snapshot) {
    if (!indexes.getRetention().containsSnapshot(snapshot)) {
      checkNotCollected(snapshot);
    }
  }

  private void checkNotCollected(long snapshot) {
    if (snapshot < getCollectedTimestamp()) {
      throw new StoreException(
          StoreException.Code.SNAPSHOT_COLLECTED,
          "snapshot %d has been garbage collected; the oldest readable snapshot is %d"
              .formatted(snapshot, getCollectedTimestamp()));
    }
  }
}
