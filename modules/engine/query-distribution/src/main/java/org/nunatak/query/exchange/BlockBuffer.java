package org.nunatak.query.exchange;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;

/** Blocks that wait for their receiver. They count as query memory and can spill. Thread-safe. */
public final class BlockBuffer implements AutoCloseable {
  /** A page ends with the block that reaches this size, 1 MiB. */
  public static final int PAGE_WORD_COUNT = 1 << 17;

  private final LongStore words;
  private long wordCount;
  private long rowCount;

  public BlockBuffer(QueryMemory memory) {
    words = new LongStore(memory, 0);
  }

  public synchronized long getWordCount() {
    return wordCount;
  }

  public synchronized long getRowCount() {
    return rowCount;
  }

  /** Appends the blocks in {@code page[start..end)}. */
  public synchronized void appendBlocks(long[] page, int start, int end) {
    words.ensureCapacity(wordCount + end - start);
    for (int i = 0; i < end - start; i++) {
      words.setValue(wordCount + i, page[start + i]);
    }
    wordCount += end - start;
    for (int block = start; block < end; block += BlockCodec.getWordCount(page[block])) {
      rowCount += BlockCodec.getRowCount(page[block]);
    }
  }

  /** Appends each block of {@code page} to the buffer of its destination. */
  public static void distributeBlocks(long[] page, List<BlockBuffer> buffersByDestination) {
    for (int start = 0, end; start < page.length; start = end) {
      end = start + BlockCodec.getWordCount(page[start]);
      buffersByDestination
          .get(BlockCodec.getDestination(page[start]))
          .appendBlocks(page, start, end);
    }
  }

  /** Reads a page of the concatenation of {@code buffers}, which must not change meanwhile. */
  public static long[] readConcatenatedPage(
      List<BlockBuffer> buffers, long offset, int pageWordCount) {
    List<long[]> parts = new ArrayList<>();
    long bufferOffset = offset;
    int length = 0;
    for (BlockBuffer buffer : buffers) {
      parts.add(buffer.readPage(bufferOffset, pageWordCount - length));
      length += parts.getLast().length;
      bufferOffset = Math.max(0, bufferOffset - buffer.getWordCount());
    }
    return parts.size() == 1 ? parts.getFirst() : Longs.concat(parts.toArray(long[][]::new));
  }

  /**
   * Returns whole blocks from the word {@code offset} on, until they reach {@code pageWordCount}.
   */
  public synchronized long[] readPage(long offset, int pageWordCount) {
    int length = 0;
    while (offset + length < wordCount && length < pageWordCount) {
      length += BlockCodec.getWordCount(words.getValue(offset + length));
    }
    long[] page = new long[length];
    for (int i = 0; i < length; i++) {
      page[i] = words.getValue(offset + i);
    }
    return page;
  }

  /** Returns a supplier of all pages, which then returns empty ones. */
  public Supplier<long[]> openPages() {
    long[] offset = {0};
    return () -> {
      long[] page = readPage(offset[0], PAGE_WORD_COUNT);
      offset[0] += page.length;
      return page;
    };
  }

  @Override
  public synchronized void close() {
    words.close();
    wordCount = 0;
  }
}
