package org.nunatak.query.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/** Merges several runs of one {@link ChangeLog} into the net changes of a key interval. */
final class ChangeCursor {
  private final List<SortedChanges> runs;
  private final int[] nextRows;
  private final int[] endRows;
  private @Nullable Key key;
  private long version;

  ChangeCursor(List<SortedChanges> runs) {
    this.runs = runs;
    nextRows = new int[runs.size()];
    endRows = new int[runs.size()];
  }

  void seekInterval(KeyInterval interval) {
    for (int index = 0; index < runs.size(); index++) {
      nextRows[index] = runs.get(index).findRow(interval.start());
      endRows[index] = runs.get(index).findRow(interval.end());
    }
    readNextChange();
  }

  /** Ends the current interval. */
  void clearInterval() {
    key = null;
  }

  /** Returns null after the last change of the interval. */
  @Nullable Key getKey() {
    return key;
  }

  boolean isAdded() {
    return SortedChanges.isAddedVersion(version);
  }

  void readNextChange() {
    key = null;
    for (int index = 0; index < runs.size(); index++) {
      if (nextRows[index] < endRows[index]) {
        Key candidate = runs.get(index).getKey(nextRows[index]);
        key = key == null || candidate.compareTo(key) < 0 ? candidate : key;
      }
    }
    version = 0;
    for (int index = 0; index < runs.size(); index++) {
      SortedChanges run = runs.get(index);
      if (nextRows[index] < endRows[index] && run.getKey(nextRows[index]).equals(key)) {
        version = SortedChanges.combineVersions(version, run.getVersion(nextRows[index]++));
      }
    }
  }
}
