package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.SortedMap;

/** Counts changes by commit, and keeps only the newest commits. Not thread-safe. */
final class CommitTally {
  /** The changes of one commit. */
  static final class Counts {
    long addedCount;
    long retractedCount;
  }

  private final int commitLimit;
  private final Long2ObjectAVLTreeMap<Counts> countsByPosition = new Long2ObjectAVLTreeMap<>();
  private ChangeFeed.Window window;

  CommitTally(ChangeFeed.Window window, int commitLimit) {
    this.window = window;
    this.commitLimit = commitLimit;
  }

  /** Returns the positions whose counts are complete. It shrinks as older commits are dropped. */
  ChangeFeed.Window getWindow() {
    return window;
  }

  /** Returns the counts by ascending position. */
  SortedMap<Long, Counts> getCounts() {
    return countsByPosition.tailMap(window.after() + 1);
  }

  void addChange(ChangeFeed.Change change) {
    addCounts(change.timestamp(), change.isRetraction() ? 0 : 1, change.isRetraction() ? 1 : 0);
  }

  void addCounts(long position, long addedCount, long retractedCount) {
    if (!window.containsPosition(position) || addedCount + retractedCount == 0) {
      return;
    }
    Counts counts = countsByPosition.get(position);
    if (counts == null) {
      counts = new Counts();
      countsByPosition.put(position, counts);
      if (countsByPosition.size() > commitLimit) {
        long oldestPosition = countsByPosition.firstLongKey();
        countsByPosition.remove(oldestPosition);
        window = window.intersect(new ChangeFeed.Window(oldestPosition, window.through()));
      }
    }
    counts.addedCount += addedCount;
    counts.retractedCount += retractedCount;
  }

  /** Adds the tally of other statements in the same window. */
  void addTally(CommitTally other) {
    window = window.intersect(other.window);
    other
        .getCounts()
        .forEach(
            (position, counts) -> addCounts(position, counts.addedCount, counts.retractedCount));
  }
}
