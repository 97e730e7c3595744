package org.nunatak.gateway.dictionary;

import java.util.concurrent.CompletableFuture;
import org.nunatak.term.TermBatch;

/**
 * The lookup of a commit's {@code terms}, started while the update still reads. It may precede the
 * update's snapshot, because the leader knows the terms that have been minted since.
 *
 * @param result for the unknown terms of {@code encoding}
 */
public record EarlyLookup(
    TermBatch terms, PartialEncoding encoding, CompletableFuture<NewTermFinder.Result> result) {}
