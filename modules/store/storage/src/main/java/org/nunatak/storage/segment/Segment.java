package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.ENTRY_BYTES;
import static org.nunatak.storage.segment.SegmentFormat.FOOTER_BYTES;
import static org.nunatak.storage.segment.SegmentFormat.LOCATION_BYTES;
import static org.nunatak.storage.segment.SegmentFormat.PREFIX_BYTES;

import com.google.common.base.Suppliers;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BloomFilter;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.MappedFile;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.Rows;

/**
 * The metadata, index and filter of a segment. The footer is verified once and kept on the heap.
 * Blocks and filter lines are verified on every read. The index is verified once, and can change
 * afterwards, so {@link SegmentSearch} treats it as a hint. Thread-safe.
 */
public final class Segment {
  /** The heap holds the key prefix of the first block in each group of 2^{@value} blocks. */
  static final int GROUP_SHIFT = 4;

  private static final int CACHE_LINE_BYTES = 64;

  private final MappedFile file;
  private final ByteBuffer data;
  private final @Nullable BloomFilter filter;
  private final boolean isCompact;
  private final int rowCount;
  private final int retractionCount;
  private final int shadowedRowCount;
  private final int prefixesOffset;
  private final int termsOffset;
  private final int locationsOffset;
  private final int entriesOffset;
  private final long minTimestamp;
  private final long maxTimestamp;
  private final long collectedTimestamp;
  private final int fingerprint;
  private final long[] firstKey = new long[Rows.KEY_WIDTH];
  private final long[] lastKey = new long[Rows.KEY_WIDTH];
  private final long[] groupPrefixes;
  private final Supplier<ZoneMap> zoneMap = Suppliers.memoize(() -> new ZoneMap(this));
  private final Supplier<Optional<TermSection>> termSection;
  private final String name;
  private final @Nullable Consumer<CorruptDataException> corruptionHandler;

  /** Opens a segment that passes damage found by a later read to the handler before it throws. */
  public Segment(
      MappedFile file, String name, @Nullable Consumer<CorruptDataException> corruptionHandler) {
    this.file = file;
    data = ByteBuffers.wrapMemory(file.getMemory());
    this.name = name;
    this.corruptionHandler = corruptionHandler;
    int footerOffset = data.limit() - FOOTER_BYTES;
    if (footerOffset < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException("%s has only %d bytes".formatted(name, data.limit()));
    }
    isCompact =
        SegmentFormat.FORMAT.checkHeader(copyBytes(0, FileFormat.HEADER_BYTES), name)
            > SegmentFormat.PLAIN_FORMAT.version();
    ByteBuffer footer = copyVerifiedBytes(footerOffset, data.limit());
    Arrays.setAll(firstKey, _ -> footer.getLong());
    Arrays.setAll(lastKey, _ -> footer.getLong());
    minTimestamp = footer.getLong();
    maxTimestamp = footer.getLong();
    collectedTimestamp = footer.getLong();
    rowCount = footer.getInt();
    retractionCount = footer.getInt();
    shadowedRowCount = footer.getInt();
    int filterLineCount = footer.getInt();
    prefixesOffset = footer.getInt();
    int blockCount = SegmentFormat.getBlockCount(rowCount);
    locationsOffset = prefixesOffset + blockCount * PREFIX_BYTES;
    entriesOffset = locationsOffset + (blockCount + 1) * LOCATION_BYTES;
    int filterOffset = footerOffset - filterLineCount * CheckedLines.LINE_BYTES;
    filter =
        filterLineCount == 0
            ? null
            : new BloomFilter(new CheckedLines(file, filterOffset, filterLineCount, name));
    if (file.isCacheCold()) {
      file.prefetch(prefixesOffset, filterOffset - prefixesOffset);
    }
    ByteBuffer index = copyVerifiedBytes(prefixesOffset, filterOffset);
    fingerprint =
        31 * index.getInt(index.limit() - Integer.BYTES)
            + footer.getInt(footer.limit() - Integer.BYTES);
    termsOffset = index.getInt(locationsOffset - prefixesOffset + blockCount * LOCATION_BYTES);
    termSection =
        Suppliers.memoize(
            () -> Optional.ofNullable(TermSection.open(this, termsOffset, prefixesOffset)));
    groupPrefixes = new long[2 * Math.ceilDiv(blockCount, 1 << GROUP_SHIFT)];
    Arrays.setAll(
        groupPrefixes,
        i -> index.getLong(((i / 2) << GROUP_SHIFT) * PREFIX_BYTES + i % 2 * Long.BYTES));
  }

  /** Opens a segment whose corruption is reported only by the exception. */
  public Segment(MemorySegment memory, String name) {
    this(MappedFile.wrap(memory), name, null);
  }

  /** Opens a segment from another node and verifies all its blocks. */
  public static Segment verifyReceivedBytes(byte[] bytes) {
    try {
      Segment segment = new Segment(MemorySegment.ofArray(bytes), "received segment");
      segment.verifyBlocks();
      return segment;
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      throw new StoreException(StoreException.Code.INVALID_INPUT, failure.toString());
    }
  }

  public ZoneMap getZoneMap() {
    return zoneMap.get();
  }

  /** Returns whether the blocks may use the encodings of version 3. */
  public boolean isCompact() {
    return isCompact;
  }

  /** Returns whether the segment stores terms with its rows. */
  public boolean hasTerms() {
    return termSection.get().isPresent();
  }

  @Nullable TermSection getTermSection() {
    return termSection.get().orElse(null);
  }

  int getTermsOffset() {
    return termsOffset;
  }

  int getIndexOffset() {
    return prefixesOffset;
  }

  /** Returns the checksum that the index has for {@code block}. */
  int getBlockChecksum(int block) {
    return data.getInt(locationsOffset + block * LOCATION_BYTES + Integer.BYTES) ^ block;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getRetractionCount() {
    return retractionCount;
  }

  /** Returns the number of rows that follow a newer version of their key. */
  public int getShadowedRowCount() {
    return shadowedRowCount;
  }

  public long getMinTimestamp() {
    return minTimestamp;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  long getCollectedTimestamp() {
    return collectedTimestamp;
  }

  public long getByteCount() {
    return data.limit();
  }

  /** Returns a hash of the contents, which combines the checksums of the index and the footer. */
  public int getFingerprint() {
    return fingerprint;
  }

  /** Returns false only if no key has the prefix that {@link PrefixFilter} hashed. */
  public boolean mayContainPrefix(long prefixHash) {
    try {
      return filter == null
          || prefixHash == PrefixFilter.NO_PREFIX
          || filter.mayContain(prefixHash);
    } catch (CorruptDataException failure) {
      throw handleCorruption(failure);
    } catch (InternalError failure) {
      throw reportUnreadablePage(failure);
    }
  }

  /** Returns the key of {@code row}, which for the first and last row reads nothing. */
  public Key getKey(int row) {
    if (row == 0 || row == rowCount - 1) {
      return Key.of(row == 0 ? firstKey : lastKey, 0);
    }
    Block block = new Block();
    return block.readKey(block.loadRow(this, row));
  }

  boolean isLastKeyBelow(long[] key) {
    return Rows.compareKeys(lastKey, 0, key, 0) < 0;
  }

  /**
   * Returns -1 if the index has a first key of {@code block} below {@code key} and otherwise 0,
   * without an unpredictable branch.
   */
  int compareFirstKey(int block, long[] key) {
    int offset = prefixesOffset + block * PREFIX_BYTES;
    long first = data.getLong(offset);
    long second = data.getLong(offset + Long.BYTES);
    if ((key[2] | key[3]) != 0 && first == key[0] && second == key[1]) {
      int entry = entriesOffset + block * ENTRY_BYTES;
      return comparePairs(data.getLong(entry), data.getLong(entry + Long.BYTES), key[2], key[3]);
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
  int touchIndex(int firstBlock, int lastBlock) {
    int endOffset = prefixesOffset + (lastBlock + 1) * PREFIX_BYTES;
    int sum =
        data.get(endOffset - 1)
            + getBlockOffset(firstBlock)
            + getBlockOffset((firstBlock + lastBlock) >>> 1)
            + getBlockOffset(lastBlock + 1);
    for (int offset = prefixesOffset + firstBlock * PREFIX_BYTES;
        offset < endOffset;
        offset += CACHE_LINE_BYTES) {
      sum += data.get(offset);
    }
    return sum;
  }

  public boolean isCacheCold() {
    return file.isCacheCold();
  }

  /** Starts to read the blocks in [firstBlock, blockLimit) from the disk. */
  public void prefetchBlocks(int firstBlock, int blockLimit) {
    int offset = getBlockOffset(firstBlock);
    file.prefetch(offset, (long) getBlockOffset(blockLimit) - offset);
  }

  /** Returns a verified copy of {@code block}, in {@code buffer} if that is large enough. */
  byte[] copyBlock(int block, byte[] buffer) {
    try {
      return copyVerifiedBlock(block, buffer);
    } catch (CorruptDataException failure) {
      throw handleCorruption(failure);
    } catch (InternalError failure) {
      throw reportUnreadablePage(failure);
    }
  }

  /** Returns the size of {@code block}, which only a later {@link #copyBlock} verifies. */
  int getBlockByteCount(int block) {
    return getBlockOffset(block + 1) - getBlockOffset(block);
  }

  private byte[] copyVerifiedBlock(int block, byte[] buffer) {
    int offset = getBlockOffset(block);
    int length = getBlockByteCount(block);
    if (offset < 0
        || length <= 0
        || length > Math.min(SegmentFormat.MAX_BLOCK_BYTES, prefixesOffset - offset)) {
      throw new CorruptDataException(
          "%s: block %d has offset %d, length %d".formatted(name, block, offset, length));
    }
    // Codes are read 8 bytes at a time. The rest of the slack is for the following blocks.
    byte[] copy =
        buffer.length >= length + Long.BYTES ? buffer : new byte[length + length / 8 + Long.BYTES];
    data.get(offset, copy, 0, length);
    Checksums.verifyChecksum(
        getBlockChecksum(block), Checksums.computeChecksum(copy, 0, length), name, offset);
    return copy;
  }

  /** Verifies all blocks, which also brings them into memory. */
  public void verifyBlocks() {
    int blockCount = SegmentFormat.getBlockCount(rowCount);
    prefetchBlocks(0, blockCount);
    Block block = new Block();
    for (int index = 0; index < blockCount; index++) {
      block.load(this, index);
    }
  }

  public void verifyFilter() {
    if (filter != null) {
      filter.lines().verifyLines();
    }
  }

  /** Returns the unverified number of distinct prefixes of 1 or 2 columns before {@code block}. */
  int getPrefixCountBefore(int block, int prefixLength) {
    return data.getInt(
        entriesOffset
            + block * ENTRY_BYTES
            + SegmentFormat.ENTRY_PREFIX_COUNTS
            + (prefixLength - 1) * Integer.BYTES);
  }

  /** Reports damage to the handler, and returns the exception to throw. */
  CorruptDataException reportCorruption(String description) {
    return handleCorruption(new CorruptDataException("%s: %s".formatted(name, description)));
  }

  /** The JVM reports a disk error or a truncated file under a mapping as {@code failure}. */
  CorruptDataException reportUnreadablePage(InternalError failure) {
    return reportCorruption("cannot read a page: " + failure.getMessage());
  }

  private CorruptDataException handleCorruption(CorruptDataException failure) {
    if (corruptionHandler == null) {
      return failure;
    }
    corruptionHandler.accept(failure);
    return new DamagedReplicaException(failure);
  }

  private static int comparePairs(
      long leftMajor, long leftMinor, long rightMajor, long rightMinor) {
    return (int) ((leftMajor - rightMajor + ((leftMinor - rightMinor) >> 63)) >> 63);
  }

  private int getBlockOffset(int block) {
    return data.getInt(locationsOffset + block * LOCATION_BYTES);
  }

  /** Copies a range that ends with the checksum of its other bytes. */
  ByteBuffer copyVerifiedBytes(int startOffset, int endOffset) {
    byte[] bytes = copyBytes(startOffset, endOffset);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.length - Integer.BYTES;
    if (length < 0) {
      throw new CorruptDataException(
          "%s has no checksum at offset %d".formatted(name, startOffset));
    }
    Checksums.verifyChecksum(
        buffer.getInt(length), Checksums.computeChecksum(bytes, 0, length), name, startOffset);
    return buffer;
  }

  byte[] copyBytes(int startOffset, int endOffset) {
    if (startOffset < 0 || endOffset < startOffset || endOffset > data.limit()) {
      throw new CorruptDataException(
          "%s has no bytes from offset %d to %d".formatted(name, startOffset, endOffset));
    }
    byte[] bytes = new byte[endOffset - startOffset];
    data.get(startOffset, bytes);
    return bytes;
  }
}
