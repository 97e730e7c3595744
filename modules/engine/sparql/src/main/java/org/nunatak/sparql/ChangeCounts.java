package org.nunatak.sparql;

/**
 * The net effect of an update: adding a present statement, or retracting an absent one, counts as
 * nothing.
 *
 * @param timestamp that of its commit, or the snapshot of a dry run
 */
public record ChangeCounts(long timestamp, long addedCount, long retractedCount) {}
