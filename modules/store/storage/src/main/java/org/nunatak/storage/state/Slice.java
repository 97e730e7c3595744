package org.nunatak.storage.state;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentSearch;

/**
 * The rows [firstRow, rowLimit) of a segment file. Slices let a store drop or compact part of a
 * file without rewriting the rest.
 *
 * @param loadTimestamp the timestamp of all rows, for a segment of a load, or else 0
 */
public record Slice(SegmentFile file, int firstRow, int rowLimit, long loadTimestamp) {
  public static Slice of(SegmentFile file, long loadTimestamp) {
    return new Slice(file, 0, file.getSegment().getRowCount(), loadTimestamp);
  }

  /** Returns whole-file slices of non-empty {@code files}. */
  public static List<Slice> ofAll(List<SegmentFile> files, long loadTimestamp) {
    return files.stream().map(file -> of(file, loadTimestamp)).toList();
  }

  /** Returns the non-empty parts of {@code slices} outside {@code intervals}. */
  static List<Slice> subtractIntervals(List<Slice> slices, List<KeyInterval> intervals) {
    List<Slice> parts = slices;
    for (KeyInterval interval : intervals) {
      KeyRange range = KeyRange.of(interval);
      parts = parts.stream().flatMap(slice -> slice.subtract(range).stream()).toList();
    }
    return parts;
  }

  public Segment getSegment() {
    return file.getSegment();
  }

  public int getRowCount() {
    return rowLimit - firstRow;
  }

  public boolean isEmpty() {
    return rowLimit <= firstRow;
  }

  /** Returns this slice's share of a quantity of the whole segment, rounded up. */
  public long prorate(long segmentQuantity) {
    return Math.ceilDiv(segmentQuantity * getRowCount(), getSegment().getRowCount());
  }

  public long getByteCount() {
    return prorate(getSegment().getByteCount());
  }

  public long getMinTimestamp() {
    return getSegment().getMinTimestamp() + loadTimestamp;
  }

  public long getMaxTimestamp() {
    return getSegment().getMaxTimestamp() + loadTimestamp;
  }

  /** Returns the smallest interval that contains the keys of a non-empty slice. */
  public KeyInterval getBounds() {
    return new KeyInterval(
        getSegment().getKey(firstRow), getSegment().getKey(rowLimit - 1).getSuccessor());
  }

  Slice selectRows(int newFirstRow, int newRowLimit) {
    return new Slice(file, newFirstRow, newRowLimit, loadTimestamp);
  }

  /** Returns the rows in {@code range}, possibly none. */
  public Slice clip(KeyRange range) {
    if (!getSegment().mayContainPrefix(range.prefixHash)) {
      return selectRows(firstRow, firstRow);
    }
    SegmentSearch search = new SegmentSearch();
    int startRow = search.findRow(getSegment(), range.start, firstRow, rowLimit);
    return selectRows(startRow, search.findRowAhead(getSegment(), range.end, startRow, rowLimit));
  }

  /** Returns the non-empty parts before and after {@code removed}, a slice of the same file. */
  List<Slice> subtract(Slice removed) {
    if (removed.isEmpty() || removed.rowLimit <= firstRow || removed.firstRow >= rowLimit) {
      return List.of(this);
    }
    return Stream.of(selectRows(firstRow, removed.firstRow), selectRows(removed.rowLimit, rowLimit))
        .filter(part -> !part.isEmpty())
        .toList();
  }

  /** Returns the non-empty parts outside {@code range}. */
  List<Slice> subtract(KeyRange range) {
    return subtract(clip(range));
  }
}
