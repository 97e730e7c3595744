package org.nunatak.gateway;

import java.util.concurrent.CompletableFuture;
import org.nunatak.term.TermBatch;

/** The non-blocking form of {@link TermDictionary}, with the same contracts. Thread-safe. */
public interface TermResolver {
  CompletableFuture<long[]> findIds(TermBatch terms, long snapshot);

  CompletableFuture<long[]> internTerms(TermBatch terms);

  CompletableFuture<TermBatch> getTerms(long[] ids, int count);
}
