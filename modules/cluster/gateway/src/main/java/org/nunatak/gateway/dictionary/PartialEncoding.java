package org.nunatak.gateway.dictionary;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * Terms of which some have no known ID.
 *
 * @param ids for each term, its ID or its placeholder in {@code unknownTerms}
 * @param unknownTerms distinct, in the order of their first occurrences
 */
public record PartialEncoding(long[] ids, TermBatch unknownTerms) {
  /** Compares terms by their indexes plus 1, because the map reserves the key 0. */
  private record TermEquality(TermBatch terms, int[] hashes) implements IntHash.Strategy {
    @Override
    public int hashCode(int key) {
      return hashes[key - 1];
    }

    @Override
    public boolean equals(int left, int right) {
      return left == right
          || (left != 0
              && right != 0
              && hashes[left - 1] == hashes[right - 1]
              && terms.isEqual(left - 1, terms, right - 1));
    }
  }

  /** Writes a placeholder into {@code ids} for each of {@code terms} that has no ID there. */
  static PartialEncoding addPlaceholders(TermBatch terms, long[] ids) {
    int[] hashes = new int[ids.length];
    Int2IntOpenCustomHashMap unknownIndexesByKey =
        new Int2IntOpenCustomHashMap(
            ids.length, Hash.FAST_LOAD_FACTOR, new TermEquality(terms, hashes));
    unknownIndexesByKey.defaultReturnValue(-1);
    IntArrayList indexes = new IntArrayList(ids.length);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        hashes[index] =
            (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index));
        int unknownIndex = unknownIndexesByKey.putIfAbsent(index + 1, indexes.size());
        if (unknownIndex < 0) {
          unknownIndex = indexes.size();
          indexes.add(index);
        }
        ids[index] = Placeholders.create(unknownIndex);
      }
    }
    return new PartialEncoding(ids, TermShards.select(terms, indexes.toIntArray()));
  }
}
