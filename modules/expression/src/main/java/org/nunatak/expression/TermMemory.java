package org.nunatak.expression;

import java.lang.foreign.MemorySegment;

/** Provides the memory for the text that one query computes. Thread-safe. */
@FunctionalInterface
public interface TermMemory {
  /** Zero-filled memory, aligned for longs, and the action that frees it before the query ends. */
  record Block(MemorySegment segment, Runnable releaser) {
    /** Returns a block on the heap that no limit accounts for. */
    public static Block allocateOnHeap(long byteCount) {
      return new Block(
          MemorySegment.ofArray(new long[Math.toIntExact(Math.ceilDiv(byteCount, Long.BYTES))]),
          () -> {});
    }
  }

  /** Returns at least {@code byteCount} bytes, or throws a {@code LIMIT_EXCEEDED} exception. */
  Block allocateBlock(long byteCount);
}
