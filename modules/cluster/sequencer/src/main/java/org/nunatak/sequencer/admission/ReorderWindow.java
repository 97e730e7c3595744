package org.nunatak.sequencer.admission;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Submission;

/**
 * Proves that an update whose reads are stale has the effect that it would have had directly after
 * the position of those reads, so that it needs neither another evaluation nor a reservation.
 */
final class ReorderWindow {
  /** What earlier leaders ordered up to here is unknown. */
  private final long startPosition;

  private final ScopeHistory reads = new ScopeHistory();
  private final ScopeHistory retractions = new ScopeHistory();
  private final ScopeHistory reorderedWrites = new ScopeHistory();

  ReorderWindow(long startPosition) {
    this.startPosition = startPosition;
  }

  /** The caller must also rule out later changes of the stable reads and of the retractions. */
  boolean canReorder(Submission.Reads staleReads, WriteSet writes) {
    long position = staleReads.position();
    return staleReads.stableReads() != null
        && position >= startPosition
        // A later commit would have had to see the writes.
        && !reads.overlapsAfter(writes.adds(), position)
        && !reads.overlapsAfter(writes.retractions(), position)
        // A later retraction would have had to remove an added statement.
        && !retractions.overlapsAfter(writes.adds(), position)
        // The reads would have had to see a later commit that is serialized before them.
        && !reorderedWrites.overlapsAfter(staleReads.patterns(), position);
  }

  void addCommit(
      Submission.@Nullable Reads commitReads, WriteSet writes, boolean isReordered, long position) {
    if (commitReads != null) {
      reads.addPatterns(commitReads.patterns(), position);
    }
    retractions.addPatterns(writes.retractions(), position);
    if (isReordered) {
      reorderedWrites.addPatterns(writes.adds(), position);
      reorderedWrites.addPatterns(writes.retractions(), position);
    }
  }
}
