package org.nunatak.storage.state;

import java.util.List;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Retention;

/**
 * The output of a flush or compaction, which owns one reference to each of its files.
 *
 * @param inputs the slices that the output replaces
 * @param retention the snapshots for which the output equals its input
 */
public record Rewrite(
    List<Slice> inputs,
    List<SegmentFile> currentFiles,
    List<SegmentFile> historyFiles,
    long obsoleteTimestamp,
    Retention retention) {

  /** Applies the output, less the keys in {@code droppedIntervals}, to {@code index}. */
  public SegmentIndex applyTo(SegmentIndex index, List<KeyInterval> droppedIntervals) {
    return index
        .replaceSlices(inputs, createSlices(currentFiles, droppedIntervals))
        .addHistory(createSlices(historyFiles, droppedIntervals), obsoleteTimestamp);
  }

  public void releaseFiles() {
    currentFiles.forEach(SegmentFile::release);
    historyFiles.forEach(SegmentFile::release);
  }

  private static List<Slice> createSlices(
      List<SegmentFile> files, List<KeyInterval> droppedIntervals) {
    return Slice.subtractIntervals(Slice.ofAll(files, 0), droppedIntervals);
  }
}
