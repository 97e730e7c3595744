package org.nunatak.storage.state;

import org.nunatak.storage.key.KeyInterval;

/**
 * Versions that no snapshot from {@code obsoleteTimestamp} on needs: shadowed versions, and
 * retractions of keys that have no older version outside the history.
 *
 * <p>Obsolete timestamps never decrease from one history slice of an index to the next. A snapshot
 * that reads an add from the history therefore also reads its retraction.
 *
 * @param isRetained whether the watermark has passed the versions, and they remain for named
 *     snapshots. Such slices precede all others
 */
public record HistorySlice(
    Slice slice, KeyInterval bounds, long obsoleteTimestamp, boolean isRetained) {
  HistorySlice(Slice slice, long obsoleteTimestamp) {
    this(slice, slice.getBounds(), obsoleteTimestamp, false);
  }

  /** Returns a retained slice that no snapshot after {@code lastSnapshot} needs. */
  public static HistorySlice retainThrough(Slice slice, long lastSnapshot) {
    return new HistorySlice(slice, slice.getBounds(), lastSnapshot + 1, true);
  }

  /** Returns the last snapshot that reads this slice. */
  public long getLastSnapshot() {
    return obsoleteTimestamp - 1;
  }

  HistorySlice withSlice(Slice part) {
    return new HistorySlice(part, part.getBounds(), obsoleteTimestamp, isRetained);
  }
}
