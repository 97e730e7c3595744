package org.nunatak.sequencer.committed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;

/** Derives the {@link Lineage} of the committed log. Only {@link #getLineage} is thread-safe. */
public final class LineageTracker {
  /** Each checkpoint repeats the marks, which take about 30 bytes each. */
  private static final int MARK_LIMIT = 1024;

  /** The hashes of the entries after the last record, which have no payload. */
  private final LongArrayList trailingHashes = new LongArrayList();

  private long lastPosition;
  private volatile Lineage lineage = Lineage.EMPTY;

  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the lineage that results if the next entry is the first record of a leadership. */
  public Lineage predictLineage(long leadershipId) {
    return appendMark(lineage, leadershipId);
  }

  /** Forgets everything, because the entries through {@code position} are skipped. */
  void skipThrough(long position) {
    lineage = Lineage.EMPTY;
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
    }
    trailingHashes.clear();
    lastPosition = position;
  }

  private Lineage appendMark(Lineage earlier, long leadershipId) {
    Lineage.Mark mark =
        new Lineage.Mark(
            leadershipId, lastPosition + 1 - trailingHashes.size(), trailingHashes.toLongArray());
    return earlier.appendMark(mark).selectLast(MARK_LIMIT);
  }
}
