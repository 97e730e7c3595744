package org.nunatak.lexicon;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * The newest terms of a shard, on the heap. One thread appends while others read: a reader loads
 * {@link #termCount} first, and every array published by then holds that many terms.
 */
final class MemoryRun implements TermRun {
  private static final int INITIAL_TERM_CAPACITY = 8;
  private static final int MAX_BYTE_COUNT = 1 << 28;

  private static final int INDEX_BYTES_PER_TERM = Integer.BYTES + 2 * Long.BYTES;

  private final long firstIndex;
  private volatile byte[] data;

  /** Term {@code i} is {@code data[ends[i], ends[i + 1])}. */
  private volatile int[] ends;

  /** A linear probing table of (hash, offset + 1); 0 is an empty slot. */
  private volatile long[] slots;

  private final AtomicInteger termCount = new AtomicInteger();

  /** The hash sum of the first {@code n} terms is at {@code n % 2} while there are {@code n}. */
  private final AtomicLongArray hashSums = new AtomicLongArray(2);

  MemoryRun(long firstIndex) {
    this.firstIndex = firstIndex;
    data = new byte[0];
    ends = new int[INITIAL_TERM_CAPACITY + 1];
    slots = new long[2 * INITIAL_TERM_CAPACITY];
  }

  /** Takes over the arrays of {@code retired}, whose terms nobody may read any more. */
  MemoryRun(long firstIndex, MemoryRun retired) {
    this.firstIndex = firstIndex;
    data = retired.data;
    ends = retired.ends;
    slots = retired.slots;
    Arrays.fill(slots, 0);
  }

  /** Returns the size of the arrays, of which {@link #getByteCount} is in use. */
  long getCapacityBytes() {
    return data.length + (long) Integer.BYTES * ends.length + (long) Long.BYTES * slots.length;
  }

  @Override
  public long getFirstIndex() {
    return firstIndex;
  }

  @Override
  public int getTermCount() {
    return termCount.get();
  }

  @Override
  public long getByteCount() {
    int count = getTermCount();
    return ends[count] + (long) count * INDEX_BYTES_PER_TERM;
  }

  /** Returns the array that has all terms so far, each from its {@link #getStart}. */
  byte[] getData() {
    return data;
  }

  int getStart(int offset) {
    return ends[offset];
  }

  boolean isFull() {
    int count = getTermCount();
    return count == MAX_TERM_COUNT || ends[count] >= MAX_BYTE_COUNT;
  }

  /** Appends an absent term and returns the growth of {@link #getCapacityBytes}. */
  long append(byte[] bytes, int start, int end, long hash) {
    long oldByteCount = getCapacityBytes();
    int count = termCount.getPlain();
    if (count + 1 == ends.length) {
      growIndexes(2 * count);
    }
    int[] currentEnds = ends;
    int dataLength = Math.addExact(currentEnds[count], end - start);
    if (dataLength > data.length) {
      data = Arrays.copyOf(data, Math.max(dataLength, data.length + data.length / 2 + 128));
    }
    System.arraycopy(bytes, start, data, currentEnds[count], end - start);
    currentEnds[count + 1] = dataLength;
    insertSlot(slots, hash << Integer.SIZE | (count + 1));
    hashSums.setRelease(
        (count + 1) % 2,
        hashSums.getPlain(count % 2) + ShardDigest.hashEntry(firstIndex + count, hash));
    termCount.setRelease(count + 1);
    return getCapacityBytes() - oldByteCount;
  }

  private void growIndexes(int termCapacity) {
    ends = Arrays.copyOf(ends, termCapacity + 1);
    long[] grownSlots = new long[2 * termCapacity];
    for (long slot : slots) {
      if (slot != 0) {
        insertSlot(grownSlots, slot);
      }
    }
    slots = grownSlots;
  }

  private static void insertSlot(long[] table, long slot) {
    int mask = table.length - 1;
    int index = (int) (slot >>> Integer.SIZE) & mask;
    while (table[index] != 0) {
      index = (index + 1) & mask;
    }
    table[index] = slot;
  }

  @Override
  public int findTerm(byte[] bytes, int start, int end, int hash, ReadBuffers buffers) {
    return findOffset(
        hash,
        buffers,
        offset -> {
          int[] currentEnds = ends;
          return Arrays.equals(
              data, currentEnds[offset], currentEnds[offset + 1], bytes, start, end);
        });
  }

  @Override
  public int findOffset(int hash, ReadBuffers buffers, IntPredicate isAccepted) {
    int count = getTermCount();
    long[] table = slots;
    int mask = table.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = table[index];
      if (slot == 0) {
        return -1;
      }
      int offset = (int) slot - 1;
      if ((int) (slot >>> Integer.SIZE) == hash && offset < count && isAccepted.test(offset)) {
        return offset;
      }
    }
  }

  @Override
  public boolean tryReadTerm(int offset, int byteLimit, ByteSink target, ReadBuffers buffers) {
    int[] currentEnds = ends;
    int length = currentEnds[offset + 1] - currentEnds[offset];
    if (length > byteLimit) {
      return false;
    }
    target.append(data, currentEnds[offset], length);
    return true;
  }

  @Override
  public long sumPrefixHashes(int prefixTermCount, ReadBuffers buffers) {
    long hashSum = hashSums.getAcquire(prefixTermCount % 2);
    // The writer replaces that sum only after it has published a higher count.
    return prefixTermCount == getTermCount() ? hashSum : hashTerms(0, prefixTermCount, buffers);
  }

  @Override
  public boolean mayContain(int hash) {
    return true;
  }

  @Override
  public int prefetchFilter(int hash) {
    return 0;
  }

  @Override
  public int prefetchSlots(int hash) {
    long[] table = slots;
    return (int) table[hash & (table.length - 1)];
  }

  @Override
  public int prefetchAddress(int offset) {
    return ends[offset];
  }

  @Override
  public int prefetchTerm(int offset) {
    return data[ends[offset]];
  }
}
