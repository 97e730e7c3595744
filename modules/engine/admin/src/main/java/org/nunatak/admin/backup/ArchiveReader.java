package org.nunatak.admin.backup;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.runtime.StoreException;

/** Finds the backup and the archive records that restore a point in time. Methods block. */
final class ArchiveReader {

  /** The accepted difference between the source's clock and that of the restoring node. */
  private static final long CLOCK_TOLERANCE_MILLIS = 60_000;

  /** A snapshot, the index of its record, and the last position up to it that has a time. */
  record TimedSnapshot(int recordIndex, long position, long lastTimedPosition) {}

  private final ObjectStore store;
  private final BackupChain chain;

  /** The records of all archives in the location, oldest first. */
  private final List<ArchiveRecord.Id> ids;

  ArchiveReader(ObjectStore store) {
    this.store = store;
    chain = new BackupChain(store);
    ids = findRecordIds(store);
  }

  /** Reads only the first {@code recordCount} records of one archive, without a listing. */
  ArchiveReader(ObjectStore store, long archiveId, long recordCount) {
    this.store = store;
    chain = new BackupChain(store);
    ids =
        Lists.transform(
            ContiguousSet.closedOpen(0, recordCount).asList(),
            sequence -> new ArchiveRecord.Id(archiveId, sequence));
  }

  /**
   * The listing of a directory is not atomic: it may lack a record that was stored during it, and
   * have a later one. So the unlisted predecessors of each record are requested by name.
   */
  private static List<ArchiveRecord.Id> findRecordIds(ObjectStore store) {
    List<ArchiveRecord.Id> listedIds =
        store.listNames(ArchiveRecord.DIRECTORY).stream()
            .flatMap(name -> ArchiveRecord.Id.parseName(name).stream())
            .toList();
    Set<ArchiveRecord.Id> foundIds = new HashSet<>(listedIds);
    for (ArchiveRecord.Id listedId : listedIds) {
      for (ArchiveRecord.Id id = listedId.getPrevious();
          id.sequence() >= 0 && !foundIds.contains(id) && store.hasObject(id.getObjectName());
          id = id.getPrevious()) {
        foundIds.add(id);
      }
    }
    return foundIds.stream()
        .sorted(
            Comparator.comparingLong(ArchiveRecord.Id::archiveId)
                .thenComparingLong(ArchiveRecord.Id::sequence))
        .toList();
  }

  List<ArchiveRecord.Id> listIds() {
    return ids;
  }

  Optional<ArchiveRecord> findLastRecord() {
    return ids.isEmpty() ? Optional.empty() : Optional.of(readRecord(ids.size() - 1));
  }

  /** Fails if an archive lacks a record, or the backup that its first record continues. */
  void checkComplete() {
    checkEnd(0);
    for (int index = 0; index < ids.size(); index++) {
      ArchiveRecord.Id previous = ids.get(index).getPrevious();
      if (previous.sequence() >= 0 && (index == 0 || !ids.get(index - 1).equals(previous))) {
        throw createGapError(index);
      }
      long archiveId = previous.archiveId();
      if (previous.sequence() < 0
          && chain.findLastBackup(manifest -> manifest.snapshot() == archiveId).isEmpty()) {
        throw createInputError(
            "%s has no backup of timestamp %d, at which an archive starts; its manifest is lost"
                .formatted(store, archiveId));
      }
    }
  }

  /** Plans the restore of everything that the location holds. */
  JobRequest.Restore planLatest(String location) {
    int backupNumber = chain.getBackupCount();
    long backupTimestamp = chain.readManifest(backupNumber).snapshot();
    checkEnd(backupTimestamp);
    return backupTimestamp > readLastRecord().getThroughTimestamp()
        ? new JobRequest.Restore(location, backupNumber, null)
        : planEnd(location, ids.size() - 1);
  }

  /** Fails if the last record is lost, unless it ended before {@code firstTimestamp}. */
  private void checkEnd(long firstTimestamp) {
    Optional<ArchiveReceipt> receipt = ArchiveReceipt.findUnmatchedEnd(store);
    if (receipt.isPresent() && receipt.get().timestamp() >= firstTimestamp) {
      throw createInputError(
          "%s has lost %s, which ended at timestamp %d; put it back, or restore %s"
              .formatted(
                  store,
                  receipt.get().recordId().getObjectName(),
                  receipt.get().timestamp(),
                  findLastRecord()
                      .map(last -> "a backup or a timestamp up to " + last.getThroughTimestamp())
                      .orElse("a backup")));
    }
  }

  /**
   * Returns the first record that a restore to the end of {@code lastId} replays, or fails as that
   * would.
   */
  long findFirstNeededSequence(ArchiveRecord.Id lastId) {
    int lastIndex = ids.indexOf(lastId);
    if (lastIndex < 0) {
      throw createInputError("%s lacks %s".formatted(store, lastId.getObjectName()));
    }
    ArchivedSnapshots snapshots = createSnapshots(lastIndex);
    int backupNumber = findBackup(snapshots, snapshots.last().throughPosition());
    return ids.get(findReplayStart(snapshots, backupNumber, lastIndex)).sequence();
  }

  /** Plans the restore of the last record, from which a standby can follow the archive. */
  JobRequest.Restore planLastRecord(String location) {
    if (readLastRecord().history() == null) {
      throw createInputError(
          "a standby needs an archive of cluster version 6; finalize the upgrade of the primary first");
    }
    checkEnd(0);
    return planEnd(location, ids.size() - 1);
  }

  private JobRequest.Restore planEnd(String location, int index) {
    long position = readRecord(index).throughPosition();
    return planReplay(location, index, position, position, 0);
  }

  JobRequest.Restore planTimestamp(String location, long timestamp) {
    int index = -1;
    if (!ids.isEmpty() && readLastRecord().getThroughTimestamp() >= timestamp) {
      index = searchRecords(0, ids.size() - 1, record -> record.getThroughTimestamp() >= timestamp);
      ArchiveRecord record = readRecord(index);
      if (record.getAfterTimestamp() <= timestamp) {
        long position = record.timeline().toPosition(timestamp);
        return planReplay(location, index, position, position, 0);
      }
    }
    int backupNumber =
        chain
            .findLastBackup(manifest -> manifest.snapshot() == timestamp)
            .orElseGet(() -> findBackup(manifest -> manifest.snapshot() <= timestamp, timestamp));
    Manifest backup = chain.readManifest(backupNumber);
    if (backup.snapshot() != timestamp) {
      throw index < 0 ? createEndError(readLastRecord()) : createGapError(index);
    }
    if (backup.hasLaterCatalog()) {
      throw createInputError(
          ("no archive has timestamp %d, and backup %2$d of that snapshot may have later roles and"
                  + " snapshot names. To restore it with those, use --backup %2$d")
              .formatted(timestamp, backupNumber));
    }
    return new JobRequest.Restore(location, backupNumber, null);
  }

  /**
   * Plans the restore of the snapshot that {@code epochMillis} named in the source.
   *
   * @param nowMillis the current time, which no correct time of the archive exceeds
   */
  JobRequest.Restore planTime(String location, long epochMillis, long nowMillis) {
    TimedSnapshot snapshot = findSnapshot(epochMillis, nowMillis);
    return planReplay(
        location,
        snapshot.recordIndex(),
        snapshot.position(),
        snapshot.lastTimedPosition(),
        epochMillis);
  }

  /** Finds the snapshot that {@code epochMillis} named; see {@link #planTime}. */
  TimedSnapshot findSnapshot(long epochMillis, long nowMillis) {
    // The last record has all corrections since the start of its archive.
    int endIndex = findArchiveEnd(epochMillis);
    ArchiveRecord end = readRecord(endIndex);
    long correctionPosition = findLastCorrection(end, epochMillis);
    Predicate<ArchiveRecord> isReached =
        record ->
            record.throughPosition() >= correctionPosition
                && record.times().getEndMillis() > epochMillis;
    if (!isReached.test(end)) {
      throw endIndex + 1 < ids.size() ? createGapError(endIndex + 1) : createEndError(end);
    }
    int lastIndex = searchRecords(findArchiveStart(endIndex), endIndex, isReached);
    ArchiveRecord last = readRecord(lastIndex);
    ArchiveRecord.Times times = last.times();
    if (epochMillis < times.startMillis() && correctionPosition <= last.afterPosition()) {
      throw createGapError(lastIndex);
    }
    int earlierCount = 0;
    while (times.positions()[earlierCount] < correctionPosition
        || times.epochMillis()[earlierCount] <= epochMillis) {
      earlierCount++;
    }
    long position = times.positions()[earlierCount] - 1;
    if (Longs.contains(times.untimedSnapshots(), position)
        || isAbandoned(last, position, endIndex)) {
      throw createInputError(
          ("the time %s names no snapshot, because the source's clocks disagreed or were behind"
                  + " then, or it was started from copied directories. Restore to an earlier time,"
                  + " or to a timestamp; the last one in that interval is %d")
              .formatted(Instant.ofEpochMilli(epochMillis), last.timeline().toTimestamp(position)));
    }
    long nextMillis = times.epochMillis()[earlierCount];
    // The archive has no correction if it ended first, or if a request had closed a wrong time.
    // Before cluster version 5, it has no jumps either.
    if (end.times().jumps().stream()
            .anyMatch(jump ->
                jump.fromMillis() < epochMillis
                    && epochMillis < jump.toMillis()
                    && jump.toMillis() <= nextMillis)
        || (epochMillis <= nowMillis && nextMillis > nowMillis + CLOCK_TOLERANCE_MILLIS)) {
      throw createInputError(
          ("the time %s names no snapshot, because the source's clock jumped over it after timestamp"
                  + " %d, to %s, or the source was down. Restore to a timestamp; if it was down, to that one")
              .formatted(
                  Instant.ofEpochMilli(epochMillis),
                  last.timeline().toTimestamp(position),
                  Instant.ofEpochMilli(nextMillis)));
    }
    long lastTimedPosition =
        earlierCount == 0 ? findLastTimedPosition(lastIndex) : times.positions()[earlierCount - 1];
    if (hasReleasedPositions(lastIndex, lastTimedPosition, position)) {
      throw createInputError(
          ("the archive lacks the times of the commits around %s, which the log had released. Restore"
                  + " to a timestamp from %d to %d")
              .formatted(
                  Instant.ofEpochMilli(epochMillis),
                  last.timeline().toTimestamp(lastTimedPosition),
                  last.timeline().toTimestamp(position)));
    }
    return new TimedSnapshot(lastIndex, position, lastTimedPosition);
  }

  /**
   * Returns whether the source abandoned the time of a snapshot after {@code record} had stored it.
   * The last record of its archive, at {@code endIndex}, or of a later archive then says so.
   */
  private boolean isAbandoned(ArchiveRecord record, long position, int endIndex) {
    // A later archive may be of another history, in which this position has another successor.
    long nextTimestamp = record.timeline().toTimestamp(position + 1);
    for (int index = ids.size() - 1; index >= endIndex; index = findArchiveStart(index) - 1) {
      ArchiveRecord end = readRecord(index);
      boolean isSameHistory =
          index == endIndex
              || (end.clusterId() == record.clusterId()
                  && end.timeline().toTimestamp(position + 1) == nextTimestamp);
      if (isSameHistory
          && end.times().listUntimedRanges().stream()
              .anyMatch(range -> range.containsPosition(position))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the log had released one of (afterPosition, throughPosition] before it was
   * archived.
   */
  private boolean hasReleasedPositions(int lastIndex, long afterPosition, long throughPosition) {
    for (int index = lastIndex; ; index--) {
      ArchiveRecord record = readRecord(index);
      if (Math.max(afterPosition, record.afterPosition())
          < Math.min(throughPosition, record.getFirstRetainedPosition() - 1)) {
        return true;
      }
      if (record.afterPosition() <= afterPosition || index == 0) {
        return false;
      }
    }
  }

  /**
   * Returns the index of the last record of the last archive that starts by {@code epochMillis}, or
   * whose clock was corrected to at most that time.
   */
  private int findArchiveEnd(long epochMillis) {
    for (int index = ids.size() - 1; index >= 0; index = findArchiveStart(index) - 1) {
      if (readRecord(findArchiveStart(index)).times().startMillis() <= epochMillis
          || readRecord(index).times().corrections().stream()
              .anyMatch(correction -> correction.toMillis() <= epochMillis)) {
        return index;
      }
    }
    throw ids.isEmpty() ? createNoArchiveError() : createGapError(0);
  }

  /** Returns the index of the first record of the archive with the record at {@code index}. */
  private int findArchiveStart(int index) {
    return Iterables.indexOf(ids, id -> id.archiveId() == ids.get(index).archiveId());
  }

  /**
   * Returns the position of the last correction up to {@code epochMillis}, or 0. All earlier
   * commits precede that time, whatever times they recorded. Fails if a correction invalidates the
   * time.
   */
  private static long findLastCorrection(ArchiveRecord record, long epochMillis) {
    long position = 0;
    for (ClockCorrection correction : record.times().corrections()) {
      if (correction.invalidatesTime(epochMillis)) {
        throw createInputError(
            ("the time %s names no snapshot, because the source's clock went back from %s to %s at"
                    + " timestamp %d. Restore to a timestamp")
                .formatted(
                    Instant.ofEpochMilli(epochMillis),
                    Instant.ofEpochMilli(correction.fromMillis()),
                    Instant.ofEpochMilli(correction.toMillis()),
                    record.timeline().toTimestamp(correction.position())));
      }
      if (correction.toMillis() <= epochMillis) {
        position = correction.position();
      }
    }
    return position;
  }

  /**
   * Returns the last position with a time before the record at {@code index}, or else the start of
   * its archive.
   */
  private long findLastTimedPosition(int index) {
    int firstIndex = index;
    for (; firstIndex > 0 && ids.get(firstIndex).sequence() > 0; firstIndex--) {
      long[] positions = readRecord(firstIndex - 1).times().positions();
      if (positions.length > 0) {
        return positions[positions.length - 1];
      }
    }
    return readRecord(firstIndex).afterPosition();
  }

  private JobRequest.Restore planReplay(
      String location, int lastIndex, long position, long lastTimedPosition, long epochMillis) {
    ArchiveRecord.Id lastId = ids.get(lastIndex);
    ArchivedSnapshots snapshots = createSnapshots(lastIndex);
    // A later backup may hold changes without a time.
    int latestBackupNumber = findBackup(snapshots, lastTimedPosition);
    int firstIndex = findReplayStart(snapshots, latestBackupNumber, lastIndex);
    ArchivedSnapshots.Sources sources =
        snapshots.selectSources(
            latestBackupNumber,
            new CatalogReader(store)
                .readCatalog(lastId, position, lastTimedPosition, epochMillis)
                .names());
    if (sources.backupNumber() != latestBackupNumber) {
      firstIndex = findReplayStart(snapshots, sources.backupNumber(), lastIndex);
    }
    return new JobRequest.Restore(
        location,
        sources.backupNumber(),
        new JobRequest.Replay(
            lastId.archiveId(),
            ids.get(firstIndex).sequence(),
            lastId.sequence(),
            snapshots.findPosition(chain.readManifest(sources.backupNumber())),
            position,
            lastTimedPosition,
            sources.otherSnapshots(),
            epochMillis));
  }

  /**
   * Returns the index of the first record that continues a backup. Fails if one up to {@code
   * lastIndex} is missing.
   */
  private int findReplayStart(ArchivedSnapshots snapshots, int backupNumber, int lastIndex) {
    Manifest backup = chain.readManifest(backupNumber);
    long backupPosition = snapshots.findPosition(backup);
    int firstIndex =
        searchRecords(
            findArchiveStart(lastIndex),
            lastIndex,
            record ->
                record.throughPosition() > backupPosition
                    || hasLaterTerms(record, backup.getTermDigests()));
    if (readRecord(firstIndex).afterPosition() > backupPosition) {
      throw createGapError(firstIndex);
    }
    for (int index = firstIndex + 1; index <= lastIndex; index++) {
      if (!ids.get(index).getPrevious().equals(ids.get(index - 1))) {
        throw createGapError(index);
      }
    }
    return firstIndex;
  }

  /**
   * Terms are counted after the snapshot is taken, so an earlier record may have more than a
   * backup.
   */
  private static boolean hasLaterTerms(ArchiveRecord record, List<ShardDigest> digests) {
    return IntStream.range(0, digests.size())
        .anyMatch(
            shard -> record.termDigests().get(shard).termCount() > digests.get(shard).termCount());
  }

  private ArchivedSnapshots createSnapshots(int lastIndex) {
    int startIndex = findArchiveStart(lastIndex);
    return new ArchivedSnapshots(
        chain,
        ids.get(lastIndex).archiveId(),
        ids.get(startIndex).sequence() == 0 ? readRecord(startIndex) : null,
        readRecord(lastIndex));
  }

  private int findBackup(ArchivedSnapshots snapshots, long position) {
    return findBackup(
        manifest -> snapshots.findPosition(manifest) <= position,
        snapshots.last().timeline().toTimestamp(position));
  }

  /** Returns the last backup that {@code isUsable} for a restore to {@code timestamp}. */
  private int findBackup(Predicate<Manifest> isUsable, long timestamp) {
    return chain
        .findLastBackup(isUsable)
        .orElseThrow(() ->
            createInputError(
                "%s has no backup at or before timestamp %d".formatted(store, timestamp)));
  }

  /** Returns the index from which {@code isReached} holds. It must hold at {@code lastIndex}. */
  private int searchRecords(int firstIndex, int lastIndex, Predicate<ArchiveRecord> isReached) {
    int low = firstIndex;
    for (int high = lastIndex; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isReached.test(readRecord(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private ArchiveRecord readLastRecord() {
    return findLastRecord().orElseThrow(this::createNoArchiveError);
  }

  private ArchiveRecord readRecord(int index) {
    return ids.get(index).readRecord(store);
  }

  private StoreException createNoArchiveError() {
    return createInputError(store + " holds no archive");
  }

  private static StoreException createEndError(ArchiveRecord last) {
    return createInputError(
        "the archive ends at timestamp %d, at %s; restore an earlier point, or 'latest'"
            .formatted(
                last.getThroughTimestamp(), Instant.ofEpochMilli(last.times().getEndMillis())));
  }

  private StoreException createGapError(int nextIndex) {
    ArchiveRecord next = readRecord(nextIndex);
    return createInputError(
        "the archive has a gap %sbefore %s, which starts at timestamp %d, at %s"
            .formatted(
                nextIndex == 0
                    ? ""
                    : "after timestamp %d and "
                        .formatted(readRecord(nextIndex - 1).getThroughTimestamp()),
                ids.get(nextIndex).getObjectName(),
                next.getAfterTimestamp(),
                Instant.ofEpochMilli(next.times().startMillis())));
  }

  private static StoreException createInputError(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }
}
