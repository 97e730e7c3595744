package org.nunatak.storage.compaction;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nunatak.storage.read.SourceSelector;
import org.nunatak.storage.read.VersionCursor;
import org.nunatak.storage.row.Rows;

/** A reusable buffer for the versions of one key, newest first. */
final class KeyVersions {
  private final LongArrayList versions = new LongArrayList();

  /** Reads the key at whose first version {@code cursor} is, and leaves the cursor at its last. */
  void readKey(VersionCursor cursor) {
    versions.clear();
    cursor.readKeyVersions(versions::add);
  }

  /** Reads the versions that {@code selector} has of {@code key}. */
  void findKey(SourceSelector selector, long[] key) {
    versions.clear();
    selector.forEachVersion(key, versions::add);
  }

  int getCount() {
    return versions.size();
  }

  long getVersion(int index) {
    return versions.getLong(index);
  }

  /** Returns the newest version up to {@code snapshot}, or -1. */
  long findVersionAt(long snapshot) {
    for (int index = 0; index < getCount(); index++) {
      if (Rows.getTimestamp(getVersion(index)) <= snapshot) {
        return getVersion(index);
      }
    }
    return -1;
  }

  boolean isPresentAt(long snapshot) {
    return isAdd(findVersionAt(snapshot));
  }

  /**
   * Returns the timestamp of the version that follows {@code version}, or {@code Long.MAX_VALUE}.
   */
  long findNextTimestamp(long version) {
    for (int index = getCount() - 1; index >= 0; index--) {
      if (getVersion(index) > version) {
        return Rows.getTimestamp(getVersion(index));
      }
    }
    return Long.MAX_VALUE;
  }

  boolean hasAddBefore(long version) {
    for (int index = 0; index < getCount(); index++) {
      if (getVersion(index) < version && isAdd(getVersion(index))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code version}, which may be -1 for none, adds its key. */
  static boolean isAdd(long version) {
    return version >= 0 && !Rows.isRetraction(version);
  }
}
