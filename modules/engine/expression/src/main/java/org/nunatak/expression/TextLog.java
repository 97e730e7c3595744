package org.nunatak.expression;

import java.util.Arrays;
import org.nunatak.runtime.StoreException;

/**
 * An append-only list of byte strings that can spill. A record is a link (8 bytes, for its user), a
 * length (8) and the bytes. One thread appends at a time, while any may read earlier records.
 */
final class TextLog {
  /** The number of bits in an address. No record has address 0. */
  static final int ADDRESS_BITS = 36;

  private static final int OFFSET_BITS = 19;
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = Long.BYTES << OFFSET_BITS;
  private static final int HEADER_WORD_COUNT = 2;

  private final TermMemory memory;

  /** The chunk with index 0 is absent. */
  private volatile TermMemory.Block[] chunks = new TermMemory.Block[2];

  private int lastChunk;
  private long usedByteCount;
  private long chunkByteCount;

  TextLog(TermMemory memory) {
    this.memory = memory;
  }

  /** Appends {@code data[start, end)} with link 0 and returns its address. */
  long appendRecord(byte[] data, int start, int end) {
    long recordBytes =
        (HEADER_WORD_COUNT + Math.ceilDiv((long) end - start, Long.BYTES)) * Long.BYTES;
    if (usedByteCount + recordBytes > chunkByteCount) {
      addChunk(recordBytes);
    }
    long wordIndex = usedByteCount / Long.BYTES;
    chunks[lastChunk].setWord(wordIndex + 1, end - start);
    chunks[lastChunk].writeBytes(wordIndex + HEADER_WORD_COUNT, data, start, end);
    usedByteCount += recordBytes;
    return (long) lastChunk << OFFSET_BITS | wordIndex;
  }

  long getLink(long address) {
    return getChunk(address).getWord(getWordIndex(address));
  }

  void setLink(long address, long link) {
    getChunk(address).setWord(getWordIndex(address), link);
  }

  int getLength(long address) {
    return (int) getChunk(address).getWord(getWordIndex(address) + 1);
  }

  /** Points {@code target} at a copy of the record, in the array that it has or a longer one. */
  void readRecord(long address, Text target) {
    int length = getLength(address);
    byte[] data = target.data.length >= length ? target.data : new byte[length + length / 2];
    getChunk(address).readBytes(getWordIndex(address) + HEADER_WORD_COUNT, data, length);
    target.setRange(data, 0, length);
  }

  /** Frees all records. */
  void releaseChunks() {
    for (; lastChunk > 0; lastChunk--) {
      chunks[lastChunk].releaseMemory();
    }
    chunks = new TermMemory.Block[2];
    chunkByteCount = 0;
  }

  private TermMemory.Block getChunk(long address) {
    return chunks[(int) (address >>> OFFSET_BITS)];
  }

  private static long getWordIndex(long address) {
    return address & ((1L << OFFSET_BITS) - 1);
  }

  private void addChunk(long recordBytes) {
    int index = lastChunk + 1;
    if (index >= 1 << (ADDRESS_BITS - OFFSET_BITS)) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED, "the query computes too much text");
    }
    chunkByteCount =
        Math.max(recordBytes, Math.clamp(2 * chunkByteCount, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
    TermMemory.Block[] extended = index < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * index);
    extended[index] = memory.allocateBlock(chunkByteCount);
    chunks = extended;
    lastChunk = index;
    usedByteCount = 0;
  }
}
