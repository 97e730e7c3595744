package org.nunatak.admin;

/** The commit that has returned statements to an earlier state, and what it has changed. */
public record UndoReport(long timestamp, long addedCount, long retractedCount) {}
