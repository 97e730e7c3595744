package org.nunatak.expression;

import java.util.Arrays;
import org.nunatak.runtime.StoreException;

/**
 * One hash partition of the distinct terms that a query has named or computed, with their IDs. An
 * entry is an address in a {@link TextLog}. Only {@link #readTerm} and {@link #getLength} may run
 * without this object's lock.
 */
final class LocalTermTable {
  private static final long ADDRESS_MASK = (1L << TextLog.ADDRESS_BITS) - 1;
  private static final int MAX_SLOT_BITS = Long.SIZE - TextLog.ADDRESS_BITS;

  private final TermMemory memory;
  private final TextLog terms;
  private final Text candidate = new Text();
  private int slotBits = 2;
  private int entryCount;

  /** Open addressing. A slot holds the high bits of the hash and an entry, or 0. */
  private TermMemory.Block slots = TermMemory.Block.allocateOnHeap((long) Long.BYTES << slotBits);

  LocalTermTable(TermMemory memory) {
    this.memory = memory;
    this.terms = new TextLog(memory);
  }

  /** Returns the entry of the term {@code data[start, end)}, and adds it if necessary. */
  long addTerm(byte[] data, int start, int end, long hash) {

    long mask = (1L << slotBits) - 1;
    for (long slot = hash >>> -slotBits; ; slot = (slot + 1) & mask) {
      long value = slots.getWord(slot);
      if (value == 0) {
        long entry = terms.appendRecord(data, start, end);
        slots.setWord(slot, (hash & ~ADDRESS_MASK) | entry);
        if (2L * ++entryCount > mask) {
          growTable();
        }
        return entry;
      }
      if (((value ^ hash) & ~ADDRESS_MASK) == 0) {
        terms.readRecord(value & ADDRESS_MASK, candidate);
        boolean isEqual = Arrays.equals(data, start, end, candidate.data, 0, candidate.end);
        candidate.clearIfLong();
        if (isEqual) {
          return value & ADDRESS_MASK;
        }
      }
    }
  }

  /** Returns the canonical ID of {@code entry}, or 0 if it has not been looked up. */
  long getId(long entry) {
    return terms.getLink(entry);
  }

  void setId(long entry, long id) {
    terms.setLink(entry, id);
  }

  int getLength(long entry) {
    return terms.getLength(entry);
  }

  /** Copies the bytes of {@code entry} to the array of {@code target}, or to a longer one. */
  void readTerm(long entry, Text target) {
    terms.readRecord(entry, target);
  }

  private void growTable() {
    int newBits = slotBits + 1;
    if (newBits > MAX_SLOT_BITS) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED, "the query computes too many distinct terms");
    }
    TermMemory.Block newSlots = memory.allocateBlock((long) Long.BYTES << newBits);

    for (long index = 0; index < 1L << slotBits; index++) {
      long value = slots.getWord(index);
      if (value != 0) {
        long slot = value >>> -newBits;
        while (newSlots.getWord(slot) != 0) {
          slot = (slot + 1) & ((1L << newBits) - 1);
        }
        newSlots.setWord(slot, value);
      }
    }
    slots.releaseMemory();
    slots = newSlots;
    slotBits = newBits;
  }
}
