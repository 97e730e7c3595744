package org.nunatak.term;

/**
 * Maps terms to IDs and back, for inline, templated and minted terms alike. Methods block and are
 * thread-safe. A batch may contain duplicates. No ID is local.
 */
public interface TermDictionary extends TermSource {
  /**
   * Returns the ID of each term, or 0 if it was absent at a lexicon position no older than {@code
   * snapshot}. Never mints. An inline literal, or an IRI of a known template, always has an ID.
   */
  long[] findIds(TermBatch terms, long snapshot);

  /** Returns the ID of each term, and mints those that are missing. */
  long[] internTerms(TermBatch terms);

  /** Returns all terms of the first {@code count} IDs, which the caller knows to be small. */
  default TermBatch getTerms(long[] ids, int count) {
    return getTerms(ids, count, Integer.MAX_VALUE);
  }
}
