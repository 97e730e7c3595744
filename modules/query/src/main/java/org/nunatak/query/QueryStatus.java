package org.nunatak.query;

/**
 * A running query.
 *
 * @param processedRowCount the rows that its operators have handled so far
 * @param isLong whether it yields to short queries
 */
public record QueryStatus(
    long id, String text, long elapsedMillis, long processedRowCount, boolean isLong) {}
