package org.nunatak.storage.compaction;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.LsmView;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Makes the local versions of an interval agree with those of another store, at each snapshot that
 * the other store can read. That store may have collected changes that this one has missed, so each
 * key whose presence differs at its watermark or at a named snapshot gets a version there. Every
 * added version is true at its timestamp, and no local version is removed.
 */
public final class VersionReconciler {
  private final LsmView view;
  private final IndexOrder order;
  private final KeyInterval interval;
  private final List<Slice> sourceSlices;
  private final SegmentIndex sourceIndex;
  private final long watermark;

  /** The watermark and the named snapshots, in descending order. */
  private final long[] snapshots;

  private final VersionFilter baseFilter;

  /**
   * Creates a reconciler for the local versions in {@code view}.
   *
   * @param sourceSlices all versions of {@code interval} in the other store
   * @param retention the snapshots for which {@code sourceSlices} are exact
   */
  public VersionReconciler(
      LsmView view,
      IndexOrder order,
      KeyInterval interval,
      List<Slice> sourceSlices,
      Retention retention) {
    this.view = view;
    this.order = order;
    this.interval = interval;
    this.sourceSlices = sourceSlices;
    watermark = retention.watermark();
    snapshots =
        Stream.concat(Stream.of(watermark), retention.namedSnapshots().reversed().stream())
            .distinct()
            .mapToLong(Long::longValue)
            .toArray();
    SegmentIndex index = SegmentIndex.EMPTY;
    for (Slice slice : sourceSlices) {
      index = index.addRun(List.of(slice));
    }
    sourceIndex = index;
    baseFilter = new VersionFilter(-1, watermark, false);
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

  /** Writes a version for each local key and each snapshot at which its presence is wrong. */
  private void writeCorrections(RunWriter writer) {
    SourceSelector source = new SourceSelector(sourceIndex, List.of(), baseFilter);
    VersionCursor local = view.createSelector(order, baseFilter).openVersionCursor(interval);
    KeyVersions localVersions = new KeyVersions();
    KeyVersions sourceVersions = new KeyVersions();
    while (local.advance()) {
      localVersions.readKey(local);
      sourceVersions.findKey(source, local.row);
      for (long snapshot : snapshots) {
        boolean isPresent = sourceVersions.isPresentAt(snapshot);
        if (localVersions.findVersionAt(snapshot) >= 0
            && localVersions.isPresentAt(snapshot) != isPresent) {
          writer.addVersion(local.row, Rows.encodeVersion(snapshot, !isPresent));
        }
      }
    }
  }

  /**
   * Writes the versions after the watermark, and all versions of the keys whose presence differs.
   */
  private void writeMissingVersions(RunWriter writer) {
    SourceSelector local = view.createSelector(order, baseFilter);
    VersionCursor source =
        new SourceSelector(sourceIndex, List.of(), VersionFilter.ALL).openVersionCursor(interval);
    KeyVersions localVersions = new KeyVersions();
    KeyVersions sourceVersions = new KeyVersions();
    while (source.advance()) {
      sourceVersions.readKey(source);
      localVersions.findKey(local, source.row);
      boolean isDifferent = false;
      for (long snapshot : snapshots) {
        isDifferent |= localVersions.isPresentAt(snapshot) != sourceVersions.isPresentAt(snapshot);
      }
      for (int index = 0; index < sourceVersions.getCount(); index++) {
        long version = sourceVersions.getVersion(index);
        if (isDifferent || Rows.getTimestamp(version) > watermark) {
          writer.addVersion(source.row, version);
        }
      }
    }
  }
}
