package org.nunatak.lexicon;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The terms of one shard in a {@link LexiconSegment}.
 *
 * <pre>
 * terms      each either raw or encoded by one of the segment's tables; padded to 4 bytes
 * addresses  termCount + 1 integers: the start of each term, RAW_FLAG and LITERAL_FLAG
 * slots      a linear probing table: low hash bits above (offset + 1); 0 is an empty slot
 * </pre>
 */
final class SegmentRun implements TermRun {
  static final int RAW_FLAG = Integer.MIN_VALUE;
  static final int LITERAL_FLAG = 1 << 30;
  static final int ADDRESS_MASK = LITERAL_FLAG - 1;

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
  private final MemorySegment memory;
  private final int shard;
  private final long firstIndex;
  private final int termCount;
  private final long termsOffset;
  private final long addressesOffset;
  private final long slotsOffset;
  private final int slotCount;
  private final int offsetBits;

  SegmentRun(LexiconSegment segment, MemorySegment memory, Layout layout) {
    this.segment = segment;
    this.memory = memory;
    shard = layout.shard();
    firstIndex = layout.firstIndex();
    termCount = layout.termCount();
    termsOffset = layout.fileOffset();
    addressesOffset = termsOffset + layout.termByteCount();
    slotsOffset = addressesOffset + Integer.BYTES * (termCount + 1L);
    slotCount = getSlotCount(termCount);
    offsetBits = getOffsetBits(termCount);
  }

  /** Returns the slots for the terms with {@code hashes}. */
  static int[] buildSlots(int[] hashes) {
    int[] slots = new int[getSlotCount(hashes.length)];
    int offsetBits = getOffsetBits(hashes.length);
    for (int offset = 0; offset < hashes.length; offset++) {
      int index = getHomeSlot(hashes[offset], slots.length);
      while (slots[index] != 0) {
        index = index + 1 == slots.length ? 0 : index + 1;
      }
      slots[index] = hashes[offset] << offsetBits | (offset + 1);
    }
    return slots;
  }

  /** At a load factor of 2/3, a miss probes 5 slots on average. */
  private static int getSlotCount(int termCount) {
    return termCount + termCount / 2 + 1;
  }

  private static int getOffsetBits(int termCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(termCount);
  }

  /** Uses the high hash bits, which are independent of the low ones that a slot stores. */
  private static int getHomeSlot(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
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
    return slotsOffset + (long) Integer.BYTES * slotCount - termsOffset;
  }

  @Override
  public int findTerm(byte[] bytes, int start, int end, int hash, ReadBuffers buffers) {
    int tag = hash << offsetBits;
    for (int index = getHomeSlot(hash, slotCount);
        ;
        index = index + 1 == slotCount ? 0 : index + 1) {
      int slot = readInt(slotsOffset, index);
      if (slot == 0) {
        return -1;
      }
      if ((slot ^ tag) >>> offsetBits == 0) {
        int offset = (slot ^ tag) - 1;
        ByteSink term = buffers.term;
        term.length = 0;
        readTerm(offset, term, buffers);
        if (Arrays.equals(term.bytes, 0, term.length, bytes, start, end)) {
          return offset;
        }
      }
    }
  }

  @Override
  public void readTerm(int offset, ByteSink target, ReadBuffers buffers) {
    int address = readInt(addressesOffset, offset);
    int start = address & ADDRESS_MASK;
    int byteCount = (readInt(addressesOffset, offset + 1) & ADDRESS_MASK) - start;
    if (address < 0) {
      copyBytes(start, byteCount, target);
    } else {
      buffers.codes.length = 0;
      copyBytes(start, byteCount, buffers.codes);
      segment
          .getSymbolTables()
          .getTable((address & LITERAL_FLAG) != 0)
          .decode(buffers.codes.bytes, byteCount, target);
    }
  }

  private void copyBytes(int start, int byteCount, ByteSink target) {
    segment.verifyBytes(termsOffset + start, byteCount);
    target.reserve(byteCount);
    MemorySegment.copy(
        memory, ValueLayout.JAVA_BYTE, termsOffset + start, target.bytes, target.length, byteCount);
    target.length += byteCount;
  }

  private int readInt(long arrayOffset, int index) {
    long fileOffset = arrayOffset + (long) Integer.BYTES * index;
    segment.verifyPageAt(fileOffset);
    return memory.get(INT, fileOffset);
  }

  @Override
  public int prefetchSlot(int hash) {
    return memory.get(INT, slotsOffset + (long) Integer.BYTES * getHomeSlot(hash, slotCount));
  }

  @Override
  public int prefetchAddress(int offset) {
    return memory.get(INT, addressesOffset + (long) Integer.BYTES * offset);
  }

  @Override
  public int prefetchTerm(int offset) {
    long start = termsOffset + (prefetchAddress(offset) & ADDRESS_MASK);
    long end = termsOffset + (prefetchAddress(offset + 1) & ADDRESS_MASK);
    // The addresses are not verified yet, so they may be anywhere.
    return memory.get(ValueLayout.JAVA_BYTE, Math.min(start, addressesOffset))
        + memory.get(ValueLayout.JAVA_BYTE, Math.min(end, addressesOffset));
  }
}
