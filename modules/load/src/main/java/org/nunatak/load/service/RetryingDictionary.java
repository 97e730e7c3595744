package org.nunatak.load.service;

import org.nunatak.load.write.Retries;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** Repeats the idempotent calls of a dictionary, so that a failover does not end a session. */
record RetryingDictionary(TermDictionary delegate) implements TermDictionary {
  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    return Retries.retry(() -> delegate.findIds(terms, snapshot));
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    return Retries.retry(() -> delegate.internTerms(terms));
  }

  @Override
  public TermBatch getTerms(long[] ids, int count) {
    return Retries.retry(() -> delegate.getTerms(ids, count));
  }
}
