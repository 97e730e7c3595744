package org.nunatak.lexicon;

/** Consecutive terms of one shard, addressed by their offset from {@link #getFirstIndex}. */
sealed interface TermRun permits MemoryRun, SegmentRun {
  /**
   * The most terms in a run. It leaves 10 hash bits in the 32-bit slots of a {@link SegmentRun}.
   */
  int MAX_TERM_COUNT = (1 << 22) - 1;

  long getFirstIndex();

  int getTermCount();

  long getByteCount();

  default long getEndIndex() {
    return getFirstIndex() + getTermCount();
  }

  /** Returns the offset of the term in {@code bytes[start, end)}, or -1. */
  int findTerm(byte[] bytes, int start, int end, int hash, ReadBuffers buffers);

  /**
   * Appends the bytes of a term to {@code target}, and leaves any encoded form in {@code buffers}.
   */
  void readTerm(int offset, ByteSink target, ReadBuffers buffers);

  /**
   * Loads the first slot that {@link #findTerm} will probe and returns an arbitrary value. A loop
   * of these calls overlaps their cache misses.
   */
  int prefetchSlot(int hash);

  /** Like {@link #prefetchSlot}, for the address that {@link #readTerm} will read. */
  int prefetchAddress(int offset);

  /** Like {@link #prefetchSlot}, for the bytes that {@link #readTerm} will read. */
  int prefetchTerm(int offset);
}
