package org.nunatak.query.execution;

import java.util.List;
import org.nunatak.query.access.AccessPath;
import org.nunatak.storage.key.KeyInterval;

/** The sorted, disjoint intervals of {@code path} that a scan reads. */
public record ScanKeys(AccessPath path, List<KeyInterval> intervals) {}
