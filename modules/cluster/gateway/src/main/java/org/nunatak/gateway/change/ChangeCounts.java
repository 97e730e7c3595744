package org.nunatak.gateway.change;

import java.util.List;
import org.nunatak.runtime.Since;

/**
 * The net effect of a write: adding a present statement, or retracting an absent one, counts as
 * nothing.
 *
 * @param timestamp the position of its commit, or the snapshot with which it was compared
 * @param graphs the changed graphs in the order of their IDs. Empty before cluster version 6
 */
public record ChangeCounts(
    long timestamp,
    long addedCount,
    long retractedCount,
    @Since(value = 6, ignorable = true) List<GraphCounts> graphs) {

  /** The net changes of one graph. */
  public record GraphCounts(long graphId, long addedCount, long retractedCount) {
    long getChangeCount() {
      return addedCount + retractedCount;
    }
  }

  /** Returns the sum of the counts of disjoint sets of statements. */
  public static ChangeCounts sumParts(long timestamp, List<ChangeCounts> parts) {
    ChangeTally tally = new ChangeTally();
    parts.forEach(tally::addCounts);
    return tally.getCounts(timestamp);
  }
}
