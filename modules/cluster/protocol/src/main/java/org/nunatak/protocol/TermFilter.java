package org.nunatak.protocol;

import java.util.List;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;

/**
 * Bloom filters of all terms of the lexicon, with which the leader proves that the terms of a
 * commit are new (journal/term-filter.md). Like a lagging replica, they state absence as of a log
 * position. Further terms may be added to the filters concurrently, which hides no earlier one.
 *
 * @param position each shard's filter has all terms that were minted through this position
 * @param termCountByShard the size of each shard at {@code position} or later
 */
public record TermFilter(
    long position, long[] termCountByShard, List<BlockedBloomFilter> filtersByShard) {
  public static int computeHash(TermBatch terms, int index) {
    return (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
  }

  /** Returns false only if the term at {@code index}, which is of {@code shard}, is absent. */
  public boolean mayContain(int shard, TermBatch terms, int index) {
    return filtersByShard.get(shard).mightContain(computeHash(terms, index));
  }
}
