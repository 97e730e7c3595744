package org.nunatak.admin.backup;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed.Change;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.admin.MarkedVersions;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.KeyInterval;

/** The history in one {@link ArchiveRecord}. Methods block. */
final class ArchivedRound implements ArchivedHistory.Round {
  private static final int BYTES_PER_ENTRY = 200;

  private final ArchiveRecord record;
  private final ArchiveRecord.History history;
  private final ObjectStore store;
  private final Deadline deadline;
  private final Map<ArchiveRecord.VersionFrame, MarkedVersions> prefetchedVersions =
      new HashMap<>();

  ArchivedRound(ArchiveRecord record, ObjectStore store, Deadline deadline) {
    if (record.history() == null) {
      throw new CorruptDataException(
          "the record after timestamp %d in %s has no history"
              .formatted(record.getAfterTimestamp(), store));
    }
    this.record = record;
    this.store = store;
    this.deadline = deadline;
    history = record.history();
  }

  /** Estimates the heap that {@code record} takes. */
  static long estimateBytes(ArchiveRecord record) {
    ArchiveRecord.History history = record.history();
    return record.frames().stream().mapToLong(frame -> frame.length).sum()
        + (long) BYTES_PER_ENTRY * (record.termDigests().size() + record.times().positions().length)
        + (history == null
            ? 0
            : (long) BYTES_PER_ENTRY * (history.counts().size() + history.frames().size())
                + 2L * history.messages().stream().mapToLong(String::length).sum());
  }

  @Override
  public Window getWindow() {
    return new Window(record.afterPosition(), record.throughPosition());
  }

  @Override
  public @Nullable Attribution findAttribution(long position) {
    int index = Arrays.binarySearch(record.times().positions(), position);
    return index < 0
        ? null
        : new Attribution(
            record.times().epochMillis()[index],
            history.users().get(index),
            history.messages().get(index));
  }

  @Override
  public List<ArchivedHistory.GraphCount> listCounts() {
    return history.counts();
  }

  long[] getPredicateIds() {
    return history.predicateIds();
  }

  /** Returns false if the round certainly has no change that {@code query} selects. */
  boolean mayMatch(ArchivedHistory.Query query) {
    return !getWindow().intersect(query.window()).isEmpty()
        && (query.predicateId() == PatternSet.WILDCARD
            || Longs.contains(getPredicateIds(), query.predicateId())
            || Longs.contains(getPredicateIds(), PatternSet.WILDCARD));
  }

  long getRowCount() {
    return history.frames().stream().mapToLong(ArchiveRecord.VersionFrame::rowCount).sum();
  }

  /**
   * Reads the first frame with a key of {@code interval}, so that rounds can do so concurrently.
   */
  void prefetchFrame(KeyInterval interval) {
    history.frames().stream()
        .filter(frame -> frame.keys().overlaps(interval))
        .findFirst()
        .ifPresent(frame -> prefetchedVersions.put(frame, readVersions(frame)));
  }

  @Override
  public void scanChanges(
      KeyInterval interval,
      Supplier<Window> windowSupplier,
      boolean isNet,
      Consumer<Change> consumer) {
    for (ArchiveRecord.VersionFrame frame : history.frames()) {
      Window window = windowSupplier.get();
      if (!window.isEmpty() && frame.keys().overlaps(interval)) {
        readVersions(frame)
            .visitChanges(
                interval,
                (change, isNetChange) -> {
                  if ((isNetChange || !isNet) && window.containsPosition(change.timestamp())) {
                    consumer.accept(change);
                  }
                });
      }
    }
  }

  private MarkedVersions readVersions(ArchiveRecord.VersionFrame frame) {
    MarkedVersions versions = prefetchedVersions.get(frame);
    if (versions != null) {
      return versions;
    }
    deadline.checkActive();
    BackupFrame.Versions decoded =
        (BackupFrame.Versions)
            (frame.stored() == null
                ? BackupStream.decodeFrame(
                    ByteBuffer.wrap(record.frames().get(frame.inlineIndex())),
                    BackupStream.FRAME_BYTE_LIMIT)
                : new FrameReader(store).readFrame(frame.stored()));
    return new MarkedVersions(decoded.segment(), decoded.redundantSegment());
  }
}
