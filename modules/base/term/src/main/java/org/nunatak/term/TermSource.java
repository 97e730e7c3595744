package org.nunatak.term;

/** Decodes IDs to terms. Read through a {@link TermPartReader}, which reserves the memory. */
@FunctionalInterface
public interface TermSource {
  /**
   * Returns the terms of a prefix of the first {@code count} IDs. They have at most {@code
   * byteLimit} bytes, apart from those that their IDs spell out, which are short. The prefix is
   * empty only if the first term is longer. ID 0 gives an empty term.
   */
  TermBatch getTerms(long[] ids, int count, int byteLimit);
}
