package org.nunatak.storage.read;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.Segment;

/**
 * Reads the distinct rows of one or more segments in key order, verifying their checksums. The
 * segments may overlap. The memory must stay accessible while the reader is in use.
 */
public final class SegmentReader {
  private final @Nullable SourceTournament sources;
  private final long[] row = {-1, 0, 0, 0, 0};
  private boolean isNewKey;

  /** Opens a reader before the first row in {@code interval}. */
  public SegmentReader(List<Segment> segments, KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    List<RowSource> nonEmptySources = new ArrayList<>();
    for (Segment segment : segments) {
      SegmentSource source = new SegmentSource(VersionFilter.ALL, segment);
      if (source.seek(range, false)) {
        nonEmptySources.add(source);
      }
    }
    sources = nonEmptySources.isEmpty() ? null : new SourceTournament(nonEmptySources);
  }

  /** Opens a reader before the first row of {@code segment}. */
  public SegmentReader(byte[] segment) {
    this(List.of(new Segment(MemorySegment.ofArray(segment), "segment")), KeyInterval.ALL);
  }

  /** Moves to the next row, or returns false at the end. */
  public boolean next() {
    while (sources != null && sources.hasRow()) {
      int offset = sources.getOffset();
      long version = sources.rows[offset + Rows.VERSION_COLUMN];
      isNewKey = !Rows.hasEqualKeys(row, 0, sources.rows, offset);
      boolean isDuplicate = !isNewKey && version == row[Rows.VERSION_COLUMN];
      Rows.copyKey(sources.rows, offset, row, 0);
      row[Rows.VERSION_COLUMN] = version;
      sources.skipRow();
      if (!isDuplicate) {
        return true;
      }
    }
    return false;
  }

  public long getColumn(int keyColumn) {
    return row[keyColumn];
  }

  public Key getKey() {
    return Key.of(row, 0);
  }

  /** Returns whether the key differs from that of the previous row. */
  public boolean isNewKey() {
    return isNewKey;
  }

  public boolean isRetraction() {
    return Rows.isRetraction(row[Rows.VERSION_COLUMN]);
  }

  /** Returns the timestamp of an exported version, or 0 for a row of a load. */
  public long getTimestamp() {
    return Rows.getTimestamp(row[Rows.VERSION_COLUMN]);
  }
}
