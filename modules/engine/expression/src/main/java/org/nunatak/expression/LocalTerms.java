package org.nunatak.expression;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.InlineLiterals;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * The terms that one query has named or computed, in partitions so that threads add at once. The
 * index of a local ID is an entry, its partition, and a bit that is set until the store has been
 * asked for the term. Thread-safe.
 */
final class LocalTerms {
  private static final int PARTITION_BITS = 5;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int MAX_RECENT_COUNT = 2048;

  private final TermMemory memory;
  private final AtomicReferenceArray<@Nullable LocalTermTable> partitions =
      new AtomicReferenceArray<>(PARTITION_COUNT);

  LocalTerms(TermMemory memory) {
    this.memory = memory;
  }

  /** Returns whether {@code id} names a table entry for which the store has not been asked. */
  static boolean isUnresolved(long id) {
    return TermIds.getTag(id) == TermIds.TAG_LOCAL && (TermIds.getLocalIndex(id) & 1) != 0;
  }

  /**
   * Stores the ID of each term in {@code ids}, except for most repeats of a term. Returns for each
   * term the index at which its ID is.
   */
  int[] addTerms(TermBatch terms, long[] ids) {
    byte[] data = terms.data();
    int[] firstIndexes = new int[ids.length];
    long[] hashes = new long[ids.length];
    int[] recent = new int[Math.min(MAX_RECENT_COUNT, Integer.highestOneBit(2 * ids.length + 1))];
    // The terms of each partition form a linked list of indexes plus 1.
    int[] heads = new int[PARTITION_COUNT];
    int[] links = new int[ids.length];
    for (int index = 0; index < ids.length; index++) {
      firstIndexes[index] = index;
      int start = terms.getStart(index);
      int end = terms.getEnd(index);
      ids[index] = start == end ? TermIds.UNBOUND : InlineLiterals.encode(data, start, end);
      if (start == end || ids[index] != TermIds.UNBOUND) {
        continue;
      }
      long hash = TermBytes.computeHash(data, start, end);
      int slot = (int) (hash >>> PARTITION_BITS) & (recent.length - 1);
      int other = recent[slot] - 1;
      if (other >= 0
          && hashes[other] == hash
          && Arrays.equals(data, start, end, data, terms.getStart(other), terms.getEnd(other))) {
        firstIndexes[index] = other;
      } else {
        int partition = (int) hash & (PARTITION_COUNT - 1);
        hashes[index] = hash;
        links[index] = heads[partition];
        heads[partition] = index + 1;
        recent[slot] = index + 1;
      }
    }
    // Threads start at different partitions, so that they rarely wait for each other.
    int firstPartition = (int) Thread.currentThread().threadId() * 13;
    for (int step = 0; step < PARTITION_COUNT; step++) {
      int partition = (firstPartition + step) & (PARTITION_COUNT - 1);
      if (heads[partition] == 0) {
        continue;
      }
      LocalTermTable table = getPartition(partition);
      synchronized (table) {
        for (int index = heads[partition] - 1; index >= 0; index = links[index] - 1) {
          int start = terms.getStart(index);
          long entry = table.addTerm(data, start, terms.getEnd(index), hashes[index]);
          long id = table.getId(entry);
          ids[index] =
              id != TermIds.UNBOUND
                  ? id
                  : TermIds.createLocalId(
                      TermBytes.getKind(data[start]),
                      (entry << PARTITION_BITS | partition) << 1 | 1);
        }
      }
    }
    return firstIndexes;
  }

  /** Returns the canonical ID of a term, given its ID in the store or 0. The first answer stays. */
  long recordId(long unresolvedId, long storeId) {
    LocalTermTable table = getTable(unresolvedId);
    long entry = getEntry(unresolvedId);
    synchronized (table) {
      if (table.getId(entry) == TermIds.UNBOUND) {
        table.setId(
            entry,
            storeId != TermIds.UNBOUND
                ? storeId
                : TermIds.createLocalId(
                    TermIds.getKind(unresolvedId), TermIds.getLocalIndex(unresolvedId) - 1));
      }
      return table.getId(entry);
    }
  }

  /** Copies the bytes of the table entry {@code id} to the array of {@code target}. */
  void readTerm(long id, Text target) {
    getTable(id).readTerm(getEntry(id), target);
  }

  /** Returns the length of the table entry {@code id}, or 0 for any other ID. */
  int getLength(long id) {
    return TermIds.getTag(id) == TermIds.TAG_LOCAL ? getTable(id).getLength(getEntry(id)) : 0;
  }

  private LocalTermTable getTable(long id) {
    return getPartition((int) (TermIds.getLocalIndex(id) >> 1) & (PARTITION_COUNT - 1));
  }

  private static long getEntry(long id) {
    return TermIds.getLocalIndex(id) >> (PARTITION_BITS + 1);
  }

  private LocalTermTable getPartition(int partition) {
    if (partitions.get(partition) == null) {
      partitions.compareAndSet(partition, null, new LocalTermTable(memory));
    }
    return requireNonNull(partitions.get(partition));
  }
}
