package org.nunatak.expression;

/** Provides the memory for the text that one query computes. Thread-safe. */
@FunctionalInterface
public interface TermMemory {
  /** A zero-filled array of longs. */
  interface Block {
    /** Returns a block on the heap that no limit accounts for. */
    static Block allocateOnHeap(long byteCount) {
      return allocateOnHeap(byteCount, () -> {});
    }

    /** Returns a block on the heap whose {@link #releaseMemory} runs {@code releaser}. */
    static Block allocateOnHeap(long byteCount, Runnable releaser) {
      return new HeapBlock(byteCount, releaser);
    }

    long getWord(long index);

    void setWord(long index, long value);

    /** Copies {@code length} bytes that start at a word to the start of {@code target}. */
    void readBytes(long wordIndex, byte[] target, int length);

    /**
     * Stores {@code source[start, end)} in the words from {@code wordIndex} on, which must be 0.
     */
    void writeBytes(long wordIndex, byte[] source, int start, int end);

    /** Frees the block before the query ends. */
    void releaseMemory();
  }

  /** Returns at least {@code byteCount} bytes, or throws a {@code LIMIT_EXCEEDED} exception. */
  Block allocateBlock(long byteCount);
}
