package org.nunatak.storage;

import static org.nunatak.storage.SegmentFormat.BLOCK_MASK;
import static org.nunatak.storage.SegmentFormat.BLOCK_SHIFT;
import static org.nunatak.storage.SegmentFormat.ENTRY_BYTES;
import static org.nunatak.storage.SegmentFormat.FOOTER_BYTES;
import static org.nunatak.storage.SegmentFormat.PREFIX_BYTES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;

/**
 * Reads a segment in place. The index is verified on construction and each block on its first
 * access. Thread-safe.
 */
final class Segment {
  /** The heap holds the key prefix of the first block in each group of 2^{@value} blocks. */
  static final int GROUP_SHIFT = 4;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCH_BYTES = 32 * CACHE_LINE_BYTES;

  private final ByteBuffer data;
  private final int rowCount;
  private final int retractionCount;
  private final int shadowedRowCount;
  private final int filterWordCount;
  private final int prefixesOffset;
  private final int offsetsOffset;
  private final int entriesOffset;
  private final int filterOffset;
  private final long minTimestamp;
  private final long maxTimestamp;
  private final long[] groupPrefixes;

  /** One bit per block. A racing update can lose a bit, which only repeats a verification. */
  private final int[] verifiedBlocks;

  private final String name;
  private final Consumer<CorruptDataException> corruptionHandler;

  /** Opens a segment that passes the failure of a block to the handler before it throws it. */
  Segment(MemorySegment memory, String name, Consumer<CorruptDataException> corruptionHandler) {
    data = ByteBuffers.wrapMemory(memory);
    this.name = name;
    this.corruptionHandler = corruptionHandler;
    int footerOffset = data.limit() - FOOTER_BYTES;
    if (footerOffset < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException("%s has only %d bytes".formatted(name, data.limit()));
    }
    byte[] header = new byte[FileFormat.HEADER_BYTES];
    data.get(0, header);
    SegmentFormat.FORMAT.checkHeader(header, name);
    minTimestamp = data.getLong(footerOffset + 32);
    maxTimestamp = data.getLong(footerOffset + 40);
    rowCount = data.getInt(footerOffset + 56);
    retractionCount = data.getInt(footerOffset + 60);
    shadowedRowCount = data.getInt(footerOffset + 64);
    filterWordCount = data.getInt(footerOffset + 68);
    int blockCount = SegmentFormat.getBlockCount(rowCount);
    filterOffset = footerOffset - Math.clamp(filterWordCount, 0, footerOffset / 8) * Long.BYTES;
    entriesOffset = filterOffset - (blockCount + 1) * ENTRY_BYTES;
    offsetsOffset = entriesOffset - (blockCount + 1) * Integer.BYTES;
    prefixesOffset = offsetsOffset - blockCount * PREFIX_BYTES;
    if (prefixesOffset < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException(
          "%s cannot hold %d rows and %d filter words".formatted(name, rowCount, filterWordCount));
    }
    verifyIndex();
    verifiedBlocks = new int[blockCount / Integer.SIZE + 1];
    groupPrefixes = new long[2 * Math.ceilDiv(blockCount, 1 << GROUP_SHIFT)];
    for (int i = 0; i < groupPrefixes.length; i++) {
      groupPrefixes[i] = readFirstKey((i / 2) << GROUP_SHIFT, i % 2);
    }
  }

  /** Opens a segment whose corruption is reported only by the exception. */
  Segment(MemorySegment memory, String name) {
    this(memory, name, _ -> {});
  }

  /** Opens a segment from another node and verifies all its blocks. */
  static Segment verifyReceivedBytes(byte[] bytes) {
    try {
      Segment segment = new Segment(MemorySegment.ofArray(bytes), "received segment");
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
    return data.getLong(data.limit() - FOOTER_BYTES + 48);
  }

  long getByteCount() {
    return data.limit();
  }

  /** Returns false only if no key has the prefix that {@link PrefixFilter} hashed. */
  boolean mayContainPrefix(long prefixHash) {
    if (filterWordCount == 0 || prefixHash == PrefixFilter.NO_PREFIX) {
      return true;
    }
    return (PrefixFilter.getBits(prefixHash) & ~readFilterWord(prefixHash)) == 0;
  }

  /** Returns the key of {@code row}, which for the first and last row reads only the index. */
  Key getKey(int row) {
    long[] key = new long[Rows.KEY_WIDTH];
    for (int column = 0; column < key.length; column++) {
      if (row == rowCount - 1) {
        key[column] = data.getLong(data.limit() - FOOTER_BYTES + column * Long.BYTES);
      } else if ((row & BLOCK_MASK) == 0) {
        key[column] = readFirstKey(row >>> BLOCK_SHIFT, column);
      } else {
        key[column] = readValue(openBlock(row >>> BLOCK_SHIFT), column, row & BLOCK_MASK);
      }
    }
    return Key.of(key, 0);
  }

  /** Returns whether the first key of {@code block} is less than {@code key}. */
  boolean isFirstKeyBelow(int block, long[] key) {
    return compareFirstKey(block, key) < 0;
  }

  /** Returns -1 if {@link #isFirstKeyBelow} and otherwise 0, without an unpredictable branch. */
  int compareFirstKey(int block, long[] key) {
    long first = readFirstKey(block, 0);
    long second = readFirstKey(block, 1);
    if ((key[2] | key[3]) != 0 && first == key[0] && second == key[1]) {
      return comparePairs(readFirstKey(block, 2), readFirstKey(block, 3), key[2], key[3]);
    }
    return comparePairs(first, second, key[0], key[1]);
  }

  /** Like {@link #compareFirstKey}, for the first block of {@code group}. */
  int compareGroupKey(int group, long[] key) {
    long first = groupPrefixes[2 * group];
    long second = groupPrefixes[2 * group + 1];
    if ((key[2] | key[3]) != 0 && first == key[0] && second == key[1]) {
      return compareFirstKey(group << GROUP_SHIFT, key);
    }
    return comparePairs(first, second, key[0], key[1]);
  }

  /**
   * Reads the index entries of some blocks with independent loads, so that their cache misses
   * overlap. The caller must store the result, or the compiler removes the loads.
   */
  int prefetchIndex(int firstBlock, int lastBlock) {
    return prefetchBytes(
            prefixesOffset + firstBlock * PREFIX_BYTES,
            prefixesOffset + (lastBlock + 1) * PREFIX_BYTES)
        + getBlockOffset(firstBlock)
        + getBlockOffset(lastBlock + 1)
        + verifiedBlocks[firstBlock >>> 5];
  }

  /** Like {@link #prefetchIndex}, for the contents of {@code block}. */
  int prefetchBlock(int block) {
    int offset = getBlockOffset(block);
    return prefetchBytes(offset, Math.min(getBlockOffset(block + 1), offset + MAX_PREFETCH_BYTES));
  }

  /** Returns the offset of {@code block}, which it verifies on the first call. */
  int openBlock(int block) {
    if ((verifiedBlocks[block >>> 5] & (1 << block)) == 0) {
      verifyBlock(block);
    }
    return getBlockOffset(block);
  }

  void verifyIndex() {
    int checksumOffset = data.limit() - Integer.BYTES;
    verifyChecksum(prefixesOffset, checksumOffset, data.getInt(checksumOffset));
  }

  /** Makes the next access to each block verify it again. */
  void forgetVerifications() {
    Arrays.fill(verifiedBlocks, 0);
  }

  /** Verifies the blocks of the rows [fromRow, toRow), which also brings them into memory. */
  void verifyRows(int fromRow, int toRow) {
    for (int block = fromRow >>> BLOCK_SHIFT; block < SegmentFormat.getBlockCount(toRow); block++) {
      verifyBlock(block);
    }
  }

  long getBlockMaxTimestamp(int blockOffset) {
    return data.getLong(blockOffset) >>> 1;
  }

  boolean hasBlockRetraction(int blockOffset) {
    return (data.getLong(blockOffset) & 1) != 0;
  }

  long readValue(int blockOffset, int column, int blockRow) {
    return PackedColumn.readValue(data, blockOffset, readDescriptor(blockOffset, column), blockRow);
  }

  void decodeColumn(
      int blockOffset, int column, int blockRow, int count, long[] target, int offset) {
    int descriptor = readDescriptor(blockOffset, column);
    PackedColumn.decodeValues(data, blockOffset, descriptor, blockRow, count, target, offset);
  }

  /** Searches {@code column} and the next one as {@link PackedColumn#findPair} does. */
  int findPair(int blockOffset, int column, long majorValue, long minorValue, int from, int to) {
    return PackedColumn.findPair(
        data,
        blockOffset,
        readDescriptor(blockOffset, column),
        readDescriptor(blockOffset, column + 1),
        majorValue,
        minorValue,
        from,
        to);
  }

  /** Returns the number of distinct prefixes of one or two columns in the preceding blocks. */
  int getPrefixCountBefore(int block, int prefixLength) {
    return readEntry(block, SegmentFormat.ENTRY_PREFIX_COUNTS + (prefixLength - 1) * Integer.BYTES);
  }

  private static int comparePairs(
      long leftMajor, long leftMinor, long rightMajor, long rightMinor) {
    return (int) ((leftMajor - rightMajor + ((leftMinor - rightMinor) >> 63)) >> 63);
  }

  private int prefetchBytes(int startOffset, int endOffset) {
    int sum = data.get(endOffset - 1);
    for (int offset = startOffset; offset < endOffset; offset += CACHE_LINE_BYTES) {
      sum += data.get(offset);
    }
    return sum;
  }

  private long readFilterWord(long prefixHash) {
    return data.getLong(
        filterOffset + PrefixFilter.getWordIndex(prefixHash, filterWordCount) * Long.BYTES);
  }

  private long readFirstKey(int block, int column) {
    return data.getLong(
        column < 2
            ? prefixesOffset + block * PREFIX_BYTES + column * Long.BYTES
            : entriesOffset + block * ENTRY_BYTES + (column - 2) * Long.BYTES);
  }

  private int getBlockOffset(int block) {
    return data.getInt(offsetsOffset + block * Integer.BYTES);
  }

  private int readEntry(int block, int field) {
    return data.getInt(entriesOffset + block * ENTRY_BYTES + field);
  }

  private int readDescriptor(int blockOffset, int column) {
    return data.getInt(blockOffset + SegmentFormat.BLOCK_DESCRIPTORS + column * Integer.BYTES);
  }

  private void verifyBlock(int block) {
    try {
      verifyChecksum(
          getBlockOffset(block),
          getBlockOffset(block + 1),
          readEntry(block, SegmentFormat.ENTRY_CHECKSUM));
    } catch (CorruptDataException failure) {
      corruptionHandler.accept(failure);
      throw failure;
    }
    verifiedBlocks[block >>> 5] |= 1 << block;
  }

  private void verifyChecksum(int startOffset, int endOffset, int expectedChecksum) {
    if (startOffset < 0 || endOffset < startOffset || endOffset > data.limit()) {
      throw new CorruptDataException(
          "%s has no bytes from offset %d to %d".formatted(name, startOffset, endOffset));
    }
    // A checksum over mapped memory would lock its arena, which all threads share.
    byte[] bytes = new byte[endOffset - startOffset];
    data.get(startOffset, bytes);
    Checksums.verifyChecksum(
        expectedChecksum, Checksums.computeChecksum(bytes, 0, bytes.length), name, startOffset);
  }
}
