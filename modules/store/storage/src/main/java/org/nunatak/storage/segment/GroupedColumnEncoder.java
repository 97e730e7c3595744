package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes the successive blocks of a column as a {@link GroupedColumn}, where that is smaller. */
final class GroupedColumnEncoder {
  /** After a block has chosen an encoding, this many following ones do not try the other. */
  private static final int COMPARISON_INTERVAL_BLOCKS = 8;

  private static final int MAX_GROUP_COUNT = 1 << GroupedColumn.MAX_SELECTOR_WIDTH;

  private final ColumnEncoder groupEncoder = new ColumnEncoder();
  private final long[] groupedValues = new long[BLOCK_ROW_COUNT];
  private final int[] groupEnds = new int[MAX_GROUP_COUNT];
  private final int[] groupDescriptors = new int[MAX_GROUP_COUNT];
  private int blocksUntilComparison;
  private boolean prefersGroups;
  private int plainByteCount;

  /**
   * Appends the values of {@code column} and returns their descriptor.
   *
   * @param selectors the preceding column, which has just been encoded as {@code
   *     selectorDescriptor}
   */
  int encodeBlock(
      ColumnEncoder column,
      ColumnEncoder selectors,
      int selectorDescriptor,
      int count,
      ByteBuffer output,
      int blockOffset) {
    int selectorWidth = PackedColumn.getCodeWidth(selectorDescriptor);
    boolean isComparisonDue = --blocksUntilComparison <= 0;
    if (!PackedColumn.isPlain(selectorDescriptor)
        || selectorWidth == 0
        || selectorWidth > GroupedColumn.MAX_SELECTOR_WIDTH
        || !(isComparisonDue || prefersGroups)) {
      return column.encodeBlock(count, output, blockOffset, true);
    }
    int start = output.position();
    if (isComparisonDue) {
      blocksUntilComparison = COMPARISON_INTERVAL_BLOCKS;
      column.encodeBlock(count, output, blockOffset, true);
      plainByteCount = output.position() - start;
      output.position(start);
    }
    int descriptor =
        writeGroups(column.values, selectors.codes, selectorDescriptor, count, output, blockOffset);
    prefersGroups = output.position() - start + ColumnEncoder.MIN_SAVED_BYTES <= plainByteCount;
    return prefersGroups
        ? descriptor
        : column.encodeBlock(count, output.position(start), blockOffset, true);
  }

  private int writeGroups(
      long[] values,
      long[] groups,
      int selectorDescriptor,
      int count,
      ByteBuffer output,
      int blockOffset) {
    int groupCount = sortByGroup(values, groups, count);
    for (int group = 0; group < groupCount; group++) {
      int size = getGroupSize(group);
      System.arraycopy(groupedValues, groupEnds[group] - size, groupEncoder.values, 0, size);
      groupDescriptors[group] = size == 0 ? 0 : groupEncoder.encodeGroup(size, output, blockOffset);
    }
    int tableOffset = output.position() - blockOffset;
    output.putInt(selectorDescriptor).put((byte) (count - 1));
    for (int group = 0; group < groupCount; group++) {
      // The selectors are not constant, so no group has 256 rows.
      output.putInt(groupDescriptors[group]).put((byte) getGroupSize(group));
    }
    return PackedColumn.createDescriptor(tableOffset, groupCount, 0) | PackedColumn.GROUPED;
  }

  /** Fills {@link #groupedValues} and {@link #groupEnds}, and returns the number of groups. */
  private int sortByGroup(long[] values, long[] groups, int count) {
    Arrays.fill(groupEnds, 0);
    for (int i = 0; i < count; i++) {
      groupEnds[(int) groups[i]]++;
    }
    int groupCount = 0;
    for (int start = 0; start < count; groupCount++) {
      int size = groupEnds[groupCount];
      groupEnds[groupCount] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      groupedValues[groupEnds[(int) groups[i]]++] = values[i];
    }
    return groupCount;
  }

  private int getGroupSize(int group) {
    return groupEnds[group] - (group == 0 ? 0 : groupEnds[group - 1]);
  }
}
