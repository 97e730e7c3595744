package org.nunatak.gateway.dictionary;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;

/**
 * The hashes of consecutive terms of one lexicon shard. Immutable.
 *
 * @param parts ordered by index, of roughly decreasing size
 * @param position a log position at which the shard had no term from {@code endIndex} on, or {@link
 *     #NO_POSITION}
 */
record ShardTail(long firstIndex, long endIndex, List<Part> parts, long position) {
  static final long NO_POSITION = -1;
  static final long NO_INDEX = -1;
  static final int BYTES_PER_TERM = Long.BYTES;

  /** Parts stay small, so that those which a copy of the shard covers can be dropped. */
  private static final int MERGED_PART_LIMIT = 1 << 12;

  /** Each entry has a hash in its high half, and the low half of that term's index in the other. */
  record Part(long endIndex, long[] sortedEntries) {
    long findIndex(int hash) {
      int result = Arrays.binarySearch(sortedEntries, createEntry(hash, 0));
      int slot = result < 0 ? ~result : result;
      return slot < sortedEntries.length && sortedEntries[slot] >> Integer.SIZE == hash
          ? endIndex - (int) (endIndex - sortedEntries[slot])
          : NO_INDEX;
    }
  }

  /** Returns a tail without terms that continues from {@code index}. */
  static ShardTail createEmpty(long index) {
    return new ShardTail(index, index, List.of(), NO_POSITION);
  }

  static int computeHash(TermBatch terms, int index) {
    return (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Returns this tail with the {@code hashes} of the next terms, and the new {@link #position}. */
  ShardTail append(int[] hashes, long newPosition) {
    long newEndIndex = endIndex + hashes.length;
    List<Part> newParts = new ArrayList<>(parts);
    long[] entries = new long[hashes.length];
    Arrays.setAll(entries, offset -> createEntry(hashes[offset], endIndex + offset));
    while (!newParts.isEmpty()
        && canMerge(newParts.getLast().sortedEntries().length, entries.length)) {
      entries = Longs.concat(newParts.removeLast().sortedEntries(), entries);
    }
    if (entries.length > 0) {
      Arrays.sort(entries);
      newParts.add(new Part(newEndIndex, entries));
    }
    return new ShardTail(firstIndex, newEndIndex, List.copyOf(newParts), newPosition);
  }

  /** Returns a tail that continues the first {@code prefixTermCount} terms with little overlap. */
  ShardTail continuePrefix(long prefixTermCount) {
    if (prefixTermCount < firstIndex) {
      return createEmpty(prefixTermCount);
    }
    List<Part> kept = parts.stream().filter(part -> part.endIndex() > prefixTermCount).toList();
    long keptCount = kept.stream().mapToLong(part -> part.sortedEntries().length).sum();
    long newEndIndex = Math.max(endIndex, prefixTermCount);
    return new ShardTail(newEndIndex - keptCount, newEndIndex, kept, position);
  }

  /** Returns whether this tail and the first {@code prefixTermCount} terms are the whole shard. */
  boolean completesPrefix(long prefixTermCount) {
    return position != NO_POSITION && prefixTermCount >= firstIndex;
  }

  /** Returns the index in the shard of a term with {@code hash}, or {@link #NO_INDEX}. */
  long findIndex(int hash) {
    for (Part part : parts) {
      long index = part.findIndex(hash);
      if (index != NO_INDEX) {
        return index;
      }
    }
    return NO_INDEX;
  }

  private static long createEntry(int hash, long index) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong((int) index);
  }

  private static boolean canMerge(int olderCount, int newerCount) {
    return olderCount <= 2 * newerCount && olderCount + newerCount <= MERGED_PART_LIMIT;
  }
}
