package org.nunatak.expression;

import java.util.Arrays;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermKind;

/** The distinct terms that one query has named or computed, with their IDs. Not thread-safe. */
final class LocalTermTable {
  /** The most bytes that the terms of one query may occupy. */
  private static final long SIZE_LIMIT =
      Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final int BYTES_PER_ENTRY = 24;

  private final TermBatchBuilder terms = new TermBatchBuilder(8, 512);
  private long[] ids = new long[8];

  /** Open addressing; a slot holds an entry index plus 1. */
  private int[] slots = new int[16];

  static void checkSize(long sizeInBytes) {
    if (sizeInBytes > SIZE_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the terms computed by the query exceed the limit of %d MiB".formatted(SIZE_LIMIT >> 20));
    }
  }

  /** Returns the entry of the term at {@code index} of {@code batch}, and adds it if necessary. */
  int addTerm(TermBatch batch, int index) {
    int slot = findSlot(batch.data(), batch.getStart(index), batch.getEnd(index));
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    checkSize(getSizeInBytes());
    int entry = terms.addTerm(batch, index);
    slots[slot] = entry + 1;
    if (terms.getCount() == ids.length) {
      growTable();
    }
    return entry;
  }

  /** Returns the canonical ID of {@code entry}, or 0 if it has not been looked up. */
  long getId(int entry) {
    return ids[entry];
  }

  void setId(int entry, long id) {
    ids[entry] = id;
  }

  TermKind getKind(int entry) {
    return TermBytes.getKind(terms.getData()[terms.getStart(entry)]);
  }

  void copyTerm(int entry, TermBatchBuilder target) {
    target.addTerm(terms.getData(), terms.getStart(entry), terms.getEnd(entry));
  }

  long getSizeInBytes() {
    return terms.getSizeInBytes() + (long) BYTES_PER_ENTRY * terms.getCount();
  }

  private int findSlot(byte[] data, int start, int end) {
    int mask = slots.length - 1;
    int slot = (int) TermBytes.computeHash(data, start, end) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int entry = slots[slot] - 1;
      if (Arrays.equals(
          data, start, end, terms.getData(), terms.getStart(entry), terms.getEnd(entry))) {
        break;
      }
    }
    return slot;
  }

  private void growTable() {
    ids = Arrays.copyOf(ids, ids.length * 2);
    slots = new int[slots.length * 2];
    for (int entry = 0; entry < terms.getCount(); entry++) {
      slots[findSlot(terms.getData(), terms.getStart(entry), terms.getEnd(entry))] = entry + 1;
    }
  }
}
