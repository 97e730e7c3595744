package org.nunatak.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.protocol.ChangeSummary;
import org.nunatak.protocol.ChangeWindow;

/** The change summaries of the last batches of the log that this node has received. Thread-safe. */
public final class RecentChanges {
  /** A query needs the last round trip, or on an idle node the time since the last heartbeat. */
  private static final int MAX_BATCH_COUNT = 1024;

  private static final long MAX_BYTE_COUNT = 1 << 20;

  private record Batch(long afterPosition, long position, ChangeSummary changes) {
    long countBytes() {
      long[] predicates = changes.predicates();
      int[] keys = changes.keys();
      return (predicates == null ? 0 : (long) Long.BYTES * predicates.length)
          + (keys == null ? 0 : (long) Integer.BYTES * keys.length);
    }
  }

  /** Each batch starts at the position of the previous one. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  private long byteCount;

  /** Adds the committed log in (afterPosition, position], before the replica applies it. */
  synchronized void addChanges(long afterPosition, long position, ChangeSummary changes) {
    if (!batches.isEmpty() && batches.getLast().position() != afterPosition) {
      batches.clear();
      byteCount = 0;
    }
    batches.add(new Batch(afterPosition, position, changes));
    byteCount += batches.getLast().countBytes();
    while (batches.size() > MAX_BATCH_COUNT || byteCount > MAX_BYTE_COUNT) {
      byteCount -= batches.removeFirst().countBytes();
    }
  }

  /** Returns a bound on the changes in (afterPosition, position], which must not be empty. */
  public synchronized ChangeWindow findChanges(long afterPosition, long position) {
    if (batches.isEmpty()
        || batches.getFirst().afterPosition() > afterPosition
        || batches.getLast().position() < position) {
      return ChangeWindow.UNKNOWN;
    }
    List<ChangeSummary> summaries = new ArrayList<>();
    for (Batch batch : batches.reversed()) {
      if (batch.position() <= afterPosition) {
        break;
      }
      if (batch.afterPosition() < position) {
        summaries.add(batch.changes());
      }
    }
    return new ChangeWindow(summaries);
  }
}
