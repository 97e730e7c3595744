package org.nunatak.lexicon;

import java.util.function.IntPredicate;
import org.nunatak.term.TermBytes;

/** Consecutive terms of one shard, addressed by their offset from {@link #getFirstIndex}. */
sealed interface TermRun permits MemoryRun, SegmentRun {
  /** The most terms in a run. It leaves 10 hash bits in the 32-bit slots of a {@link SlotTable}. */
  int MAX_TERM_COUNT = (1 << 22) - 1;

  long getFirstIndex();

  int getTermCount();

  long getByteCount();

  default long getEndIndex() {
    return getFirstIndex() + getTermCount();
  }

  /** Returns false only if no term has {@code hash}. */
  boolean mayContain(int hash);

  /** Returns the offset of the term in {@code bytes[start, end)}, or -1. */
  int findTerm(byte[] bytes, int start, int end, int hash, ReadBuffers buffers);

  /** Returns the first offset that may have {@code hash} and that {@code isAccepted}, or -1. */
  int findOffset(int hash, ReadBuffers buffers, IntPredicate isAccepted);

  /**
   * Appends the bytes of a term to {@code target}, and leaves any encoded form in {@code buffers}.
   */
  default void readTerm(int offset, ByteSink target, ReadBuffers buffers) {
    tryReadTerm(offset, Integer.MAX_VALUE, target, buffers);
  }

  /**
   * Like {@link #readTerm}, but returns false and appends nothing if the term has more than {@code
   * byteLimit} bytes. It allocates little more than that limit.
   */
  boolean tryReadTerm(int offset, int byteLimit, ByteSink target, ReadBuffers buffers);

  /** Returns the part of {@link ShardDigest#hashSum} for the first {@code termCount} terms. */
  long sumPrefixHashes(int termCount, ReadBuffers buffers);

  /** Like {@link #sumPrefixHashes}, by reading the terms in {@code [firstOffset, endOffset)}. */
  default long hashTerms(int firstOffset, int endOffset, ReadBuffers buffers) {
    ByteSink term = buffers.term;
    long hashSum = 0;
    for (int offset = firstOffset; offset < endOffset; offset++) {
      term.length = 0;
      readTerm(offset, term, buffers);
      hashSum +=
          ShardDigest.hashEntry(
              getFirstIndex() + offset, TermBytes.computeHash(term.bytes, 0, term.length));
    }
    return hashSum;
  }

  /**
   * Loads the memory that {@link #mayContain} will read and returns an arbitrary value. A loop of
   * these calls overlaps their cache misses, and their disk reads if the page cache is cold.
   */
  int prefetchFilter(int hash);

  /** Like {@link #prefetchFilter}, for the first slots that {@link #findTerm} will probe. */
  int prefetchSlots(int hash);

  /** Like {@link #prefetchFilter}, for the address that {@link #readTerm} will read. */
  int prefetchAddress(int offset);

  /** Like {@link #prefetchFilter}, for the bytes that {@link #readTerm} will read. */
  int prefetchTerm(int offset);

  /** Reads ahead for a reader that began at {@code firstOffset} and is now at {@code offset}. */
  default void prefetchScan(int firstOffset, int offset) {}
}
