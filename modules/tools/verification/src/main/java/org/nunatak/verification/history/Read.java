package org.nunatak.verification.history;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One successful query of a group.
 *
 * @param requestedSnapshot the snapshot parameter, or {@link Attempt#NO_TIMESTAMP}
 * @param views the statements found, by ordinal of {@link View}
 * @param ranksBySlot the rank of each visible {@link Write#isRanked} write
 * @param anomaly a duplicate row, a row that no client wrote, or a malformed result
 */
public record Read(
    int group,
    long requestedSnapshot,
    Attempt attempt,
    long[] views,
    long fillerCount,
    Map<Integer, Long> ranksBySlot,
    @Nullable String anomaly) {
  public long getSnapshot() {
    return attempt.timestamp();
  }

  long getStatements(View view) {
    return views[view.ordinal()];
  }

  @Override
  public String toString() {
    return "read(group %d, node %d, snapshot %d, requested %d)"
        .formatted(group, attempt.node(), getSnapshot(), requestedSnapshot);
  }
}
