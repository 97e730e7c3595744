package org.nunatak.storage;

import java.util.ArrayList;
import java.util.List;

/** Writes sorted versions to segment files, never separating the versions of one key. */
final class RunWriter {
  private final SegmentDirectory directory;
  private final String label;
  private final int segmentRowCount;
  private final SegmentEncoder encoder;
  private final List<SegmentFile> files = new ArrayList<>();

  RunWriter(SegmentDirectory directory, String label, int segmentRowCount, boolean hasFilter) {
    this.directory = directory;
    this.label = label;
    this.segmentRowCount = segmentRowCount;
    encoder = new SegmentEncoder(hasFilter);
  }

  void addVersion(long[] key, long version) {
    if (encoder.getRowCount() >= segmentRowCount && !encoder.hasLastKey(key)) {
      writeSegment();
    }
    encoder.addVersion(key, version);
  }

  void addVersions(VersionCursor cursor) {
    while (cursor.advance()) {
      addVersion(cursor.row, cursor.getVersion());
    }
  }

  /** Returns the files in key order. The caller owns one reference to each. */
  List<SegmentFile> finish() {
    if (encoder.getRowCount() > 0) {
      writeSegment();
    }
    return files;
  }

  private void writeSegment() {
    files.add(directory.writeSegment(label, encoder.finish()));
  }
}
