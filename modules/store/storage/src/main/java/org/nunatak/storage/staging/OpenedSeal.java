package org.nunatak.storage.staging;

import org.nunatak.storage.read.SealedRows;

/**
 * The rows of a sealed load, which the receiver closes, and the keys for which they are complete.
 */
public record OpenedSeal(SealedRows rows, SealCoverage coverage) {}
