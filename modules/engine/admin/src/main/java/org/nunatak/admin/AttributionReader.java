package org.nunatak.admin;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.snapshot.CommitHistory;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.runtime.Deadline;

/** Finds the times and users of commits in ascending order, one page of the history at a time. */
final class AttributionReader {
  private final CommitHistory history;
  private final long throughTimestamp;
  private final Deadline deadline;
  private final Map<Long, Attribution> attributionsByTimestamp = new HashMap<>();
  private long pageEnd;

  AttributionReader(CommitHistory history, long throughTimestamp, Deadline deadline) {
    this.deadline = deadline;
    this.history = history;
    this.throughTimestamp = throughTimestamp;
  }

  static @Nullable Attribution readAttribution(AdminReads reads, long position, Deadline deadline) {
    return new AttributionReader(reads.getGateway().getCommitHistory(), position, deadline)
        .findAttribution(position);
  }

  /** Returns null if the log has released the commit, or release 0.1.0 wrote it. Blocks. */
  @Nullable Attribution findAttribution(long timestamp) {
    if (timestamp > pageEnd) {
      LeaderMethods.HistoryPage page =
          AdminReads.waitFor(history.readPage(timestamp - 1, throughTimestamp), deadline);
      attributionsByTimestamp.clear();
      page.entries()
          .forEach(entry -> attributionsByTimestamp.put(entry.position(), entry.attribution()));
      pageEnd = page.lastPosition();
    }
    return attributionsByTimestamp.get(timestamp);
  }
}
