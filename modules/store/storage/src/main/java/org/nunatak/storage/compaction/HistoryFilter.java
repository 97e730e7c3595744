package org.nunatak.storage.compaction;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nunatak.storage.file.SegmentWriter;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.Partition;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Reduces the history that the watermark has passed to the versions that named snapshots need, and
 * groups those by the last snapshot that does. See journal/named-snapshots.md.
 *
 * @param retention no version up to its watermark is in a memtable
 */
record HistoryFilter(int segmentRowCount, SegmentIndex index, Retention retention) {
  private static final int MAX_INPUT_COUNT = 64;
  private static final int MIN_MERGED_COUNT = 4;

  /**
   * Returns the consecutive slices to filter next, or none. Earlier slices go first, so that an add
   * is removed before its retraction.
   */
  List<HistorySlice> selectSlices() {
    if (retention.namedSnapshots().isEmpty()) {
      // The expired files are then deleted without being read.
      return List.of();
    }
    List<HistorySlice> expired = index.getHistory().stream().takeWhile(this::isExpired).toList();
    List<HistorySlice> inputs =
        limitSize(
            expired.stream()
                .dropWhile(this::isFiltered)
                .takeWhile(entry -> !isFiltered(entry))
                .toList());
    for (int start = 0; inputs.isEmpty() && start < expired.size(); start++) {
      inputs = selectMergedSlices(expired.subList(start, expired.size()));
    }
    return inputs;
  }

  /**
   * Returns the retained slices that replace {@code inputs}. The caller owns one reference to each
   * file.
   */
  List<HistorySlice> filterSlices(List<HistorySlice> inputs, SegmentWriter output) {
    KeyInterval bounds =
        inputs.stream().map(HistorySlice::bounds).reduce(KeyInterval::span).orElseThrow();
    List<HistorySlice> overlapping =
        index.getHistory().stream()
            .filter(entry -> entry.bounds().overlaps(bounds) && !inputs.contains(entry))
            .toList();
    List<Partition> noPartitions = SegmentIndex.EMPTY.getPartitions();
    SourceSelector retained =
        createSelector(
            noPartitions, overlapping.stream().filter(HistorySlice::isRetained).toList());
    SourceSelector unfiltered =
        createSelector(
            index.getPartitions(),
            overlapping.stream().filter(entry -> !entry.isRetained()).toList());
    VersionCursor cursor = createSelector(noPartitions, inputs).openVersionCursor(KeyInterval.ALL);
    KeyHistory key = new KeyHistory(new KeyVersions(), new KeyVersions(), new KeyVersions());
    Map<Long, RunWriter> writersBySnapshot = new TreeMap<>();
    while (cursor.advance()) {
      key.input().readKey(cursor);
      key.retained().findKey(retained, cursor.row);
      key.unfiltered().findKey(unfiltered, cursor.row);
      for (int versionIndex = 0; versionIndex < key.input().getCount(); versionIndex++) {
        long version = key.input().getVersion(versionIndex);
        long snapshot = findLastSnapshot(key, version);
        if (snapshot != Retention.NO_SNAPSHOT) {
          writersBySnapshot
              .computeIfAbsent(
                  snapshot, _ -> new RunWriter(output, "history", segmentRowCount, true))
              .addVersion(cursor.row, version);
        }
      }
    }
    List<HistorySlice> outputs = new ArrayList<>();
    writersBySnapshot.forEach((snapshot, writer) ->
        Slice.ofAll(writer.finish(), 0)
            .forEach(slice -> outputs.add(HistorySlice.retainThrough(slice, snapshot))));
    return outputs;
  }

  /**
   * The versions of a key up to the watermark: in the inputs, in other retained slices, and in all
   * remaining slices.
   */
  private record KeyHistory(KeyVersions input, KeyVersions retained, KeyVersions unfiltered) {
    long findNextTimestamp(long version) {
      return Longs.min(
          input.findNextTimestamp(version),
          retained.findNextTimestamp(version),
          unfiltered.findNextTimestamp(version));
    }

    boolean isPresentAt(long snapshot) {
      return KeyVersions.isAdd(
          Longs.max(
              input.findVersionAt(snapshot),
              retained.findVersionAt(snapshot),
              unfiltered.findVersionAt(snapshot)));
    }
  }

  /** Returns the last named snapshot that needs {@code version}, or {@code NO_SNAPSHOT}. */
  private long findLastSnapshot(KeyHistory key, long version) {
    long timestamp = Rows.getTimestamp(version);
    long nextTimestamp = key.findNextTimestamp(version);
    if (!retention.overlapsInterval(timestamp, nextTimestamp)) {
      return Retention.NO_SNAPSHOT;
    }
    long lastReader = retention.findPreviousNamed(Math.min(nextTimestamp, retention.watermark()));
    boolean isRetraction = Rows.isRetraction(version);
    if (lastReader >= timestamp && (!isRetraction || key.unfiltered().hasAddBefore(version))) {
      return lastReader;
    }
    // Later snapshots skip a retained add, but copies and differences need its retraction.
    long previous = retention.findPreviousNamed(timestamp);
    return isRetraction && key.isPresentAt(previous) ? previous : Retention.NO_SNAPSHOT;
  }

  private SourceSelector createSelector(List<Partition> partitions, List<HistorySlice> history) {
    return new SourceSelector(
        new SegmentIndex(partitions, history),
        List.of(),
        new VersionFilter(-1, retention.watermark(), false));
  }

  private boolean isExpired(HistorySlice entry) {
    return Math.max(entry.obsoleteTimestamp(), entry.slice().getMaxTimestamp())
        <= retention.watermark();
  }

  private boolean isFiltered(HistorySlice entry) {
    return entry.isRetained() && retention.containsSnapshot(entry.getLastSnapshot());
  }

  /**
   * Returns a prefix of {@code slices} with one last snapshot whose merge at least doubles the
   * first, or none.
   */
  private List<HistorySlice> selectMergedSlices(List<HistorySlice> slices) {
    HistorySlice first = slices.getFirst();
    List<HistorySlice> group =
        limitSize(slices).stream()
            .takeWhile(entry -> entry.getLastSnapshot() == first.getLastSnapshot())
            .toList();
    long rowCount = group.stream().mapToLong(entry -> entry.slice().getRowCount()).sum();
    return group.size() >= MIN_MERGED_COUNT && rowCount >= 2L * first.slice().getRowCount()
        ? group
        : List.of();
  }

  /**
   * Returns the longest prefix of {@code slices} that fits in two segments, but at least one slice.
   */
  private List<HistorySlice> limitSize(List<HistorySlice> slices) {
    int count = 0;
    long rowCount = 0;
    for (; count < Math.min(slices.size(), MAX_INPUT_COUNT); count++) {
      rowCount += slices.get(count).slice().getRowCount();
      if (count > 0 && rowCount > 2L * segmentRowCount) {
        break;
      }
    }
    return slices.subList(0, count);
  }
}
