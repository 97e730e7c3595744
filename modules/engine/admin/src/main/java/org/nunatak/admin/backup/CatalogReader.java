package org.nunatak.admin.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.runtime.StoreException;

/** Finds the catalog of a point in one archive. Methods block. */
record CatalogReader(ObjectStore store) {
  /**
   * Returns the catalog at {@code position}, or fails if the archive cannot know it.
   *
   * @param id the record that has {@code position}
   * @param lastTimedPosition the last position with a time if the point is a time, else {@code
   *     position}
   * @param epochMillis the time of the point, or 0
   */
  Catalog readCatalog(
      ArchiveRecord.Id id, long position, long lastTimedPosition, long epochMillis) {
    ArchiveRecord record = id.readRecord(store);
    Catalog catalog = findCatalog(id, record, position);
    if (catalog == null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          ("the archive lacks the roles, shapes and snapshot names at timestamp %d, because they"
                  + " changed while it was behind and the log was released. Restore to a timestamp"
                  + " up to %d, or from %d on")
              .formatted(
                  record.timeline().toTimestamp(position),
                  record.getAfterTimestamp(),
                  record.timeline().toTimestamp(record.getFirstRetainedPosition())));
    }
    return record.nameHistory() != null || lastTimedPosition == record.throughPosition()
        ? catalog
        : new Catalog(
            catalog.accessRules(),
            catalog.shapeBindings(),
            mergeNames(id, position, lastTimedPosition, epochMillis));
  }

  /**
   * A released position has a known catalog only if nothing changed during the released interval.
   */
  private @Nullable Catalog findCatalog(ArchiveRecord.Id id, ArchiveRecord record, long position) {
    Catalog catalog = record.getCatalog(position);
    if (record.getFirstRetainedPosition() <= position) {
      return catalog;
    }
    Catalog previous =
        id.sequence() == 0
            ? findStartCatalog(id.archiveId())
            : findCatalog(
                id.getPrevious(), id.getPrevious().readRecord(store), record.afterPosition());
    if (previous == null || position == record.afterPosition()) {
      return previous;
    }
    ArchiveRecord.NameHistory history = record.nameHistory();
    return previous.hasSameRules(catalog)
            && (history == null || (!history.hasReleasedChange() && previous.hasSameNames(catalog)))
        ? catalog
        : null;
  }

  private @Nullable Catalog findStartCatalog(long archiveId) {
    BackupChain chain = new BackupChain(store);
    return IntStream.rangeClosed(1, chain.getBackupCount())
        .mapToObj(chain::findManifest)
        .filter(Objects::nonNull)
        .filter(manifest -> manifest.snapshot() == archiveId && !manifest.hasLaterCatalog())
        .findFirst()
        .map(Manifest::getCatalog)
        .orElse(null);
  }

  /**
   * Returns the names of all rounds around a point. Before cluster version 5, a record does not say
   * at which position a name changed, so any of them may have existed at the point.
   */
  private List<SnapshotName> mergeNames(
      ArchiveRecord.Id lastId, long position, long lastTimedPosition, long epochMillis) {
    Deque<List<SnapshotName>> rounds = new ArrayDeque<>();
    long pointMillis = epochMillis;
    for (ArchiveRecord.Id id = lastId; ; id = id.getPrevious()) {
      if (id.sequence() < 0) {
        Catalog start = findStartCatalog(id.archiveId());
        rounds.addFirst(start == null ? List.of() : start.names());
        break;
      }
      ArchiveRecord record = id.readRecord(store);
      rounds.addFirst(record.getCatalog(Math.min(position, record.throughPosition())).names());
      pointMillis = pointMillis != 0 ? pointMillis : record.times().findLastTime(position);
      if (record.throughPosition() <= lastTimedPosition) {
        break;
      }
    }
    Map<String, SnapshotName> snapshotsByName = new LinkedHashMap<>();
    for (List<SnapshotName> round : rounds) {
      for (SnapshotName name : round) {
        if (name.createdEpochMillis() <= pointMillis || !snapshotsByName.containsKey(name.name())) {
          snapshotsByName.put(name.name(), name);
        }
      }
    }
    return snapshotsByName.values().stream().limit(NamedSnapshot.MAX_COUNT).toList();
  }
}
