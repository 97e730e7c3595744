package org.nunatak.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogFetch;
import org.nunatak.runtime.CorruptDataException;

/**
 * The entries after the applied position that the write-ahead log holds. The leader may have
 * acknowledged them, so they stay until the node has applied their positions or a later leadership.
 * They are all of the last applied leadership, which never replaces its own entries. Confined to
 * the apply loop.
 */
final class TentativeEntries {
  private final Deque<WalRecord.Tentative> records = new ArrayDeque<>();

  /** Returns the records in order. Each has entries, and no two have the same position. */
  List<WalRecord.Tentative> listRecords() {
    return List.copyOf(records);
  }

  /** Returns the position of the last record, or 0. */
  long getEndPosition() {
    return records.isEmpty() ? 0 : records.getLast().batch().position();
  }

  /**
   * Adds the new entries of {@code batch}, and returns their record, or null if there are none.
   *
   * @param loggedPosition the end of the deliveries in the write-ahead log
   */
  WalRecord.@Nullable Tentative addBatch(
      LogFetch.Batch batch, long leadershipId, long loggedPosition) {
    long afterPosition = Math.max(loggedPosition, getEndPosition());
    List<LogFetch.Entry> entries =
        batch.entries().stream().filter(entry -> entry.position() > afterPosition).toList();
    if (entries.isEmpty()) {
      return null;
    }
    records.add(
        new WalRecord.Tentative(
            leadershipId,
            afterPosition,
            new LogFetch.Batch(entries, batch.position(), batch.hash(), false)));
    return records.getLast();
  }

  /** Adds a replayed record, which a checkpoint may have repeated. */
  void replayRecord(WalRecord.Tentative record, AppliedState applied) {
    long position = Math.max(applied.position(), getEndPosition());
    if (record.afterPosition() > position) {
      throw new CorruptDataException(
          "the write-ahead log continues tentatively at position %d, expected %d"
              .formatted(record.afterPosition(), position));
    }
    if (record.batch().position() > position) {
      records.add(record);
      removeObsoleteRecords(applied);
    }
  }

  void removeObsoleteRecords(AppliedState applied) {
    long leadershipId = applied.lineage().getLastLeadershipId();
    records.removeIf(record ->
        record.batch().position() <= applied.position() || record.leadershipId() != leadershipId);
  }

  /** Returns the entries in (afterPosition, throughPosition]. */
  List<LogFetch.Entry> listEntries(long afterPosition, long throughPosition) {
    return records.stream()
        .flatMap(record -> record.batch().entries().stream())
        .filter(entry -> entry.position() > afterPosition && entry.position() <= throughPosition)
        .toList();
  }
}
