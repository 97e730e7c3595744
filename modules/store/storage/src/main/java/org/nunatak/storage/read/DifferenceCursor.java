package org.nunatak.storage.read;

import org.nunatak.storage.row.Rows;

/**
 * Visits the keys that were written between two snapshots.
 *
 * @param changes the versions between the snapshots
 * @param oldVersions the versions up to the earlier snapshot
 */
record DifferenceCursor(VersionCursor changes, SourceSelector oldVersions) {
  /** Moves to the next written key, or returns false at the end. */
  boolean advanceKey() {
    while (changes.advance()) {
      if (changes.isNewKey()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the later snapshot has the key. */
  boolean isPresent() {
    return !Rows.isRetraction(changes.getVersion());
  }

  /** Returns whether exactly one of the snapshots has the key. */
  boolean isDifferent() {
    long oldVersion = oldVersions.findNewestVersion(changes.row);
    return isPresent() != (oldVersion >= 0 && !Rows.isRetraction(oldVersion));
  }
}
