package org.nunatak.storage.state;

import org.nunatak.storage.key.KeyInterval;

/**
 * Versions that no snapshot from {@code obsoleteTimestamp} on needs: shadowed versions, and
 * retractions of keys that have no older version outside the history.
 *
 * <p>Obsolete timestamps never decrease from one history slice of an index to the next. A snapshot
 * that reads an add from the history therefore also reads its retraction.
 */
public record HistorySlice(Slice slice, KeyInterval bounds, long obsoleteTimestamp) {
  HistorySlice(Slice slice, long obsoleteTimestamp) {
    this(slice, slice.getBounds(), obsoleteTimestamp);
  }
}
