package org.nunatak.storage.row;

/**
 * Selects the versions with a timestamp in (afterTimestamp, throughTimestamp].
 *
 * @param isNewestOnly whether only the newest selected version of each key is required
 */
public record VersionFilter(long afterTimestamp, long throughTimestamp, boolean isNewestOnly) {
  public static final VersionFilter ALL = new VersionFilter(-1, Long.MAX_VALUE, false);

  public static VersionFilter forSnapshot(long snapshot) {
    return new VersionFilter(-1, snapshot, true);
  }

  public boolean includesTimestamp(long timestamp) {
    return timestamp > afterTimestamp && timestamp <= throughTimestamp;
  }

  public boolean overlapsTimestamps(long minTimestamp, long maxTimestamp) {
    return maxTimestamp > afterTimestamp && minTimestamp <= throughTimestamp;
  }
}
