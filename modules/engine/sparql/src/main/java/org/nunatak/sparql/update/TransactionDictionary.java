package org.nunatak.sparql.update;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * A dictionary that also finds the terms that its own transaction interned, which are newer than
 * the base snapshot.
 */
final class TransactionDictionary implements TermDictionary {
  private final TermDictionary dictionary;
  private final BooleanSupplier retainsTerms;
  private final Map<ByteBuffer, Long> internedIds = new ConcurrentHashMap<>();

  /** {@code retainsTerms} tells whether a later operation may look up what is interned now. */
  TransactionDictionary(TermDictionary dictionary, BooleanSupplier retainsTerms) {
    this.dictionary = dictionary;
    this.retainsTerms = retainsTerms;
  }

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    long[] ids = dictionary.findIds(terms, snapshot);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        ids[index] =
            internedIds.getOrDefault(ByteBuffer.wrap(terms.copyTerm(index)), TermIds.UNBOUND);
      }
    }
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    long[] ids = dictionary.internTerms(terms);
    for (int index = 0; index < ids.length && retainsTerms.getAsBoolean(); index++) {
      internedIds.put(ByteBuffer.wrap(terms.copyTerm(index)), ids[index]);
    }
    return ids;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count) {
    return dictionary.getTerms(ids, count);
  }
}
