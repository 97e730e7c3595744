package org.nunatak.query.exchange;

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

  /** Appends the blocks in {@code page[0..length)}. */
  public synchronized void appendBlocks(long[] page, int length) {
    words.ensureCapacity(wordCount + length);
    for (int i = 0; i < length; i++) {
      words.setValue(wordCount + i, page[i]);
    }
    wordCount += length;
    for (int start = 0; start < length; start += BlockCodec.getWordCount(page[start])) {
      rowCount += BlockCodec.getRowCount(page[start]);
    }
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
