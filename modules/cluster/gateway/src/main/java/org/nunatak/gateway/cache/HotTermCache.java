package org.nunatak.gateway.cache;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * The IDs of the few terms that most commits repeat: predicates, classes and templates. A hit costs
 * a tenth of a search in the lexicon's segments. Thread-safe, because entries are immutable.
 */
public final class HotTermCache {
  private static final int SLOT_COUNT = 1 << 11;
  private static final int MAX_TERM_BYTES = 256;

  /** Only one of this many misses is cached, so that terms used once rarely displace others. */
  private static final int ADMISSION_INTERVAL = 16;

  private record Entry(byte[] term, long id) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  /** Lost updates are harmless. */
  private int missCount;

  /** Returns the ID of each term from this cache, or else what {@code findIds} returns for it. */
  public long[] findIds(TermBatch terms, Function<TermBatch, long[]> findIds) {
    long[] ids = new long[terms.getCount()];
    IntArrayList missedIndexes = new IntArrayList(ids.length);
    for (int index = 0; index < ids.length; index++) {
      Entry entry = entries[getSlot(terms, index)];
      if (entry != null
          && Arrays.equals(
              entry.term(),
              0,
              entry.term().length,
              terms.data(),
              terms.getStart(index),
              terms.getEnd(index))) {
        ids[index] = entry.id();
      } else {
        missedIndexes.add(index);
      }
    }
    long[] foundIds = findIds.apply(TermShards.select(terms, missedIndexes.toIntArray()));
    int count = missCount;
    for (int element = 0; element < foundIds.length; element++) {
      int index = missedIndexes.getInt(element);
      ids[index] = foundIds[element];
      if (ids[index] != TermIds.UNBOUND
          && ++count % ADMISSION_INTERVAL == 0
          && terms.getEnd(index) - terms.getStart(index) <= MAX_TERM_BYTES) {
        entries[getSlot(terms, index)] = new Entry(terms.copyTerm(index), ids[index]);
      }
    }
    missCount = count;
    return ids;
  }

  private static int getSlot(TermBatch terms, int index) {
    return (int) TermBytes.computeHash(terms.data(), terms.getStart(index), terms.getEnd(index))
        & (SLOT_COUNT - 1);
  }
}
