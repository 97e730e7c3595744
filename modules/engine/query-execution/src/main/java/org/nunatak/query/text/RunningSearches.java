package org.nunatak.query.text;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Queue;
import org.nunatak.runtime.Deadline;

/** The searches that this node runs for any coordinator, which may cancel them. Thread-safe. */
final class RunningSearches {
  /** A search whose ID was evicted before it left the queue runs until its timeout. */
  private static final int CANCELLED_ID_LIMIT = 256;

  private final SetMultimap<Long, Deadline> deadlinesById = HashMultimap.create();
  private final Queue<Long> cancelledIds = EvictingQueue.create(CANCELLED_ID_LIMIT);

  /**
   * Lets a cancellation of {@code searchId} cancel {@code deadline}, until {@link #removeSearch}.
   */
  synchronized void addSearch(long searchId, Deadline deadline) {
    deadlinesById.put(searchId, deadline);
    if (cancelledIds.contains(searchId)) {
      deadline.cancel();
    }
  }

  synchronized void removeSearch(long searchId, Deadline deadline) {
    deadlinesById.remove(searchId, deadline);
  }

  /** Also applies to the parts of the search that start later. */
  synchronized void cancelSearch(long searchId) {
    cancelledIds.add(searchId);
    deadlinesById.get(searchId).forEach(Deadline::cancel);
  }
}
