package org.nunatak.load.encode;

import java.util.Arrays;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** Maps byte strings to IDs and numbers its entries in insertion order. Not thread-safe. */
final class TermTable {
  private static final int INITIAL_CAPACITY = 256;

  private final TermBatchBuilder keys = new TermBatchBuilder();

  /** A linear probing table of (hash, entry + 1); 0 is an empty slot. */
  private long[] slots = new long[2 * INITIAL_CAPACITY];

  private long[] ids = new long[INITIAL_CAPACITY];

  int getEntryCount() {
    return keys.getCount();
  }

  long getByteCount() {
    return keys.getSizeInBytes() + 32L * keys.getCount();
  }

  /** Returns the entry that was added with the same bytes and the same {@code hash}, or -1. */
  int findEntry(byte[] data, int start, int end, int hash) {
    int mask = slots.length - 1;
    for (int index = hash & mask; slots[index] != 0; index = (index + 1) & mask) {
      int entry = (int) slots[index] - 1;
      if ((int) (slots[index] >>> Integer.SIZE) == hash
          && Arrays.equals(
              keys.getData(), keys.getStart(entry), keys.getEnd(entry), data, start, end)) {
        return entry;
      }
    }
    return -1;
  }

  int addEntry(byte[] data, int start, int end, int hash, long id) {
    int entry = keys.addTerm(data, start, end);
    if (entry == ids.length) {
      ids = Arrays.copyOf(ids, 2 * entry);
      long[] oldSlots = slots;
      slots = new long[2 * ids.length];
      for (long slot : oldSlots) {
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
    ids[entry] = id;
    insertSlot((long) hash << Integer.SIZE | (entry + 1));
    return entry;
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int index = (int) (slot >>> Integer.SIZE) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  long getId(int entry) {
    return ids[entry];
  }

  void setId(int entry, long id) {
    ids[entry] = id;
  }

  byte[] copyKey(int entry) {
    return Arrays.copyOfRange(keys.getData(), keys.getStart(entry), keys.getEnd(entry));
  }

  /** Returns the keys from {@code firstEntry} on. */
  TermBatch copyKeys(int firstEntry) {
    int start = keys.getStart(firstEntry);
    int[] offsets = new int[keys.getCount() - firstEntry + 1];
    Arrays.setAll(offsets, index -> keys.getStart(firstEntry + index) - start);
    return new TermBatch(Arrays.copyOfRange(keys.getData(), start, keys.getSizeInBytes()), offsets);
  }

  void clear() {
    keys.clear();
    Arrays.fill(slots, 0);
  }
}
