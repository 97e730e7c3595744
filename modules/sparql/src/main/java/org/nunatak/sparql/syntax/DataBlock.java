package org.nunatak.sparql.syntax;

/**
 * An INSERT DATA or DELETE DATA operation.
 *
 * @param quadTerms for each quad, the indexes in {@code terms} of its subject, predicate, object
 *     and graph; -1 is the default graph
 */
public record DataBlock(boolean inserts, int[] quadTerms) {}
