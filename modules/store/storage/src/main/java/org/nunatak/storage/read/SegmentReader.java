package org.nunatak.storage.read;

import java.lang.foreign.MemorySegment;
import java.util.List;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Segment;

/**
 * Reads the distinct rows of one or more segments in key order, verifying their checksums. The
 * segments may overlap. The memory must stay accessible while the reader is in use.
 */
public final class SegmentReader {
  private final VersionCursor cursor;

  /** Opens a reader before the first row in {@code interval}. */
  public SegmentReader(List<Segment> segments, KeyInterval interval) {
    cursor = VersionCursor.mergeSegments(segments, interval);
  }

  /** Opens a reader before the first row of {@code segment}. */
  public SegmentReader(byte[] segment) {
    this(List.of(new Segment(MemorySegment.ofArray(segment), "segment")), KeyInterval.ALL);
  }

  /** Moves to the next row, or returns false at the end. */
  public boolean next() {
    return cursor.advance();
  }

  public long getColumn(int keyColumn) {
    return cursor.row[keyColumn];
  }

  public Key getKey() {
    return Key.of(cursor.row, 0);
  }

  /** Returns whether the key differs from that of the previous row. */
  public boolean isNewKey() {
    return cursor.isNewKey();
  }

  public boolean isRetraction() {
    return Rows.isRetraction(cursor.getVersion());
  }

  /** Returns the timestamp of an exported version, or 0 for a row of a load. */
  public long getTimestamp() {
    return Rows.getTimestamp(cursor.getVersion());
  }
}
