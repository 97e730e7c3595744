package org.nunatak.sequencer.committed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;

/**
 * Derives the {@link Lineage} of the committed log, which forgets no leadership: the retained log
 * holds one copy of it, and a mark for each later leadership. See journal/lineage.md.
 */
public final class LineageTracker {
  /** The hashes of the entries after the last record, which have no payload. */
  private final LongArrayList trailingHashes = new LongArrayList();

  private long lastPosition;
  private Lineage lineage = Lineage.EMPTY;
  private long copyPosition;

  /** Returns the lineage, of which only the end is known until {@link #isComplete}. */
  public Lineage getLineage() {
    return lineage;
  }

  /** Returns whether a copy of the lineage has been applied since the last skip. */
  public boolean isComplete() {
    return copyPosition > 0;
  }

  /** Returns the position of the last record with the whole lineage, or 0. */
  public long getCopyPosition() {
    return copyPosition;
  }

  /** Returns the lineage that results if the next entry is the first record of a leadership. */
  public Lineage predictLineage(long leadershipId) {
    return appendMark(lineage, leadershipId);
  }

  /** Forgets everything, because the entries through {@code position} are skipped. */
  void skipThrough(long position) {
    lineage = Lineage.EMPTY;
    copyPosition = 0;
    trailingHashes.clear();
    lastPosition = position;
  }

  void applyEmptyEntry(LogEntry entry) {
    trailingHashes.add(entry.hash());
    lastPosition = entry.position();
  }

  void applyRecord(LogRecord record, long position) {
    if (record instanceof LogRecord.SetLineage(Lineage.Mark predictedMark, Lineage recorded)) {
      long leadershipId = predictedMark.leadershipId();
      lineage =
          recorded.getLastLeadershipId() == leadershipId
              ? recorded
              : appendMark(recorded, leadershipId);
      copyPosition = position;
    } else if (record instanceof LogRecord.BeginLeadership(Lineage.Mark predictedMark)) {
      lineage = appendMark(lineage, predictedMark.leadershipId());
    }
    trailingHashes.clear();
    lastPosition = position;
  }

  private Lineage appendMark(Lineage earlier, long leadershipId) {
    Lineage.Mark mark =
        new Lineage.Mark(
            leadershipId, lastPosition + 1 - trailingHashes.size(), trailingHashes.toLongArray());
    return earlier.appendMark(mark);
  }
}
