package org.nunatak.storage.compaction;

import java.util.List;
import org.nunatak.storage.file.SegmentWriter;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.memtable.MemtableView;
import org.nunatak.storage.read.KeyProbe;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.state.Rewrite;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Merges versions for a flush or compaction. The newest version of each key goes to the current
 * run, unless it retracts a key that no other current slice holds. All other versions go to the
 * history, or are dropped if no retained snapshot can see them.
 *
 * @param retention the snapshots to preserve, with a watermark of at most {@code flushedTimestamp}
 * @param flushedTimestamp up to this timestamp, no version is in a memtable that is not an input
 */
public record VersionRewriter(
    SegmentWriter output, int segmentRowCount, Retention retention, long flushedTimestamp) {

  public Rewrite flushMemtable(MemtableView memtable, SegmentIndex index, TermProvider terms) {
    VersionCursor input =
        new SourceSelector(
                SegmentIndex.EMPTY, List.of(new MemtableReference(memtable)), VersionFilter.ALL)
            .openVersionCursor(KeyInterval.ALL);
    return rewriteVersions(input, List.of(), terms, index, false, segmentRowCount);
  }

  public Rewrite compactSlices(CompactionJob job, SegmentIndex index, TermProvider terms) {
    List<Slice> inputs = job.inputs().listSlices();
    long rowCount = inputs.stream().mapToLong(Slice::getRowCount).sum();
    int equalRowCount = (int) Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, segmentRowCount));
    VersionCursor input =
        new SourceSelector(job.inputs(), List.of(), VersionFilter.ALL)
            .openVersionCursor(KeyInterval.ALL);
    return rewriteVersions(
        input, inputs, terms, index.replaceSlices(inputs, List.of()), job.isMajor(), equalRowCount);
  }

  /**
   * Writes the versions of {@code input}.
   *
   * @param remainder the index without the inputs
   * @param isMajor whether the input has all current versions of its keys
   */
  private Rewrite rewriteVersions(
      VersionCursor input,
      List<Slice> inputs,
      TermProvider terms,
      SegmentIndex remainder,
      boolean isMajor,
      int outputRowCount) {
    RunWriter current = new RunWriter(output, "current", outputRowCount, !isMajor).withTerms(terms);
    RunWriter history = new RunWriter(output, "history", segmentRowCount, true);
    KeyProbe otherSlices = new KeyProbe(remainder);
    boolean hasHistory = !remainder.getHistory().isEmpty();

    long obsoleteTimestamp = 0;
    long newerTimestamp = 0;
    while (input.advance()) {
      long version = input.getVersion();
      long timestamp = Rows.getTimestamp(version);
      if (!input.isNewKey()) {
        if (retention.overlapsInterval(timestamp, newerTimestamp)) {
          history.addVersion(input.row, version);
          obsoleteTimestamp = Math.max(obsoleteTimestamp, newerTimestamp);
        }
      } else if (!Rows.isRetraction(version)) {
        current.addVersion(
            input.row,
            isMajor ? Rows.encodeVersion(retention.raiseTimestamp(timestamp), false) : version);
      } else if (timestamp > flushedTimestamp
          || (!isMajor && (!input.hasOlderVersion() || otherSlices.mayContainKey(input.row)))) {
        // If the retracted add is not in the input, a search would nearly always find it.
        current.addVersion(input.row, version);
      } else if (hasHistory || retention.overlapsInterval(0, timestamp)) {
        history.addVersion(input.row, version);
        obsoleteTimestamp = Math.max(obsoleteTimestamp, timestamp);
      }
      newerTimestamp = timestamp;
    }
    return new Rewrite(inputs, current.finish(), history.finish(), obsoleteTimestamp, retention);
  }
}
