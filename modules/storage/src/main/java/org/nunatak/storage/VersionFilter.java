package org.nunatak.storage;

/**
 * Selects the versions with a timestamp in (afterTimestamp, throughTimestamp].
 *
 * @param isNewestOnly whether only the newest selected version of each key is required
 */
record VersionFilter(long afterTimestamp, long throughTimestamp, boolean isNewestOnly) {
  static final VersionFilter ALL = new VersionFilter(-1, Long.MAX_VALUE, false);

  static VersionFilter forSnapshot(long snapshot) {
    return new VersionFilter(-1, snapshot, true);
  }

  boolean includesTimestamp(long timestamp) {
    return timestamp > afterTimestamp && timestamp <= throughTimestamp;
  }

  boolean overlapsTimestamps(long minTimestamp, long maxTimestamp) {
    return maxTimestamp > afterTimestamp && minTimestamp <= throughTimestamp;
  }
}
