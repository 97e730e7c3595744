package org.nunatak.admin;

import java.util.List;

/**
 * The result of a consistency check.
 *
 * @param termCount the minted terms and IRI templates, which may include some after the snapshot
 * @param problems descriptions of the first violations; empty if the store is consistent
 */
public record CheckReport(
    long snapshot, long statementCount, long termCount, int rangeCount, List<String> problems) {}
