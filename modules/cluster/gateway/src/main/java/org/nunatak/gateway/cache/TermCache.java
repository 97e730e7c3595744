package org.nunatak.gateway.cache;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * A bounded map from minted IDs to terms, with no object per entry. Thread-safe.
 *
 * <p>Each stripe appends its entries to a ring buffer, which overwrites the oldest. An entry that
 * is used shortly before that is appended again, which approximates least-recently-used eviction.
 */
public final class TermCache {
  /** A longer term is stored as an empty one, which records that fetching it again is useless. */
  static final int MAX_TERM_BYTES = 8192;

  private static final int MIN_STRIPE_COUNT = 8;
  private static final int MIN_STRIPE_BYTES = 64 << 10;
  private static final int MAX_STRIPE_BYTES = 32 << 20;

  private final Stripe[] stripes;
  private final MemoryAccount account;

  /** Creates a cache that allocates its {@code capacityBytes} when it receives terms. */
  public TermCache(NodeMemory memory, long capacityBytes) {

    stripes =
        new Stripe[(int) Math.max(MIN_STRIPE_COUNT, Math.ceilDiv(capacityBytes, MAX_STRIPE_BYTES))];
    int stripeBytes = (int) Math.max(MIN_STRIPE_BYTES, capacityBytes / stripes.length);
    Arrays.setAll(stripes, _ -> new Stripe(stripeBytes));
    account = memory.openCache("terms", (long) stripeBytes * stripes.length, this::freeStripes);
  }

  /** Releases the reservation of a cache that is no longer used. */
  public void close() {
    account.close();
  }

  private void freeStripes(long byteCount) {
    long keptBytes = Math.max(0, account.getUsedBytes() - byteCount);
    for (int index = 0; index < stripes.length && account.getUsedBytes() > keptBytes; index++) {
      stripes[index].freeMemory();
    }
  }

  /**
   * Appends the term of {@code id} to the unfinished term of {@code target}, if that is not null.
   * Returns its length, which is 0 for a term that is too long, or -1 if the ID has no entry.
   */
  public int copyTerm(long id, @Nullable TermBatchBuilder target) {
    long hash = HashCommon.murmurHash3(id);
    Stripe stripe = getStripe(hash);
    return stripe.isAllocated ? stripe.copyTerm(id, hash, target) : -1;
  }

  /** Adds the term of each of {@code ids}. */
  public void addTerms(long[] ids, TermBatch terms) {
    for (int index = 0; index < ids.length; index++) {
      long hash = HashCommon.murmurHash3(ids[index]);
      int start = terms.getStart(index);
      int length = terms.getEnd(index) - start;
      getStripe(hash)
          .addTerm(ids[index], hash, terms.data(), start, length > MAX_TERM_BYTES ? 0 : length);
    }
  }

  private Stripe getStripe(long hash) {
    return stripes[(int) (((hash >>> 48) * stripes.length) >>> 16)];
  }

  /**
   * A ring buffer of entries (ID, length, term) and an index with bounded linear probing. An index
   * slot holds an entry's position in the sequence of all appended bytes, and a tag from the hash
   * of its ID.
   */
  private final class Stripe {
    private static final VarHandle LONGS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS =
        MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEADER_BYTES = Long.BYTES + Character.BYTES;
    private static final int BYTES_PER_SLOT = 48;
    private static final int PROBED_SLOT_COUNT = 32;
    private static final int TAG_BITS = 12;
    private static final long TAG_MASK = (1 << TAG_BITS) - 1;

    private final int slotCount;
    private final int ringBytes;
    private long[] slots = new long[0];
    private byte[] ring = new byte[0];

    /** Read without the lock, so that lookups do not wait for the allocation. */
    private volatile boolean isAllocated;

    /** Starts after two revolutions, so that an empty slot reads as an overwritten entry. */
    private long endPosition;

    Stripe(int capacityBytes) {
      slotCount = capacityBytes / BYTES_PER_SLOT;
      ringBytes = capacityBytes - slotCount * Long.BYTES;
      endPosition = 2L * ringBytes;
    }

    synchronized int copyTerm(long id, long hash, @Nullable TermBatchBuilder target) {
      int offset = isAllocated ? useEntry(id, hash) : -1;
      if (offset < 0) {
        return -1;
      }
      int length = getLength(offset);
      if (target != null) {
        target.appendBytes(ring, offset + HEADER_BYTES, offset + HEADER_BYTES + length);
      }
      return length;
    }

    synchronized void addTerm(long id, long hash, byte[] source, int start, int length) {
      if (!isAllocated) {
        if (!account.tryReserveBytes(getCapacityBytes())) {
          return;
        }
        slots = new long[slotCount];
        ring = new byte[ringBytes];
        isAllocated = true;
      }
      if (useEntry(id, hash) >= 0) {
        return;
      }
      int firstSlot = getFirstSlot(hash);
      int oldestSlot = firstSlot;
      for (int slot = firstSlot + 1;
          slot < firstSlot + PROBED_SLOT_COUNT
              && endPosition - (slots[oldestSlot] >>> TAG_BITS) <= ringBytes;
          slot++) {
        oldestSlot = slots[slot] < slots[oldestSlot] ? slot : oldestSlot;
      }
      appendEntry(oldestSlot, id, hash, source, start, length);
    }

    synchronized void freeMemory() {
      if (isAllocated) {
        isAllocated = false;
        slots = new long[0];
        ring = new byte[0];
        account.releaseBytes(getCapacityBytes());
      }
    }

    private long getCapacityBytes() {
      return ringBytes + (long) slotCount * Long.BYTES;
    }

    /** Returns the offset of the entry of {@code id}, which it renews if it is old, or -1. */
    private int useEntry(long id, long hash) {

      int firstSlot = getFirstSlot(hash);
      for (int slot = firstSlot; slot < firstSlot + PROBED_SLOT_COUNT && slots[slot] != 0; slot++) {
        long position = slots[slot] >>> TAG_BITS;
        long age = endPosition - position;
        if (((slots[slot] ^ hash) & TAG_MASK) == 0 && age <= ringBytes) {
          int offset = (int) (position % ringBytes);
          if ((long) LONGS.get(ring, offset) == id) {
            return age > ringBytes - ringBytes / 8
                ? appendEntry(slot, id, hash, ring, offset + HEADER_BYTES, getLength(offset))
                : offset;
          }
        }
      }
      return -1;
    }

    /** Returns the entry's offset. {@code source} may be the ring itself. */
    private int appendEntry(int slot, long id, long hash, byte[] source, int start, int length) {
      int offset = (int) (endPosition % ringBytes);
      if (offset + HEADER_BYTES + length > ringBytes) {
        endPosition += ringBytes - offset;
        offset = 0;
      }
      // The header is written last, because it may overlap the source.
      System.arraycopy(source, start, ring, offset + HEADER_BYTES, length);
      LONGS.set(ring, offset, id);
      CHARS.set(ring, offset + Long.BYTES, (char) length);
      slots[slot] = endPosition << TAG_BITS | (hash & TAG_MASK);
      endPosition += HEADER_BYTES + length;
      return offset;
    }

    private int getLength(int offset) {
      return (char) CHARS.get(ring, offset + Long.BYTES);
    }

    private int getFirstSlot(long hash) {
      return (int)
          ((((hash >>> TAG_BITS) & 0xFFFF_FFFFL) * (slotCount - PROBED_SLOT_COUNT)) >>> 32);
    }
  }
}
