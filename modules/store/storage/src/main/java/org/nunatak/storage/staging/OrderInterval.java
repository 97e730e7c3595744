package org.nunatak.storage.staging;

import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/** An interval of the keys of one index order. */
public record OrderInterval(IndexOrder order, KeyInterval interval) {}
