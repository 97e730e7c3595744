package org.nunatak.storage.compaction;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.file.SegmentWriter;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.segment.TermSectionEncoder;

/** Writes sorted versions to segment files, never separating the versions of one key. */
public final class RunWriter {
  private final SegmentWriter output;
  private final String label;
  private final int segmentRowCount;
  private final SegmentEncoder encoder;
  private TermProvider termProvider = TermProvider.NONE;
  private final List<SegmentFile> files = new ArrayList<>();

  public RunWriter(SegmentWriter output, String label, int segmentRowCount, boolean hasFilter) {
    this.output = output;
    this.label = label;
    this.segmentRowCount = segmentRowCount;
    encoder = new SegmentEncoder(hasFilter, output.isCompact());
  }

  /** Stores the terms that {@code provider} has with the rows, which must be in the SPO order. */
  public RunWriter withTerms(TermProvider provider) {
    termProvider = provider;
    return this;
  }

  public void addVersion(long[] key, long version) {
    if (encoder.getRowCount() >= segmentRowCount && !encoder.hasLastKey(key)) {
      writeSegment();
    }
    encoder.addVersion(key, version);
  }

  public void addVersions(VersionCursor cursor) {
    while (cursor.advance()) {
      addVersion(cursor.row, cursor.getVersion());
    }
  }

  /** Returns the files in key order. The caller owns one reference to each. */
  public List<SegmentFile> finish() {
    if (encoder.getRowCount() > 0) {
      writeSegment();
    }
    return files;
  }

  private void writeSegment() {
    files.add(
        output.writeSegment(label, TermSectionEncoder.addTerms(encoder.finish(), termProvider)));
  }
}
