package org.nunatak.expression;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A {@link TermMemory.Block} in an array. */
final class HeapBlock implements TermMemory.Block {
  private final long[] words;
  private final MemorySegment bytes;
  private final Runnable releaser;

  HeapBlock(long byteCount, Runnable releaser) {
    words = new long[Math.toIntExact(Math.ceilDiv(byteCount, Long.BYTES))];
    bytes = MemorySegment.ofArray(words);
    this.releaser = releaser;
  }

  @Override
  public long getWord(long index) {
    return words[(int) index];
  }

  @Override
  public void setWord(long index, long value) {
    words[(int) index] = value;
  }

  @Override
  public void readBytes(long wordIndex, byte[] target, int length) {
    MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, wordIndex * Long.BYTES, target, 0, length);
  }

  @Override
  public void writeBytes(long wordIndex, byte[] source, int start, int end) {
    MemorySegment.copy(
        source, start, bytes, ValueLayout.JAVA_BYTE, wordIndex * Long.BYTES, end - start);
  }

  @Override
  public void releaseMemory() {
    releaser.run();
  }
}
