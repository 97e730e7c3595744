package org.nunatak.storage.read;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;

/** Merges row sources into their distinct versions, in the order of {@link Rows}. */
public final class VersionCursor {
  /** The current row. */
  public final long[] row = new long[Rows.WIDTH];

  private final SourceHeap heap;
  private final BooleanSupplier sourceLoader;
  private boolean isNewKey;

  /**
   * Creates a cursor before the first row.
   *
   * @param sourceLoader adds the sources of the next key range to the empty heap, or returns false
   */
  VersionCursor(SourceHeap heap, BooleanSupplier sourceLoader) {
    this.heap = heap;
    this.sourceLoader = sourceLoader;
    row[0] = -1;
  }

  /** Opens a cursor over {@code interval} of segments that may overlap. */
  public static VersionCursor mergeSegments(List<Segment> segments, KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    SourceHeap heap = new SourceHeap();
    for (Segment segment : segments) {
      SegmentSource source = new SegmentSource(VersionFilter.ALL, segment);
      if (source.seek(range, false)) {
        heap.addSource(source);
      }
    }
    heap.buildHeap();
    return new VersionCursor(heap, () -> false);
  }

  /** Moves to the next row, or returns false at the end. */
  public boolean advance() {
    while (true) {
      while (heap.getSize() == 0) {
        if (!sourceLoader.getAsBoolean()) {
          return false;
        }
        heap.buildHeap();
      }
      RowSource source = heap.getFirst();
      long version = source.getVersion();
      isNewKey = !Rows.hasEqualKeys(row, 0, source.rows, source.offset);
      boolean isDuplicate = !isNewKey && version == getVersion();
      Rows.copyKey(source.rows, source.offset, row, 0);
      row[Rows.VERSION_COLUMN] = version;
      heap.skipRow();
      if (!isDuplicate) {
        return true;
      }
    }
  }

  /**
   * Encodes the following keys until they reach {@code byteLimit}; the cursor ends at {@code end}.
   */
  StoreView.VersionChunk encodeChunk(
      SegmentEncoder encoder, Key end, int byteLimit, long collectedTimestamp) {
    while (advance()) {
      if (isNewKey && encoder.getRowCount() > 0 && encoder.getEncodedByteCount() >= byteLimit) {
        return new StoreView.VersionChunk(encoder.finish(collectedTimestamp), Key.of(row, 0));
      }
      encoder.addVersion(row, getVersion());
    }
    return new StoreView.VersionChunk(encoder.finish(collectedTimestamp), end);
  }

  /**
   * Passes the current version and the older ones of its key to {@code action}, and moves to the
   * last.
   */
  public void readKeyVersions(LongConsumer action) {
    action.accept(getVersion());
    for (; hasOlderVersion(); heap.skipRow()) {
      long version = heap.getFirst().getVersion();
      if (version != getVersion()) {
        row[Rows.VERSION_COLUMN] = version;
        action.accept(version);
      }
    }
  }

  /** Returns whether the current row is the newest version of its key. */
  public boolean isNewKey() {
    return isNewKey;
  }

  /** Returns whether the next row has the key of the current one. */
  public boolean hasOlderVersion() {
    return heap.getSize() > 0
        && Rows.hasEqualKeys(row, 0, heap.getFirst().rows, heap.getFirst().offset);
  }

  public long getVersion() {
    return row[Rows.VERSION_COLUMN];
  }
}
