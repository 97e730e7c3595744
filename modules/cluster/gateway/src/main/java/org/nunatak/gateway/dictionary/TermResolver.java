package org.nunatak.gateway.dictionary;

import java.util.concurrent.CompletableFuture;
import org.nunatak.term.TermBatch;

/** The non-blocking form of {@link TermDictionary}, with the same contracts. Thread-safe. */
public interface TermResolver {
  /** Up to this many new terms of one shard are minted in the order of their request. */
  int ORDERED_TERM_LIMIT = 4_096;

  /** That also requires the terms before the last one to have fewer bytes than this. */
  int ORDERED_BYTE_LIMIT = 512 << 10;

  CompletableFuture<long[]> findIds(TermBatch terms, long snapshot);

  /**
   * Lets a later {@link #findIds} answer the present ones of {@code terms} at once. Never fails.
   */
  CompletableFuture<Void> prefetchIds(TermBatch terms);

  /** Returns the IDs that need no message, and 0 for the other terms. */
  long[] findKnownIds(TermBatch terms);

  /** Returns false if the term at {@code index} is certainly no templated IRI. */
  boolean mayBeTemplated(TermBatch terms, int index);

  /**
   * Caches the IDs that replicas have returned for minted {@code terms}, except those that are 0.
   */
  void cacheIds(TermBatch terms, long[] ids);

  CompletableFuture<long[]> internTerms(TermBatch terms);

  /**
   * Interns terms as a lexicon stores them, templates included, and mints no other term. Unlike
   * {@link #internTerms}, it neither inlines a literal nor splits an IRI.
   */
  CompletableFuture<long[]> internMintedTerms(TermBatch terms);

  CompletableFuture<TermBatch> getTerms(long[] ids, int count, int byteLimit);

  TermAttachments getTermAttachments();
}
