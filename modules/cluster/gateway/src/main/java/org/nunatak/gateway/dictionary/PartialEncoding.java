package org.nunatak.gateway.dictionary;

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
  private record TermEquality(TermBatch terms) implements IntHash.Strategy {
    @Override
    public int hashCode(int key) {
      return (int)
          TermBytes.computeHash(terms.data(), terms.getStart(key - 1), terms.getEnd(key - 1));
    }

    @Override
    public boolean equals(int left, int right) {
      return left == right
          || (left != 0 && right != 0 && terms.isEqual(left - 1, terms, right - 1));
    }
  }

  /** Writes a placeholder into {@code ids} for each of {@code terms} that has no ID there. */
  static PartialEncoding addPlaceholders(TermBatch terms, long[] ids) {
    Int2IntOpenCustomHashMap unknownIndexesByKey =
        new Int2IntOpenCustomHashMap(new TermEquality(terms));
    unknownIndexesByKey.defaultReturnValue(-1);
    IntArrayList indexes = new IntArrayList();
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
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
