package org.nunatak.storage.compaction;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.LsmView;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Makes the local versions of an interval agree with those of another store, from the oldest
 * snapshot that the other store can read. That store may have collected changes that this one has
 * missed, so each key whose presence differs at that snapshot gets a version there. Every added
 * version is true at its timestamp, and no local version is removed.
 */
public final class VersionReconciler {
  private final LsmView view;
  private final IndexOrder order;
  private final KeyInterval interval;
  private final List<Slice> sourceSlices;
  private final SegmentIndex sourceIndex;
  private final long snapshot;
  private final VersionFilter baseFilter;

  /**
   * Creates a reconciler for the local versions in {@code view}.
   *
   * @param sourceSlices all versions of {@code interval} in the other store
   * @param snapshot the oldest snapshot for which {@code sourceSlices} are exact
   */
  public VersionReconciler(
      LsmView view,
      IndexOrder order,
      KeyInterval interval,
      List<Slice> sourceSlices,
      long snapshot) {
    this.view = view;
    this.order = order;
    this.interval = interval;
    this.sourceSlices = sourceSlices;
    this.snapshot = snapshot;
    SegmentIndex index = SegmentIndex.EMPTY;
    for (Slice slice : sourceSlices) {
      index = index.addRun(List.of(slice));
    }
    sourceIndex = index;
    baseFilter = new VersionFilter(-1, snapshot, false);
  }

  /**
   * Returns the slices that must be added in one step. The caller owns one reference to each file
   * that {@code writer} has written.
   */
  public List<Slice> reconcileVersions(RunWriter writer) {
    List<Slice> slices = new ArrayList<>();
    writeCorrections(writer);
    long sourceRowCount = sourceSlices.stream().mapToLong(Slice::getRowCount).sum();
    if (2 * view.estimateRowCount(order, interval) < sourceRowCount) {
      slices.addAll(sourceSlices);
    } else {
      // Duplicates of the local rows would occupy the disk until the watermark passes them.
      writer.finish();
      writeMissingVersions(writer);
    }
    List<SegmentFile> files = writer.finish();
    slices.addAll(Slice.ofAll(files, 0));
    return slices;
  }

  /** Writes a version for each local key whose presence at the snapshot is wrong. */
  private void writeCorrections(RunWriter writer) {
    SourceSelector source = new SourceSelector(sourceIndex, List.of(), baseFilter);
    VersionCursor local = view.createSelector(order, baseFilter).openVersionCursor(interval);
    while (local.advance()) {
      if (local.isNewKey()) {
        long sourceVersion = source.findNewestVersion(local.row);
        boolean isAbsent = sourceVersion < 0 || Rows.isRetraction(sourceVersion);
        if (isAbsent != Rows.isRetraction(local.getVersion())) {
          writer.addVersion(local.row, Rows.encodeVersion(snapshot, isAbsent));
        }
      }
    }
  }

  /** Writes the versions after the snapshot, and the adds of keys that have no local version. */
  private void writeMissingVersions(RunWriter writer) {
    SourceSelector local = view.createSelector(order, baseFilter);
    VersionCursor source =
        new SourceSelector(sourceIndex, List.of(), VersionFilter.ALL).openVersionCursor(interval);
    boolean isShadowed = false;
    while (source.advance()) {
      long version = source.getVersion();
      isShadowed &= !source.isNewKey();
      if (Rows.getTimestamp(version) > snapshot) {
        writer.addVersion(source.row, version);
      } else if (!isShadowed) {
        isShadowed = true;
        if (!Rows.isRetraction(version) && local.findNewestVersion(source.row) < 0) {
          writer.addVersion(source.row, version);
        }
      }
    }
  }
}
