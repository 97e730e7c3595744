package org.nunatak.sparql;

/**
 * The successive parts of a query's time on the node that ran it, after parsing.
 *
 * @param executionNanos until its last attempt had produced the result
 * @param voterNanos from then until the voters had named the current snapshot
 * @param logNanos from then until the node's log had reached that snapshot
 */
public record QueryPhases(long executionNanos, long voterNanos, long logNanos) {}
