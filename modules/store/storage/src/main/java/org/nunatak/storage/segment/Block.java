package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.Rows;

/**
 * A verified copy of one block of a segment at a time. Every value that a reader returns comes from
 * such a copy, so damage to the file cannot change it. Rows are numbered within the block.
 */
public final class Block {
  private static final byte[] NO_BYTES = {};

  private @Nullable Segment segment;
  private int index;
  private byte[] data = NO_BYTES;

  /** Copies and verifies a block, unless it is the current one. */
  public void load(Segment newSegment, int newIndex) {
    if (newIndex != index || newSegment != segment) {
      segment = null;
      data = newSegment.copyBlock(newIndex, data);
      segment = newSegment;
      index = newIndex;
    }
  }

  /** Loads the block of a segment's {@code row}, and returns the row's number within the block. */
  public int loadRow(Segment newSegment, int row) {
    load(newSegment, row >>> BLOCK_SHIFT);
    return row & BLOCK_MASK;
  }

  public long getMaxTimestamp() {
    return PackedColumn.readLong(data, 0) >>> 1;
  }

  public boolean hasRetraction() {
    return (PackedColumn.readLong(data, 0) & 1) != 0;
  }

  public long readValue(int column, int row) {
    return PackedColumn.readValue(data, readDescriptor(column), row);
  }

  public Key readKey(int row) {
    return new Key(readValue(0, row), readValue(1, row), readValue(2, row), readValue(3, row));
  }

  public void decodeColumn(int column, int firstRow, int count, long[] target, int offset) {
    PackedColumn.decodeValues(data, readDescriptor(column), firstRow, count, target, offset);
  }

  /** Returns whether the key of {@code row} is less than the one at {@code keys[offset]}. */
  public boolean isRowBelow(int row, long[] keys, int offset) {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      long value = readValue(column, row);
      if (value != keys[offset + column]) {
        return value < keys[offset + column];
      }
    }
    return false;
  }

  /** Returns whether the encoding of {@code column} implies that all rows have one value. */
  public boolean isConstant(int column) {
    return PackedColumn.getCodeWidth(readDescriptor(column)) == 0;
  }

  /** Returns whether two rows agree in their first {@code prefixLength} columns. */
  public boolean hasEqualPrefixes(int prefixLength, int row, int otherRow) {
    for (int column = 0; column < prefixLength; column++) {
      if (!isConstant(column) && readValue(column, row) != readValue(column, otherRow)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the first row in (from, to) whose prefix of at most 2 columns differs from that of
   * {@code from}, or {@code to}.
   */
  public int findRunEnd(int prefixLength, int from, int to) {
    if (hasEqualPrefixes(prefixLength, from, to - 1)) {
      return to;
    }
    return prefixLength == 1
        ? findPair(0, readValue(0, from) + 1, 0, from + 1, to)
        : findPair(0, readValue(0, from), readValue(1, from) + 1, from + 1, to);
  }

  /** Returns the first row in [from, to) whose key is at least {@code key}, or {@code to}. */
  int findRow(long[] key, int from, int to) {
    int low = findPair(0, key[0], key[1], from, to);
    if ((key[2] | key[3]) == 0 || key[1] == Long.MAX_VALUE) {
      return low;
    }
    return findPair(2, key[2], key[3], low, findPair(0, key[0], key[1] + 1, low, to));
  }

  private int findPair(int column, long majorValue, long minorValue, int from, int to) {
    return PackedColumn.findPair(
        data, readDescriptor(column), readDescriptor(column + 1), majorValue, minorValue, from, to);
  }

  byte[] getData() {
    return data;
  }

  int readDescriptor(int column) {
    return (int)
        PackedColumn.readLong(data, SegmentFormat.BLOCK_DESCRIPTORS + column * Integer.BYTES);
  }
}
