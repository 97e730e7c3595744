package org.nunatak.gateway;

import com.google.common.primitives.Ints;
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

  /** Parts stay small, so that those which a copy of the shard covers can be dropped. */
  private static final int MERGED_PART_LIMIT = 1 << 13;

  record Part(long endIndex, int[] sortedHashes) {}

  /** Returns a tail without terms that continues from {@code index}. */
  static ShardTail createEmpty(long index) {
    return new ShardTail(index, index, List.of(), NO_POSITION);
  }

  static int computeHash(TermBatch terms, int index) {
    return (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Returns this tail with the terms that follow it, and the new {@link #position}. */
  ShardTail append(int[] sortedHashes, long newPosition) {
    long newEndIndex = endIndex + sortedHashes.length;
    List<Part> newParts = new ArrayList<>(parts);
    int[] hashes = sortedHashes;
    while (!newParts.isEmpty()
        && canMerge(newParts.getLast().sortedHashes().length, hashes.length)) {
      hashes = Ints.concat(newParts.removeLast().sortedHashes(), hashes);
      Arrays.sort(hashes);
    }
    if (hashes.length > 0) {
      newParts.add(new Part(newEndIndex, hashes));
    }
    return new ShardTail(firstIndex, newEndIndex, List.copyOf(newParts), newPosition);
  }

  /** Returns a tail that continues the first {@code prefixTermCount} terms with little overlap. */
  ShardTail continuePrefix(long prefixTermCount) {
    if (prefixTermCount < firstIndex || prefixTermCount > endIndex) {
      return createEmpty(prefixTermCount);
    }
    List<Part> kept = parts.stream().filter(part -> part.endIndex() > prefixTermCount).toList();
    long keptCount = kept.stream().mapToLong(part -> part.sortedHashes().length).sum();
    return new ShardTail(endIndex - keptCount, endIndex, kept, position);
  }

  /**
   * Returns whether a term with {@code hash}, which is not among the first {@code prefixTermCount}
   * terms, was absent from the shard at {@link #position}.
   */
  boolean provesAbsence(int hash, long prefixTermCount) {
    if (position == NO_POSITION || prefixTermCount < firstIndex) {
      return false;
    }
    for (Part part : parts) {
      if (Arrays.binarySearch(part.sortedHashes(), hash) >= 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean canMerge(int olderCount, int newerCount) {
    return olderCount <= 2 * newerCount && olderCount + newerCount <= MERGED_PART_LIMIT;
  }
}
