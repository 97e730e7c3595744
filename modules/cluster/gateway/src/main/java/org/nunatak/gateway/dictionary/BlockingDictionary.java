package org.nunatak.gateway.dictionary;

import org.nunatak.protocol.Futures;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** Waits for the results of a {@link TermResolver}. */
public record BlockingDictionary(TermResolver resolver) implements TermDictionary {
  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    return Futures.await(resolver.findIds(terms, snapshot));
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    return Futures.await(resolver.internTerms(terms));
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return Futures.await(resolver.getTerms(ids, count, byteLimit));
  }
}
