package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.BloomFilter;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.MappedFile;

/**
 * The terms of one shard in a {@link LexiconSegment}.
 *
 * <pre>
 * terms      {@link TermBlock}s, padded to 4 bytes
 * addresses  the end of each block, relative to the terms:4; padded to 64 bytes in the file
 * filter     a {@link BloomFilter} of the terms' hashes
 * slots      a {@link SlotTable}
 * </pre>
 *
 * The addresses and the filter take 3 bytes per term. While they are in the page cache, reading a
 * term costs one disk read, finding one costs two, and an absent term usually none. A damaged
 * address fails the checksum of the block.
 */
final class SegmentRun implements TermRun {
  /** A scan requests this many terms at a time, one step before it needs them. */
  private static final int SCAN_STEP_TERM_COUNT = 4096;

  private static final int MAX_SCAN_PREFETCH_BYTES = 8 << 20;

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** The position of a run in its file. {@code termByteCount} includes the padding. */
  record Layout(int shard, long firstIndex, int termCount, long fileOffset, int termByteCount) {
    static final int SERIALIZED_SIZE = 28;

    static Layout read(ByteBuffer source) {
      return new Layout(
          source.getInt(), source.getLong(), source.getInt(), source.getLong(), source.getInt());
    }

    void write(ByteBuffer target) {
      target
          .putInt(shard)
          .putLong(firstIndex)
          .putInt(termCount)
          .putLong(fileOffset)
          .putInt(termByteCount);
    }
  }

  private final LexiconSegment segment;
  private final MappedFile file;
  private final MemorySegment memory;
  private final int shard;
  private final long firstIndex;
  private final int termCount;
  private final long termsOffset;
  private final long addressesOffset;
  private final long slotsOffset;
  private final BloomFilter filter;
  private final SlotTable slots;
  private final int filterWordCount;
  private final PrefixHashSums hashSums;

  /** A copy of the filter's words from {@link #cachedFilterOffset} on, or null. */
  private long @Nullable [] cachedFilter;

  private int cachedFilterOffset;

  SegmentRun(LexiconSegment segment, Layout layout, PrefixHashSums hashSums) {
    this.segment = segment;
    this.hashSums = hashSums;
    file = segment.getFile();
    memory = file.getMemory();
    shard = layout.shard();
    firstIndex = layout.firstIndex();
    termCount = layout.termCount();
    termsOffset = layout.fileOffset();
    addressesOffset = termsOffset + layout.termByteCount();
    long addressesEnd = getAddressOffset(Math.ceilDiv(termCount, TermBlock.TERM_COUNT));
    long filterOffset = addressesEnd + (-addressesEnd & (CheckedLines.LINE_BYTES - 1));
    int filterLineCount = BloomFilter.getLineCount(termCount);
    filter =
        new BloomFilter(new CheckedLines(file, filterOffset, filterLineCount, segment.getName()));
    filterWordCount = filter.getWordCount();
    slotsOffset = filterOffset + (long) filterLineCount * CheckedLines.LINE_BYTES;
    slots =
        new SlotTable(
            new CheckedLines(
                file, slotsOffset, SlotTable.getLineCount(termCount), segment.getName()),
            termCount);
  }

  /** Spreads a term's hash over the 64 bits that a {@link BloomFilter} uses. */
  static long getFilterHash(int hash) {
    long product = Integer.toUnsignedLong(hash) * 0x9e3779b97f4a7c15L;
    return (product ^ (product >>> 32)) * 0xbf58476d1ce4e5b9L;
  }

  LexiconSegment getSegment() {
    return segment;
  }

  int getShard() {
    return shard;
  }

  @Override
  public long getFirstIndex() {
    return firstIndex;
  }

  @Override
  public int getTermCount() {
    return termCount;
  }

  @Override
  public long getByteCount() {
    return slotsOffset
        + (long) SlotTable.getLineCount(termCount) * CheckedLines.LINE_BYTES
        - termsOffset;
  }

  int getFilterWordCount() {
    return filterWordCount;
  }

  /** Copies the filter to {@code words[offset...]} and reads it there. Precedes publication. */
  void cacheFilter(long[] words, int offset) {
    try {
      filter.copyWords(words, offset);
    } catch (CorruptDataException failure) {
      segment.reportDamage(this, failure);
      return;
    }
    cachedFilter = words;
    cachedFilterOffset = offset;
  }

  @Override
  public boolean mayContain(int hash) {
    long filterHash = getFilterHash(hash);
    if (cachedFilter != null) {
      return (BloomFilter.getBits(filterHash) & ~readCachedWord(cachedFilter, filterHash)) == 0;
    }
    try {
      return filter.mayContain(filterHash);
    } catch (CorruptDataException failure) {
      throw reportDamage(failure);
    }
  }

  @Override
  public int findTerm(byte[] bytes, int start, int end, int hash, ReadBuffers buffers) {
    return findOffset(
        hash,
        buffers,
        offset -> {
          ByteSink term = buffers.term;
          term.length = 0;
          readTerm(offset, term, buffers);
          return Arrays.equals(term.bytes, 0, term.length, bytes, start, end);
        });
  }

  @Override
  public boolean tryReadTerm(int offset, int byteLimit, ByteSink target, ReadBuffers buffers) {
    try {
      return decodeTerm(offset, byteLimit, target, buffers);
    } catch (CorruptDataException failure) {
      throw reportDamage(failure);
    }
  }

  @Override
  public long sumPrefixHashes(int prefixTermCount, ReadBuffers buffers) {
    return hashSums.sumHashes(this, prefixTermCount, buffers);
  }

  /** Reads every block, long term, filter line and slot line. */
  void verifyChecksums() {
    ReadBuffers buffers = new ReadBuffers();
    file.prefetch(termsOffset, getByteCount());
    for (int offset = 0; offset < termCount; offset++) {
      buffers.codes.length = 0;
      loadBlock(offset, buffers).copyTerm(offset & (TermBlock.TERM_COUNT - 1), buffers.codes);
    }
    filter.lines().verifyLines();
    slots.verifyLines();
  }

  long getFileOffset() {
    return termsOffset;
  }

  /** Returns the layout of a copy of this run at {@code fileOffset} of another file. */
  Layout createLayout(long fileOffset) {
    return new Layout(
        shard, firstIndex, termCount, fileOffset, (int) (addressesOffset - termsOffset));
  }

  void copyHashSums(LongArrayList target) {
    hashSums.copySums(target);
  }

  @Override
  public int findOffset(int hash, ReadBuffers buffers, IntPredicate isAccepted) {
    try {
      return slots.findOffset(hash, buffers.slotWords, isAccepted);
    } catch (CorruptDataException failure) {
      throw reportDamage(failure);
    }
  }

  private CorruptDataException reportDamage(CorruptDataException failure) {
    segment.reportDamage(this, failure);
    return new DamagedReplicaException(failure);
  }

  private TermBlock loadBlock(int offset, ReadBuffers buffers) {
    int number = offset >>> TermBlock.TERM_SHIFT;
    buffers.block.load(segment, readBlockEnd(number), number);
    return buffers.block;
  }

  private boolean decodeTerm(int offset, int byteLimit, ByteSink target, ReadBuffers buffers) {
    TermBlock block = loadBlock(offset, buffers);
    int index = offset & (TermBlock.TERM_COUNT - 1);
    if (block.isRaw(index)) {
      return block.tryCopyTerm(index, byteLimit, target);
    }
    // A term is stored in encoded form only if that is shorter.
    ByteSink codes = buffers.codes;
    codes.length = 0;
    return block.tryCopyTerm(index, byteLimit, codes)
        && segment
            .getSymbolTables()
            .getTable(block.isLiteral(index))
            .tryDecode(codes.bytes, codes.length, byteLimit, target);
  }

  /** Starts to read the addresses and the filter, which nearly every lookup needs. */
  void prefetchIndexes() {
    file.prefetch(addressesOffset, slotsOffset - addressesOffset);
  }

  @Override
  public int prefetchFilter(int hash) {
    long filterHash = getFilterHash(hash);
    return cachedFilter == null
        ? filter.touchLine(filterHash)
        : (int) readCachedWord(cachedFilter, filterHash);
  }

  @Override
  public int prefetchSlots(int hash) {
    if (file.isCacheCold()) {
      slots.prefetchSlots(hash);
      return 0;
    }
    return slots.touchSlots(hash);
  }

  @Override
  public int prefetchAddress(int offset) {
    return (int) readBlockEnd(offset >>> TermBlock.TERM_SHIFT);
  }

  @Override
  public int prefetchTerm(int offset) {
    int block = offset >>> TermBlock.TERM_SHIFT;
    // The addresses are not verified yet, so they may be anywhere.
    long end = Math.min(readBlockEnd(block), addressesOffset);
    long start = Math.clamp(readBlockEnd(block - 1), end - TermBlock.MAX_BYTES, end);
    if (file.isCacheCold()) {
      file.prefetch(start, end - start);
      return 0;
    }
    return memory.get(ValueLayout.JAVA_BYTE, start)
        + memory.get(ValueLayout.JAVA_BYTE, (start + end) >>> 1)
        + memory.get(ValueLayout.JAVA_BYTE, end - 1);
  }

  @Override
  public void prefetchScan(int firstOffset, int offset) {
    if ((offset - firstOffset) % SCAN_STEP_TERM_COUNT == 0 && file.isCacheCold()) {
      int firstBlock = offset >>> TermBlock.TERM_SHIFT;
      int lastBlock =
          (Math.min(offset + 2 * SCAN_STEP_TERM_COUNT, termCount) - 1) >>> TermBlock.TERM_SHIFT;
      long start = readBlockEnd(firstBlock - 1);
      file.prefetch(start, Math.min(readBlockEnd(lastBlock) - start, MAX_SCAN_PREFETCH_BYTES));
    }
  }

  /** Returns the unverified end of {@code block} in the file, or for -1 the start of the terms. */
  private long readBlockEnd(int block) {
    return termsOffset
        + (block < 0 ? 0 : Integer.toUnsignedLong(memory.get(INT, getAddressOffset(block))));
  }

  private long getAddressOffset(int block) {
    return addressesOffset + (long) Integer.BYTES * block;
  }

  private long readCachedWord(long[] words, long filterHash) {
    return words[cachedFilterOffset + BloomFilter.getWordIndex(filterHash, filterWordCount)];
  }
}
