package org.nunatak.query;

import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.access.OverlaySource;
import org.nunatak.query.access.ReadCache;
import org.nunatak.query.access.StatementSource;

/**
 * The other transactions that read the same snapshot and precede this one. Unlike those of its own
 * overlay, their changes are subject to its permissions and become part of its read set.
 *
 * @param changes null if they have changed nothing
 */
public record PendingCommits(ReadCache cache, ChangeLog.@Nullable Overlay changes) {
  StatementSource applyTo(StatementSource snapshotSource) {
    StatementSource source = cache.wrapSource(snapshotSource);
    return changes == null ? source : new OverlaySource(source, changes);
  }
}
