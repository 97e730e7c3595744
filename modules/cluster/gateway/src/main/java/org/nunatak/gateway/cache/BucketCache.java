package org.nunatak.gateway.cache;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;

/**
 * A set-associative cache from dense integer keys to short byte strings, with 4 bytes of overhead
 * per entry. Thread-safe.
 *
 * <p>A key's bucket and its quotient by the bucket count determine it, so only the quotient is
 * stored. A bucket has this layout:
 *
 * <pre>
 * header 0 | header 1 | ... | value 1 | value 0
 * header: quotient (20 bits) | use count (2 bits) | length (10 bits)
 * </pre>
 *
 * <p>Eviction is CLOCK with a hand that points to a random byte, so an entry stays in proportion to
 * its uses per byte.
 */
final class BucketCache {
  static final int MAX_VALUE_BYTES = (1 << 10) - 1;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int BUCKET_BYTES = 4096;
  private static final int HEADER_BYTES = Integer.BYTES;
  private static final int ONE_USE = MAX_VALUE_BYTES + 1;
  private static final int USE_MASK = 3 * ONE_USE;
  private static final int QUOTIENT_SHIFT = 12;
  private static final int MIN_BUCKET_COUNT = 64;

  /** At this fill, the buckets that overflow have lost about a hundredth of all bytes. */
  private static final double FULL_FRACTION = 0.85;

  private final Bucket[] buckets;
  private final LongAdder usedBytes = new LongAdder();
  private final MemoryAccount account;

  /** Creates a cache that allocates its {@code capacityBytes} as it receives values. */
  BucketCache(NodeMemory memory, String name, long capacityBytes) {
    buckets = new Bucket[Math.toIntExact(Math.max(MIN_BUCKET_COUNT, capacityBytes / BUCKET_BYTES))];
    Arrays.setAll(buckets, _ -> new Bucket());
    account = memory.openCache(name, getCapacityBytes(), this::freeBuckets);
  }

  /** Releases the reservation of a cache that is no longer used. */
  void close() {
    account.close();
  }

  private void freeBuckets(long byteCount) {
    long keptBytes = Math.max(0, account.getUsedBytes() - byteCount);
    for (int index = 0; index < buckets.length && account.getUsedBytes() > keptBytes; index++) {
      usedBytes.add(-buckets[index].freeMemory(account));
    }
  }

  long getCapacityBytes() {
    return (long) buckets.length * BUCKET_BYTES;
  }

  /** Returns the bound below which non-negative keys are cached. */
  long getKeyLimit() {
    return (long) buckets.length << (Integer.SIZE - QUOTIENT_SHIFT);
  }

  /** Returns whether further values displace others. */
  boolean isFull() {
    return usedBytes.sum() > (long) (FULL_FRACTION * getCapacityBytes());
  }

  /** Returns a copy of the value of {@code key} and counts a use, or returns null. */
  byte @Nullable [] findValue(long key) {
    return isCacheable(key) ? getBucket(key).findValue(getQuotient(key)) : null;
  }

  /** Unlike {@link #findValue}, this counts no use. */
  boolean containsKey(long key) {
    return isCacheable(key) && getBucket(key).containsEntry(getQuotient(key));
  }

  /** Adds or replaces the value of {@code key}. */
  void putValue(long key, byte[] value) {
    checkArgument(
        value.length <= MAX_VALUE_BYTES,
        "value has %s bytes, expected at most %s",
        value.length,
        MAX_VALUE_BYTES);
    if (isCacheable(key)) {
      usedBytes.add(getBucket(key).putValue(getQuotient(key), value, account));
    }
  }

  void removeValue(long key) {
    if (isCacheable(key)) {
      usedBytes.add(-getBucket(key).removeValue(getQuotient(key)));
    }
  }

  private boolean isCacheable(long key) {
    return key >= 0 && key < getKeyLimit();
  }

  private int getQuotient(long key) {
    return (int) (key / buckets.length);
  }

  private Bucket getBucket(long key) {
    return buckets[Math.floorMod(key + HashCommon.murmurHash3(getQuotient(key)), buckets.length)];
  }

  private static final class Bucket {
    private static final byte[] UNALLOCATED = new byte[0];

    private byte[] bytes = UNALLOCATED;
    private int entryCount;
    private int valueBytes;
    private int drawCount;

    synchronized boolean containsEntry(int quotient) {
      return findIndex(quotient) >= 0;
    }

    synchronized byte @Nullable [] findValue(int quotient) {
      int index = findIndex(quotient);
      if (index < 0) {
        return null;
      }
      int header = getHeader(index);
      if ((header & USE_MASK) != USE_MASK) {
        setHeader(index, header + ONE_USE);
      }
      int end = computeValueEnd(index);
      return Arrays.copyOfRange(bytes, end - getLength(index), end);
    }

    /** Removes all entries, and returns their bytes. */
    synchronized int freeMemory(MemoryAccount account) {
      int entryBytes = getUsedBytes();
      account.releaseBytes(bytes.length);
      bytes = UNALLOCATED;
      entryCount = 0;
      valueBytes = 0;
      return entryBytes;
    }

    /** Returns the change in used bytes. */
    synchronized int putValue(int quotient, byte[] value, MemoryAccount account) {
      if (bytes.length == 0) {
        if (!account.tryReserveBytes(BUCKET_BYTES)) {
          return 0;
        }
        bytes = new byte[BUCKET_BYTES];
      }
      int entryBytes = HEADER_BYTES + value.length;
      int freedBytes = removeValue(quotient);
      while (getUsedBytes() + entryBytes > BUCKET_BYTES) {
        int index = drawIndex();
        if ((getHeader(index) & USE_MASK) == 0) {
          freedBytes += removeEntry(index);
        } else {
          setHeader(index, getHeader(index) - ONE_USE);
        }
      }
      setHeader(entryCount++, quotient << QUOTIENT_SHIFT | value.length);
      valueBytes += value.length;
      System.arraycopy(value, 0, bytes, BUCKET_BYTES - valueBytes, value.length);
      return entryBytes - freedBytes;
    }

    /** Returns the freed bytes. */
    synchronized int removeValue(int quotient) {
      int index = findIndex(quotient);
      return index < 0 ? 0 : removeEntry(index);
    }

    private int removeEntry(int index) {
      int length = getLength(index);
      int start = BUCKET_BYTES - valueBytes;
      System.arraycopy(
          bytes, start, bytes, start + length, computeValueEnd(index) - length - start);
      valueBytes -= length;
      entryCount--;
      System.arraycopy(
          bytes,
          HEADER_BYTES * (index + 1),
          bytes,
          HEADER_BYTES * index,
          HEADER_BYTES * (entryCount - index));
      return HEADER_BYTES + length;
    }

    /** Draws an entry with a probability in proportion to its bytes. */
    private int drawIndex() {
      int offset = Math.floorMod(HashCommon.murmurHash3(++drawCount), getUsedBytes());
      int index = 0;
      while (offset >= HEADER_BYTES + getLength(index)) {
        offset -= HEADER_BYTES + getLength(index++);
      }
      return index;
    }

    private int findIndex(int quotient) {
      for (int index = 0; index < entryCount; index++) {
        if (getHeader(index) >>> QUOTIENT_SHIFT == quotient) {
          return index;
        }
      }
      return -1;
    }

    private int computeValueEnd(int index) {
      int end = BUCKET_BYTES;
      for (int earlier = 0; earlier < index; earlier++) {
        end -= getLength(earlier);
      }
      return end;
    }

    private int getUsedBytes() {
      return HEADER_BYTES * entryCount + valueBytes;
    }

    private int getLength(int index) {
      return getHeader(index) & MAX_VALUE_BYTES;
    }

    private int getHeader(int index) {
      return (int) INTS.get(bytes, HEADER_BYTES * index);
    }

    private void setHeader(int index, int header) {
      INTS.set(bytes, HEADER_BYTES * index, header);
    }
  }
}
