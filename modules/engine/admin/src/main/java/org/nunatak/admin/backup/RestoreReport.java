package org.nunatak.admin.backup;

/** The result of a restore, whose statements were committed at {@code timestamp}. */
public record RestoreReport(long timestamp, long statementCount, long termCount) {}
