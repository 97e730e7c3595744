package org.nunatak.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits as clients see them, the newest first.
 *
 * @param after the timestamp after which commits were searched
 * @param archived whether that is before the retained snapshots
 */
public record CommitList(List<Commit> commits, long after, boolean archived) {
  /**
   * A commit with the number of its selected net changes.
   *
   * @param time null, like {@code user}, if the log has released the commit
   * @param message null if it has none
   */
  public record Commit(
      long timestamp,
      @Nullable String time,
      @Nullable String user,
      @Nullable String message,
      long addedCount,
      long retractedCount) {}
}
