package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.segment.SegmentFormat.MAX_BLOCK_BYTES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BloomFilter;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.FileFormat;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.Rows;

/** Encodes sorted rows into segments, as {@link SegmentFormat} describes. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // All buffers come from ByteBuffer.allocate.
public final class SegmentEncoder {
  /** The row count at which a segment should be cut. */
  public static final int TARGET_ROW_COUNT = 1 << 19;

  /** The column that may be grouped by the preceding one: the objects of SPO. */
  private static final int GROUPED_COLUMN = 2;

  /** Null if the segments are plain. */
  private final @Nullable GroupedColumnEncoder groupedEncoder;

  private final ColumnEncoder[] columns = new ColumnEncoder[Rows.WIDTH];
  private final long[] firstValues;
  private final long[] secondValues;
  private final long[] thirdValues;
  private final long[] fourthValues;
  private final long[] versions;
  private final @Nullable LongArrayList prefixHashes;
  private ByteBuffer output = allocateBuffer(2 * MAX_BLOCK_BYTES);
  private ByteBuffer prefixes = allocateBuffer(SegmentFormat.PREFIX_BYTES);
  private ByteBuffer locations = allocateBuffer(SegmentFormat.LOCATION_BYTES);
  private ByteBuffer entries = allocateBuffer(SegmentFormat.ENTRY_BYTES);

  private final long[] firstKey = new long[Rows.KEY_WIDTH];
  private final long[] lastKey = new long[Rows.KEY_WIDTH];
  private long lastVersion;
  private int rowCount;
  private int retractionCount;
  private int shadowedRowCount;
  private int firstPrefixCount;
  private int secondPrefixCount;
  private int encodedFirstPrefixCount;
  private int encodedSecondPrefixCount;
  private long minTimestamp;
  private long maxTimestamp;

  /** Creates an encoder of plain segments without a filter, for messages and temporary files. */
  public SegmentEncoder() {
    this(false, false);
  }

  /** Creates an encoder; {@code isCompact} needs {@link SegmentFormat#COMPACT_CLUSTER_VERSION}. */
  public SegmentEncoder(boolean hasFilter, boolean isCompact) {
    groupedEncoder = isCompact ? new GroupedColumnEncoder() : null;
    Arrays.setAll(columns, column -> new ColumnEncoder());
    firstValues = columns[0].values;
    secondValues = columns[1].values;
    thirdValues = columns[2].values;
    fourthValues = columns[3].values;
    versions = columns[Rows.VERSION_COLUMN].values;
    prefixHashes = hasFilter ? new LongArrayList() : null;
    resetState();
  }

  /**
   * Appends a row without a timestamp, unless it equals the previous one.
   *
   * @throws IllegalArgumentException unless keys ascend and an add precedes a retraction of its key
   */
  public void add(long first, long second, long third, long fourth, boolean isRetraction) {
    addVersion(first, second, third, fourth, Rows.encodeVersion(0, isRetraction));
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the segment of the rows added so far, and starts a new one. */
  public byte[] finish() {
    return finish(0);
  }

  /** Finishes a segment whose source had collected the snapshots below the given timestamp. */
  public byte[] finish(long collectedTimestamp) {
    if ((rowCount & SegmentFormat.BLOCK_MASK) != 0) {
      encodeBlock(rowCount & SegmentFormat.BLOCK_MASK);
    }
    return assembleSegment(collectedTimestamp);
  }

  private byte[] assembleSegment(long collectedTimestamp) {
    appendEntry(0, 0, output.position(), 0);
    long[] filter = createFilter();
    int indexOffset = output.position();
    int filterOffset =
        indexOffset
            + prefixes.position()
            + locations.position()
            + entries.position()
            + Integer.BYTES;
    if (filter.length > 0) {
      filterOffset += -filterOffset & (CheckedLines.LINE_BYTES - 1);
    }
    int footerOffset = filterOffset + filter.length * Long.BYTES;
    ByteBuffer segment = allocateBuffer(footerOffset + SegmentFormat.FOOTER_BYTES);
    segment.put(output.flip()).put(prefixes.flip()).put(locations.flip()).put(entries.flip());
    appendChecksum(segment.position(filterOffset - Integer.BYTES), indexOffset);
    segment.asLongBuffer().put(filter).put(firstKey).put(lastKey);
    segment.position(footerOffset + 2 * Rows.KEY_WIDTH * Long.BYTES);
    segment.putLong(minTimestamp).putLong(maxTimestamp).putLong(collectedTimestamp);
    segment.putInt(rowCount).putInt(retractionCount).putInt(shadowedRowCount);
    segment.putInt(filter.length / CheckedLines.STRIDE).putInt(indexOffset);
    appendChecksum(segment, footerOffset);
    resetState();
    return segment.array();
  }

  /**
   * Returns a segment of the blocks [firstBlock, blockLimit) of {@code source}, which has one add
   * per key.
   */
  public static byte[] copyBlocks(
      Segment source, int firstBlock, int blockLimit, long collectedTimestamp) {
    byte[] rows =
        new SegmentEncoder(false, source.isCompact())
            .finishCopy(source, firstBlock, blockLimit, collectedTimestamp);
    return TermSectionEncoder.copyTerms(rows, source, firstBlock, blockLimit);
  }

  private byte[] finishCopy(
      Segment source, int firstBlock, int blockLimit, long collectedTimestamp) {
    source.prefetchBlocks(firstBlock, blockLimit);
    byte[] buffer = {};
    Block reader = new Block();
    for (int block = firstBlock; block < blockLimit; block++) {
      int byteCount = source.getBlockByteCount(block);
      buffer = source.copyBlock(block, buffer);
      int blockOffset = output.position();
      output = reserveBytes(output, byteCount).put(buffer, 0, byteCount);
      int firstRow = block << SegmentFormat.BLOCK_SHIFT;
      rowCount += Math.min(BLOCK_ROW_COUNT, source.getRowCount() - firstRow);
      firstPrefixCount =
          source.getPrefixCountBefore(block + 1, 1) - source.getPrefixCountBefore(firstBlock, 1);
      secondPrefixCount =
          source.getPrefixCountBefore(block + 1, 2) - source.getPrefixCountBefore(firstBlock, 2);
      indexBlock(reader.readKey(reader.loadRow(source, firstRow)), blockOffset);
    }

    int firstRow = firstBlock << SegmentFormat.BLOCK_SHIFT;
    Rows.copyKey(source.getKey(firstRow).toArray(), 0, firstKey, 0);
    Rows.copyKey(source.getKey(firstRow + rowCount - 1).toArray(), 0, lastKey, 0);
    minTimestamp = source.getMinTimestamp();
    maxTimestamp = source.getMaxTimestamp();
    return assembleSegment(collectedTimestamp);
  }

  public int getEncodedByteCount() {
    return output.position();
  }

  public boolean hasLastKey(long[] key) {
    return Rows.compareKeys(lastKey, 0, key, 0) == 0;
  }

  public void addVersion(long[] key, long version) {
    addVersion(key[0], key[1], key[2], key[3], version);
  }

  private void addVersion(long first, long second, long third, long fourth, long version) {
    long increase;
    if (first != lastKey[0]) {
      increase = first - lastKey[0];
      firstPrefixCount++;
      secondPrefixCount++;
      if (prefixHashes != null) {
        prefixHashes.add(PrefixFilter.hashPrefix(first));
        prefixHashes.add(PrefixFilter.hashPrefix(first, second));
      }
    } else if (second != lastKey[1]) {
      increase = second - lastKey[1];
      secondPrefixCount++;
      if (prefixHashes != null) {
        prefixHashes.add(PrefixFilter.hashPrefix(first, second));
      }
    } else if (third != lastKey[2]) {
      increase = third - lastKey[2];
    } else if (fourth != lastKey[3]) {
      increase = fourth - lastKey[3];
    } else if (version != lastVersion) {
      increase = lastVersion - version;
      shadowedRowCount++;
    } else {
      return;
    }
    if ((increase | first | second | third | fourth) < 0) {
      throw new IllegalArgumentException(
          "%s is negative or out of order after %s"
              .formatted(new Key(first, second, third, fourth), Key.of(lastKey, 0)));
    }
    int row = rowCount++ & SegmentFormat.BLOCK_MASK;
    firstValues[row] = lastKey[0] = first;
    secondValues[row] = lastKey[1] = second;
    thirdValues[row] = lastKey[2] = third;
    fourthValues[row] = lastKey[3] = fourth;
    versions[row] = lastVersion = version;
    if (row == SegmentFormat.BLOCK_MASK) {
      encodeBlock(BLOCK_ROW_COUNT);
    }
  }

  private void encodeBlock(int count) {
    long minVersion = Long.MAX_VALUE;
    long maxVersion = 0;
    int addCount = 0;
    for (int i = 0; i < count; i++) {
      minVersion = Math.min(minVersion, versions[i]);
      maxVersion = Math.max(maxVersion, versions[i]);
      addCount += (int) (versions[i] & 1);
    }
    retractionCount += count - addCount;
    minTimestamp = Math.min(minTimestamp, Rows.getTimestamp(minVersion));
    maxTimestamp = Math.max(maxTimestamp, Rows.getTimestamp(maxVersion));

    output = reserveBytes(output, MAX_BLOCK_BYTES);
    int blockOffset = output.position();
    output.putLong(Rows.getTimestamp(maxVersion) << 1 | (addCount < count ? 1 : 0));
    output.position(blockOffset + SegmentFormat.BLOCK_HEADER_BYTES);
    for (int column = 0, descriptor = 0; column < Rows.WIDTH; column++) {
      descriptor =
          groupedEncoder != null && column == GROUPED_COLUMN
              ? groupedEncoder.encodeBlock(
                  columns[column], columns[column - 1], descriptor, count, output, blockOffset)
              : columns[column].encodeBlock(count, output, blockOffset, groupedEncoder != null);
      output.putInt(
          blockOffset + SegmentFormat.BLOCK_DESCRIPTORS + column * Integer.BYTES, descriptor);
    }
    if (rowCount <= BLOCK_ROW_COUNT) {
      Arrays.setAll(firstKey, column -> columns[column].values[0]);
    }
    indexBlock(
        new Key(firstValues[0], secondValues[0], thirdValues[0], fourthValues[0]), blockOffset);
  }

  /** Adds the block at the end of the output to the index. */
  private void indexBlock(Key blockKey, int blockOffset) {
    long[] values = blockKey.toArray();
    prefixes = reserveBytes(prefixes, SegmentFormat.PREFIX_BYTES);
    prefixes.putLong(values[0]).putLong(values[1]);
    appendEntry(
        values[2],
        values[3],
        blockOffset,
        Checksums.computeChecksum(output.array(), blockOffset, output.position() - blockOffset)
            ^ ((rowCount - 1) >>> SegmentFormat.BLOCK_SHIFT));
  }

  private void appendEntry(long third, long fourth, int blockOffset, int checksum) {
    entries = reserveBytes(entries, SegmentFormat.ENTRY_BYTES);
    entries.putLong(third).putLong(fourth);
    locations =
        reserveBytes(locations, SegmentFormat.LOCATION_BYTES).putInt(blockOffset).putInt(checksum);
    entries.putInt(encodedFirstPrefixCount).putInt(encodedSecondPrefixCount);
    encodedFirstPrefixCount = firstPrefixCount;
    encodedSecondPrefixCount = secondPrefixCount;
  }

  private long[] createFilter() {
    if (prefixHashes == null) {
      return new long[0];
    }
    long[] words = BloomFilter.createLines(prefixHashes.size(), prefixHashes::getLong);
    prefixHashes.clear();
    return words;
  }

  private void resetState() {
    FileFormat format = groupedEncoder == null ? SegmentFormat.PLAIN_FORMAT : SegmentFormat.FORMAT;
    output.clear().put(format.createHeader());
    prefixes.clear();
    locations.clear();
    Arrays.fill(firstKey, -1);
    entries.clear();
    Arrays.fill(lastKey, -1);
    rowCount = 0;
    retractionCount = 0;
    shadowedRowCount = 0;
    firstPrefixCount = 0;
    secondPrefixCount = 0;
    encodedFirstPrefixCount = 0;
    encodedSecondPrefixCount = 0;
    minTimestamp = Long.MAX_VALUE;
    maxTimestamp = 0;
  }

  private static ByteBuffer reserveBytes(ByteBuffer buffer, int byteCount) {
    return buffer.remaining() >= byteCount
        ? buffer
        : allocateBuffer(Math.addExact(buffer.capacity(), buffer.capacity())).put(buffer.flip());
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void appendChecksum(ByteBuffer buffer, int startOffset) {
    buffer.putInt(
        Checksums.computeChecksum(buffer.array(), startOffset, buffer.position() - startOffset));
  }
}
