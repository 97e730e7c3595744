package org.nunatak.storage.segment;

import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermBatch;

/** Supplies the terms that a new SPO segment stores with its rows. */
@FunctionalInterface
public interface TermProvider {
  TermProvider NONE = (ids, _) -> new TermBatch(new byte[0], new int[ids.length + 1]);

  /**
   * Returns a term for each of the distinct minted {@code ids}, which occur in the rows of {@code
   * keys}. A term that is not available is unbound, and readers then use the lexicon.
   */
  TermBatch findTerms(long[] ids, KeyInterval keys);
}
