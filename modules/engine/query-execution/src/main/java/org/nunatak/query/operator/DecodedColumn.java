package org.nunatak.query.operator;

/** The variable whose terms a formula decodes, and the estimated number of distinct ones. */
public record DecodedColumn(int slot, double termCount) {}
