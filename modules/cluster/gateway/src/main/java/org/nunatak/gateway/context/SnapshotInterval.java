package org.nunatak.gateway.context;

/** The timestamps from {@code first} through {@code last}. */
public record SnapshotInterval(long first, long last) {
  public static SnapshotInterval of(long timestamp) {
    return new SnapshotInterval(timestamp, timestamp);
  }

  public boolean containsTimestamp(long timestamp) {
    return first <= timestamp && timestamp <= last;
  }
}
