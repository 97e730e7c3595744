package org.nunatak.query.exchange;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.memory.MemoryAccount;

/**
 * Blocks that wait for their receivers. They count as query memory, and are stored in chunks that
 * spill one by one, however many destinations they have. Thread-safe; appends precede all reads.
 */
public final class BlockBuffer implements AutoCloseable {
  /** A page ends with the block that reaches this size, 1 MiB. */
  public static final int PAGE_WORD_COUNT = 1 << 17;

  /** 8 MiB. Smaller buffers double with each chunk. */
  private static final long MAX_CHUNK_WORD_COUNT = 1 << 20;

  private static final int BLOCKS_PER_RESERVATION = 256;

  /** Two longs in lists that may be half empty. */
  private static final long INDEX_BYTES_PER_BLOCK = 32;

  /** The blocks for one destination. */
  private static final class BlockIndex {
    /** The chunk of each block in the high 32 bits, and its position there in the low ones. */
    final LongArrayList positions = new LongArrayList();

    /** The words of the destination before each block. */
    final LongArrayList offsets = new LongArrayList();

    long wordCount;
    long rowCount;
  }

  private final QueryMemory memory;
  private final List<LongStore> chunks = new ArrayList<>();
  private final MemoryAccount indexAccount;
  private final List<BlockIndex> indexesByDestination = new ArrayList<>();
  private long wordCount;
  private int lastChunkWordCount;
  private long blockCount;

  public BlockBuffer(QueryMemory memory) {
    this.memory = memory;
    indexAccount = memory.getResidentAccount();
  }

  public synchronized long getRowCount() {
    return Arrays.stream(listRowCounts()).sum();
  }

  /**
   * Returns the rows of each destination up to the last that has any, and at least of the first.
   */
  public synchronized long[] listRowCounts() {
    return listCounts(index -> index.rowCount);
  }

  /** Returns the words of the destinations of {@link #listRowCounts}. */
  public synchronized long[] listWordCounts() {
    return listCounts(index -> index.wordCount);
  }

  private long[] listCounts(ToLongFunction<BlockIndex> counter) {
    return indexesByDestination.isEmpty()
        ? new long[1]
        : indexesByDestination.stream().mapToLong(counter).toArray();
  }

  /** Appends the blocks in {@code page[0..length)}, each for the destination in its header. */
  public void appendBlocks(long[] page, int length) {
    LongStore chunk;
    int start;
    synchronized (this) {
      chunk = reserveChunk(length);
      start = lastChunkWordCount;
      lastChunkWordCount += length;
      wordCount += length;
      for (int block = 0; block < length; block += BlockCodec.getWordCount(page[block])) {
        indexBlock(page[block], (chunks.size() - 1L) << Integer.SIZE | (start + block));
      }
    }
    chunk.setValues(start, page, length);
  }

  /** Returns the last chunk, which then has room for {@code length} more words. */
  private LongStore reserveChunk(int length) {
    if (chunks.isEmpty() || (long) lastChunkWordCount + length > chunks.getLast().getCapacity()) {
      chunks.add(
          LongStore.createUninitialized(
              memory, Math.max(length, Math.min(wordCount, MAX_CHUNK_WORD_COUNT))));
      lastChunkWordCount = 0;
    }
    return chunks.getLast();
  }

  private void indexBlock(long header, long position) {
    if ((blockCount + 1) % BLOCKS_PER_RESERVATION == 0) {
      indexAccount.reserveBytes(BLOCKS_PER_RESERVATION * INDEX_BYTES_PER_BLOCK);
    }
    blockCount++;
    while (indexesByDestination.size() <= BlockCodec.getDestination(header)) {
      indexesByDestination.add(new BlockIndex());
    }
    BlockIndex index = indexesByDestination.get(BlockCodec.getDestination(header));
    index.positions.add(position);
    index.offsets.add(index.wordCount);
    index.wordCount += BlockCodec.getWordCount(header);
    index.rowCount += BlockCodec.getRowCount(header);
  }

  /**
   * Returns whole blocks from the word {@code offset} on, until they reach {@code pageWordCount}.
   * The offset counts the words of the destinations from {@code destination} to {@code
   * destinationLimit}, exclusive, by buffer and then by destination. No buffer may change
   * meanwhile.
   */
  public static long[] readPage(
      List<BlockBuffer> buffers,
      int destination,
      int destinationLimit,
      long offset,
      int pageWordCount) {
    List<long[]> parts = new ArrayList<>();
    long remainingOffset = offset;
    int length = 0;
    for (BlockBuffer buffer : buffers) {
      for (int index = destination; index < destinationLimit && length < pageWordCount; index++) {
        long wordCount = buffer.getWordCount(index);
        if (remainingOffset < wordCount) {
          parts.add(buffer.readBlocks(index, remainingOffset, pageWordCount - length));
          length += parts.getLast().length;
        }
        remainingOffset = Math.max(0, remainingOffset - wordCount);
      }
    }
    return parts.size() == 1 ? parts.getFirst() : Longs.concat(parts.toArray(long[][]::new));
  }

  private synchronized long getWordCount(int destination) {
    return destination < indexesByDestination.size()
        ? indexesByDestination.get(destination).wordCount
        : 0;
  }

  private synchronized long[] readBlocks(int destination, long offset, int pageWordCount) {
    BlockIndex index = indexesByDestination.get(destination);
    int firstBlock = findBlock(index, offset);
    int endBlock = findBlock(index, offset + pageWordCount);
    long endOffset =
        endBlock < index.offsets.size() ? index.offsets.getLong(endBlock) : index.wordCount;
    long[] page = new long[(int) (endOffset - offset)];
    for (int block = firstBlock, length = 0; block < endBlock; block++) {
      long position = index.positions.getLong(block);
      LongStore chunk = chunks.get((int) (position >>> Integer.SIZE));
      int start = (int) position;
      int blockWordCount = BlockCodec.getWordCount(chunk.getValue(start));
      chunk.getValues(start, page, length, blockWordCount);
      length += blockWordCount;
    }
    return page;
  }

  /** Returns the first block that starts at {@code offset} or later. */
  private static int findBlock(BlockIndex index, long offset) {
    int block = Arrays.binarySearch(index.offsets.elements(), 0, index.offsets.size(), offset);
    return block < 0 ? -block - 1 : block;
  }

  /** Returns all blocks for {@code destination}. */
  public long[] readDestination(int destination) {
    return readPage(List.of(this), destination, destination + 1, 0, Integer.MAX_VALUE);
  }

  /** Returns a supplier of all pages for the first destination, which then returns empty ones. */
  public Supplier<long[]> openPages() {
    long[] offset = {0};
    return () -> {
      long[] page = readPage(List.of(this), 0, 1, offset[0], PAGE_WORD_COUNT);
      offset[0] += page.length;
      return page;
    };
  }

  @Override
  public synchronized void close() {
    chunks.forEach(LongStore::close);
    chunks.clear();
    if (blockCount >= BLOCKS_PER_RESERVATION) {
      indexAccount.releaseBytes(
          (blockCount - blockCount % BLOCKS_PER_RESERVATION) * INDEX_BYTES_PER_BLOCK);
    }
    indexesByDestination.clear();
    wordCount = 0;
    blockCount = 0;
  }
}
