package org.nunatak.storage.compaction;

import java.util.List;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.file.SegmentWriter;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.state.HistorySlice;
import org.nunatak.storage.state.SegmentIndex;

/**
 * Merges small history slices once there are many. The default retention never needs this; one of
 * many hours would otherwise exhaust the memory mappings of the process.
 */
record HistoryMerger(int segmentRowCount) {
  private static final int SLICE_LIMIT = 1024;
  private static final int MERGED_SLICE_COUNT = 16;

  /** Returns the consecutive slices to merge next, or none. */
  List<HistorySlice> selectSlices(List<HistorySlice> allSlices) {
    List<HistorySlice> history = allSlices.stream().filter(entry -> !entry.isRetained()).toList();
    List<HistorySlice> best = List.of();
    // A merge must at least halve the number of files.
    long bestRowCount = (long) segmentRowCount * MERGED_SLICE_COUNT / 2;
    for (int end = MERGED_SLICE_COUNT;
        history.size() > SLICE_LIMIT && end <= history.size();
        end++) {
      List<HistorySlice> window = history.subList(end - MERGED_SLICE_COUNT, end);
      long rowCount = window.stream().mapToLong(entry -> entry.slice().getRowCount()).sum();
      if (rowCount < bestRowCount) {
        best = window;
        bestRowCount = rowCount;
      }
    }
    return best;
  }

  /** Returns files with the versions of {@code slices}. The caller owns one reference to each. */
  List<SegmentFile> mergeSlices(List<HistorySlice> slices, SegmentWriter output) {
    SegmentIndex inputs = new SegmentIndex(SegmentIndex.EMPTY.getPartitions(), slices);
    VersionCursor cursor =
        new SourceSelector(inputs, List.of(), VersionFilter.ALL).openVersionCursor(KeyInterval.ALL);
    RunWriter writer = new RunWriter(output, "history", segmentRowCount, true);
    writer.addVersions(cursor);
    return writer.finish();
  }
}
