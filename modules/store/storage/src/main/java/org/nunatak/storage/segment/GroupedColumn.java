package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.PackedColumn.readLong;

/**
 * Reads a column that has a {@link PackedColumn} for each code of the preceding column. In the SPO
 * order, the objects of each predicate thus get their own base and width. A row's index in its
 * group is the number of earlier rows with its code.
 *
 * <pre>
 * group's column*, table
 * table = the preceding column's descriptor:4, last row:1, (descriptor:4, row count:1) per code
 * </pre>
 *
 * The column's descriptor has the offset of the table, and the group count as its code width.
 */
final class GroupedColumn {
  static final int MAX_SELECTOR_WIDTH = 6;
  static final int ENTRY_BYTES = Integer.BYTES + 1;

  /** Up to this many rows, counting each one's index is cheaper than decoding by groups. */
  private static final int MAX_SINGLY_READ_ROW_COUNT = 24;

  private GroupedColumn() {}

  static long readValue(byte[] data, int descriptor, int row) {
    int tableOffset = descriptor >>> 16;
    int group = (int) PackedColumn.readCode(data, (int) readLong(data, tableOffset), row);
    return readGroupValue(data, tableOffset, group, findIndex(data, tableOffset, group, row));
  }

  static void decodeValues(
      byte[] data, int descriptor, int firstRow, int count, long[] target, int offset) {
    if (count <= MAX_SINGLY_READ_ROW_COUNT) {
      for (int i = 0; i < count; i++) {
        target[offset + i] = readValue(data, descriptor, firstRow + i);
      }
      return;
    }
    int tableOffset = descriptor >>> 16;
    int selectors = (int) readLong(data, tableOffset);
    PackedColumn.unpackCodes(
        data,
        selectors >>> 16,
        PackedColumn.getCodeWidth(selectors),
        firstRow,
        0,
        target,
        offset,
        offset + count);
    int[] cursors = new int[PackedColumn.getCodeWidth(descriptor)];
    int blockRowCount = getCountField(readLong(data, tableOffset)) + 1;
    long[] groupedValues = new long[count];
    for (int group = 0, start = 0; group < cursors.length; group++) {
      long entry = readEntry(data, tableOffset, group);
      int firstIndex = firstRow == 0 ? 0 : findIndex(data, tableOffset, group, firstRow);
      int endIndex =
          firstRow + count == blockRowCount
              ? getCountField(entry)
              : findIndex(data, tableOffset, group, firstRow + count);
      cursors[group] = start;
      if (firstIndex < endIndex) {
        PackedColumn.decodeValues(
            data, (int) entry, firstIndex, endIndex - firstIndex, groupedValues, start);
        start += endIndex - firstIndex;
      }
    }
    for (int i = offset; i < offset + count; i++) {
      target[i] = groupedValues[cursors[(int) target[i]]++];
    }
  }

  /** Returns the descriptor of the column whose codes select the groups. */
  static int getSelectorDescriptor(byte[] data, int descriptor) {
    return (int) readLong(data, descriptor >>> 16);
  }

  static int getGroupDescriptor(byte[] data, int descriptor, int group) {
    return (int) readEntry(data, descriptor >>> 16, group);
  }

  /** Returns the number of rows of {@code group} before {@code row}, from the nearer end. */
  private static int findIndex(byte[] data, int tableOffset, int group, int row) {
    long header = readLong(data, tableOffset);
    int rowCount = getCountField(header) + 1;
    boolean countsBackward = 2 * row > rowCount;
    int count =
        PackedColumn.countCodes(
            data, (int) header, group, countsBackward ? row : 0, countsBackward ? rowCount : row);
    return countsBackward ? getCountField(readEntry(data, tableOffset, group)) - count : count;
  }

  private static long readGroupValue(byte[] data, int tableOffset, int group, int index) {
    return PackedColumn.readPlainValue(data, (int) readEntry(data, tableOffset, group), index);
  }

  private static long readEntry(byte[] data, int tableOffset, int group) {
    return readLong(data, tableOffset + (group + 1) * ENTRY_BYTES);
  }

  private static int getCountField(long entry) {
    return (int) (entry >>> Integer.SIZE) & 0xff;
  }
}
