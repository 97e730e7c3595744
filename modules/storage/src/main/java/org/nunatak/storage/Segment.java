package org.nunatak.storage;

import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;
import static org.nunatak.storage.SegmentFormat.ENTRY_BYTES;
import static org.nunatak.storage.SegmentFormat.FOOTER_BYTES;
import static org.nunatak.storage.SegmentFormat.INT;
import static org.nunatak.storage.SegmentFormat.LONG;
import static org.nunatak.storage.SegmentFormat.PREFIX_BYTES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;

/**
 * Searches and decodes a segment in place. The index is verified on construction and each block on
 * its first access. Thread-safe.
 */
final class Segment {
  /** How many exponentially growing steps a search takes before it bisects the remainder. */
  private static final int GALLOP_STEP_COUNT = 3;

  private final MemorySegment memory;
  private final String name;
  private final Consumer<CorruptDataException> corruptionHandler;
  private final int rowCount;
  private final int retractionCount;
  private final int shadowedRowCount;
  private final int filterWordCount;
  private final long minTimestamp;
  private final long maxTimestamp;
  private final long collectedTimestamp;
  private final long prefixesOffset;
  private final long entriesOffset;
  private final long filterOffset;

  /** One bit per block. A racing update can lose a bit, which only repeats a verification. */
  private final int[] verifiedBlocks;

  /** Opens a segment whose corruption is reported only by the exception. */
  Segment(MemorySegment memory, String name) {
    this(memory, name, failure -> {});
  }

  /** Opens a segment that passes the failure of a block to the handler before it throws it. */
  Segment(MemorySegment memory, String name, Consumer<CorruptDataException> corruptionHandler) {
    this.memory = memory;
    this.name = name;
    this.corruptionHandler = corruptionHandler;
    long footerOffset = memory.byteSize() - FOOTER_BYTES;
    if (footerOffset < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException("%s has only %d bytes".formatted(name, memory.byteSize()));
    }
    SegmentFormat.FORMAT.checkHeader(
        memory.asSlice(0, FileFormat.HEADER_BYTES).toArray(ValueLayout.JAVA_BYTE), name);
    minTimestamp = memory.get(LONG, footerOffset + 32);
    maxTimestamp = memory.get(LONG, footerOffset + 40);
    collectedTimestamp = memory.get(LONG, footerOffset + 48);
    rowCount = memory.get(INT, footerOffset + 56);
    retractionCount = memory.get(INT, footerOffset + 60);
    shadowedRowCount = memory.get(INT, footerOffset + 64);
    filterWordCount = memory.get(INT, footerOffset + 68);
    int blockCount = SegmentFormat.getBlockCount(rowCount);
    filterOffset = footerOffset - (long) filterWordCount * Long.BYTES;
    entriesOffset = filterOffset - (blockCount + 1L) * ENTRY_BYTES;
    prefixesOffset = entriesOffset - (long) blockCount * PREFIX_BYTES;
    if ((rowCount | filterWordCount) < 0 || prefixesOffset < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException(
          "%s cannot hold %d rows and %d filter words".formatted(name, rowCount, filterWordCount));
    }
    long checksumOffset = memory.byteSize() - Integer.BYTES;
    verifyChecksum(prefixesOffset, checksumOffset, memory.get(INT, checksumOffset));
    verifiedBlocks = new int[blockCount / Integer.SIZE + 1];
  }

  /** Opens a segment from another node and verifies all its blocks. */
  static Segment verifyReceivedBytes(byte[] data) {
    try {
      Segment segment = new Segment(MemorySegment.ofArray(data), "received segment");
      segment.verifyRows(0, segment.rowCount);
      return segment;
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, failure.toString());
    }
  }

  int getRowCount() {
    return rowCount;
  }

  int getRetractionCount() {
    return retractionCount;
  }

  /** Returns the number of rows that follow a newer version of their key. */
  int getShadowedRowCount() {
    return shadowedRowCount;
  }

  long getMinTimestamp() {
    return minTimestamp;
  }

  long getMaxTimestamp() {
    return maxTimestamp;
  }

  long getCollectedTimestamp() {
    return collectedTimestamp;
  }

  long getByteCount() {
    return memory.byteSize();
  }

  /** Returns false only if no key has the prefix that {@link PrefixFilter} hashed. */
  boolean mayContainPrefix(long prefixHash) {
    if (filterWordCount == 0 || prefixHash == PrefixFilter.NO_PREFIX) {
      return true;
    }
    long wordIndex = PrefixFilter.getWordIndex(prefixHash, filterWordCount);
    return (PrefixFilter.getBits(prefixHash) & ~memory.get(LONG, filterOffset + wordIndex * 8))
        == 0;
  }

  /** Returns the key of {@code row}, which for the first and last row reads only the index. */
  Key getKey(int row) {
    long[] key = new long[Rows.KEY_WIDTH];
    for (int column = 0; column < key.length; column++) {
      if (row == rowCount - 1) {
        key[column] = memory.get(LONG, memory.byteSize() - FOOTER_BYTES + column * 8L);
      } else if ((row & BLOCK_MASK) == 0) {
        key[column] = readFirstKey(row >>> BLOCK_SHIFT, column);
      } else {
        key[column] = readValue(openBlock(row >>> BLOCK_SHIFT), column, row & BLOCK_MASK);
      }
    }
    return Key.of(key, 0);
  }

  /** Returns the first row in [fromRow, toRow) whose key is at least {@code key}, or toRow. */
  int findRow(long[] key, int fromRow, int toRow) {
    return fromRow >= toRow
        ? toRow
        : findRow(key, fromRow, toRow, fromRow >>> BLOCK_SHIFT, (toRow - 1) >>> BLOCK_SHIFT);
  }

  /** Like {@link #findRow}, for a result that is probably in or near the block of fromRow. */
  int findRowAhead(long[] key, int fromRow, int toRow) {
    if (fromRow >= toRow) {
      return toRow;
    }
    int lowBlock = fromRow >>> BLOCK_SHIFT;
    int highBlock = (toRow - 1) >>> BLOCK_SHIFT;
    for (int i = 0, step = 1; i < GALLOP_STEP_COUNT && lowBlock + step <= highBlock; i++) {
      if (!isFirstKeyBelow(lowBlock + step, key, 0)) {
        highBlock = lowBlock + step - 1;
        break;
      }
      lowBlock += step;
      step *= 4;
    }
    return findRow(key, fromRow, toRow, lowBlock, highBlock);
  }

  /** Like {@link #findRow}, for a result that is probably fromRow or the row after it. */
  int findAdjacentRow(long[] key, int fromRow, int toRow) {
    int row = fromRow;
    for (int scanEnd = Math.min(toRow, fromRow + 2); row < scanEnd; row++) {
      if (!isRowBelow(row, key)) {
        return row;
      }
    }
    return findRowAhead(key, row, toRow);
  }

  /** Returns whether the first key of {@code block} is less than the key at the offset. */
  boolean isFirstKeyBelow(int block, long[] keys, int keyOffset) {
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      long value = readFirstKey(block, column);
      if (value != keys[keyOffset + column]) {
        return value < keys[keyOffset + column];
      }
    }
    return false;
  }

  /** Returns the offset of {@code block}, which it verifies on the first call. */
  long openBlock(int block) {
    if ((verifiedBlocks[block >>> 5] & (1 << block)) == 0) {
      verifyBlock(block);
    }
    return readEntry(block, SegmentFormat.ENTRY_BLOCK_OFFSET);
  }

  /** Verifies the blocks of the rows [fromRow, toRow), which also brings them into memory. */
  void verifyRows(int fromRow, int toRow) {
    for (int block = fromRow >>> BLOCK_SHIFT; block < SegmentFormat.getBlockCount(toRow); block++) {
      verifyBlock(block);
    }
  }

  long getBlockMaxTimestamp(long blockOffset) {
    return memory.get(LONG, blockOffset) >>> 1;
  }

  boolean hasBlockRetraction(long blockOffset) {
    return (memory.get(LONG, blockOffset) & 1) != 0;
  }

  long readValue(long blockOffset, int column, int blockRow) {
    return PackedColumn.readValue(
        memory, blockOffset, readDescriptor(blockOffset, column), blockRow);
  }

  void decodeColumn(
      long blockOffset,
      int column,
      int blockRow,
      int count,
      long[] target,
      int offset,
      int stride) {
    int descriptor = readDescriptor(blockOffset, column);
    PackedColumn.decodeValues(
        memory, blockOffset, descriptor, blockRow, count, target, offset, stride);
  }

  /** Counts the distinct prefixes of one or two columns in the rows [fromRow, toRow). */
  int countPrefixes(int fromRow, int toRow, int prefixLength) {
    int field = SegmentFormat.ENTRY_PREFIX_COUNTS + (prefixLength - 1) * Integer.BYTES;
    int firstWholeBlock = SegmentFormat.getBlockCount(fromRow + 1);
    int lastBlock = toRow >>> BLOCK_SHIFT;
    if (firstWholeBlock >= lastBlock) {
      return fromRow == toRow ? 0 : 1 + countPrefixChanges(fromRow + 1, toRow, prefixLength);
    }
    return 1
        + countPrefixChanges(fromRow + 1, firstWholeBlock << BLOCK_SHIFT, prefixLength)
        + readEntry(lastBlock, field)
        - readEntry(firstWholeBlock, field)
        + countPrefixChanges(lastBlock << BLOCK_SHIFT, toRow, prefixLength);
  }

  private int countPrefixChanges(int fromRow, int toRow, int prefixLength) {
    int changeCount = 0;
    long previousFirst = 0;
    long previousSecond = 0;
    for (int row = fromRow - 1; row < toRow; row++) {
      long blockOffset = openBlock(row >>> BLOCK_SHIFT);
      long first = readValue(blockOffset, 0, row & BLOCK_MASK);
      long second = prefixLength > 1 ? readValue(blockOffset, 1, row & BLOCK_MASK) : 0;
      if (row >= fromRow && (first != previousFirst || second != previousSecond)) {
        changeCount++;
      }
      previousFirst = first;
      previousSecond = second;
    }
    return changeCount;
  }

  /** Searches the last block in [firstBlock, lastBlock] that can hold a key below {@code key}. */
  private int findRow(long[] key, int fromRow, int toRow, int firstBlock, int lastBlock) {
    int block = firstBlock;
    for (int high = lastBlock; block < high; ) {
      int middle = (block + high + 1) >>> 1;
      if (isFirstKeyBelow(middle, key, 0)) {
        block = middle;
      } else {
        high = middle - 1;
      }
    }
    int blockStart = block << BLOCK_SHIFT;
    int low = Math.max(fromRow - blockStart, 0);
    int high = Math.min(toRow - blockStart, BLOCK_ROW_COUNT);
    return blockStart + findBlockRow(openBlock(block), key, low, high);
  }

  private int findBlockRow(long blockOffset, long[] key, int fromRow, int toRow) {
    int lastColumn = key[3] != 0 ? 3 : key[2] != 0 ? 2 : key[1] != 0 ? 1 : 0;
    int low = fromRow;
    int high = toRow;
    for (int column = 0; ; column++) {
      int descriptor = readDescriptor(blockOffset, column);
      long value = key[column];
      low = PackedColumn.findValue(memory, blockOffset, descriptor, low, high, value);
      if (column == lastColumn
          || low == high
          || PackedColumn.readValue(memory, blockOffset, descriptor, low) != value) {
        return low;
      }
      // Most groups of equal values are short.
      int probeRow = low + 16;
      if (probeRow < high
          && PackedColumn.readValue(memory, blockOffset, descriptor, probeRow) != value) {
        high = probeRow;
      }
      high = PackedColumn.findValue(memory, blockOffset, descriptor, low + 1, high, value + 1);
    }
  }

  private boolean isRowBelow(int row, long[] key) {
    long blockOffset = openBlock(row >>> BLOCK_SHIFT);
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      long value = readValue(blockOffset, column, row & BLOCK_MASK);
      if (value != key[column]) {
        return value < key[column];
      }
    }
    return false;
  }

  private long readFirstKey(int block, int column) {
    return memory.get(
        LONG,
        column < 2
            ? prefixesOffset + (long) block * PREFIX_BYTES + column * 8L
            : entriesOffset + (long) block * ENTRY_BYTES + (column - 2) * 8L);
  }

  private int readEntry(int block, int field) {
    return memory.get(INT, entriesOffset + (long) block * ENTRY_BYTES + field);
  }

  private int readDescriptor(long blockOffset, int column) {
    return memory.get(INT, blockOffset + SegmentFormat.BLOCK_DESCRIPTORS + column * 4L);
  }

  private void verifyBlock(int block) {
    try {
      verifyChecksum(
          readEntry(block, SegmentFormat.ENTRY_BLOCK_OFFSET),
          readEntry(block + 1, SegmentFormat.ENTRY_BLOCK_OFFSET),
          readEntry(block, SegmentFormat.ENTRY_CHECKSUM));
    } catch (CorruptDataException failure) {
      corruptionHandler.accept(failure);
      throw failure;
    }
    verifiedBlocks[block >>> 5] |= 1 << block;
  }

  private void verifyChecksum(long startOffset, long endOffset, int expectedChecksum) {
    byte[] bytes =
        memory.asSlice(startOffset, endOffset - startOffset).toArray(ValueLayout.JAVA_BYTE);
    Checksums.verifyChecksum(
        expectedChecksum, Checksums.computeChecksum(bytes, 0, bytes.length), name, startOffset);
  }
}
