package org.nunatak.admin.backup;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.ClockCorrection;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.StoreException;

/** Finds the backup and the archive records that restore a point in time. Methods block. */
final class ArchiveReader {
  private static final Pattern RECORD_NAME = Pattern.compile("([0-9]{16})-([0-9]{10})");

  /** The accepted difference between the source's clock and that of the restoring node. */
  private static final long CLOCK_TOLERANCE_MILLIS = 60_000;

  private final ObjectStore store;
  private final BackupChain chain;

  /** The records of all archives in the location, oldest first. */
  private final List<ArchiveRecord.Id> ids;

  ArchiveReader(ObjectStore store) {
    this.store = store;
    chain = new BackupChain(store);
    ids =
        store.listNames(ArchiveRecord.DIRECTORY).stream()
            .sorted()
            .map(RECORD_NAME::matcher)
            .filter(Matcher::matches)
            .map(name ->
                new ArchiveRecord.Id(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
            .toList();
  }

  List<String> listObjectNames() {
    return ids.stream().map(ArchiveRecord.Id::getObjectName).toList();
  }

  Optional<ArchiveRecord> findLastRecord() {
    return ids.isEmpty() ? Optional.empty() : Optional.of(readRecord(ids.size() - 1));
  }

  /** Fails if an archive lacks a record before its last one. */
  void checkComplete() {
    for (int index = 0; index < ids.size(); index++) {
      ArchiveRecord.Id previous =
          new ArchiveRecord.Id(ids.get(index).archiveId(), ids.get(index).sequence() - 1);
      if (previous.sequence() >= 0 && (index == 0 || !ids.get(index - 1).equals(previous))) {
        throw createGapError(index);
      }
    }
  }

  /** Plans the restore of everything that the location holds. */
  JobRequest.Restore planLatest(String location) {
    long backupTimestamp = chain.readManifest(chain.getBackupCount()).snapshot();
    return planTimestamp(
        location, Math.max(backupTimestamp, readLastRecord().getThroughTimestamp()));
  }

  JobRequest.Restore planTimestamp(String location, long timestamp) {
    int backupNumber = findBackup(timestamp);
    if (chain.readManifest(backupNumber).snapshot() == timestamp) {
      return new JobRequest.Restore(location, backupNumber, null);
    }
    int lastIndex = findFirstRecord(record -> record.getThroughTimestamp() >= timestamp);
    long position = readRecord(lastIndex).timeline().toPosition(timestamp);
    return planReplay(location, lastIndex, position, position);
  }

  /**
   * Plans the restore of the snapshot that {@code epochMillis} named in the source.
   *
   * @param nowMillis the current time, which no correct time of the archive exceeds
   */
  JobRequest.Restore planTime(String location, long epochMillis, long nowMillis) {
    // An archive starts at a closed time, so it knows all corrections that affect later times.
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
    if (Longs.contains(times.untimedSnapshots(), position)) {
      throw createInputError(
          ("the time %s names no snapshot, because the source's clocks disagreed or were behind"
                  + " then, or it was started from copied directories. Restore to an earlier time,"
                  + " or to a timestamp; the last one in that interval is %d")
              .formatted(Instant.ofEpochMilli(epochMillis), last.timeline().toTimestamp(position)));
    }
    long nextMillis = times.epochMillis()[earlierCount];
    // The archive has no correction if it ended first, or if a request had closed a wrong time.
    if (epochMillis <= nowMillis && nextMillis > nowMillis + CLOCK_TOLERANCE_MILLIS) {
      throw createInputError(
          ("the time %s names no snapshot, because the source's clock jumped over it after timestamp"
                  + " %d, to %s, which is in the future. Restore to a timestamp")
              .formatted(
                  Instant.ofEpochMilli(epochMillis),
                  last.timeline().toTimestamp(position),
                  Instant.ofEpochMilli(nextMillis)));
    }
    return planReplay(
        location,
        lastIndex,
        position,
        earlierCount == 0 ? findLastTimedPosition(lastIndex) : times.positions()[earlierCount - 1]);
  }

  /**
   * Returns the index of the last record of the last archive that starts by {@code epochMillis}.
   */
  private int findArchiveEnd(long epochMillis) {
    for (int index = ids.size() - 1; index >= 0; index = findArchiveStart(index) - 1) {
      if (readRecord(findArchiveStart(index)).times().startMillis() <= epochMillis) {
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
      String location, int lastIndex, long position, long lastTimedPosition) {
    Timeline timeline = readRecord(lastIndex).timeline();
    // A later backup may hold changes without a time, which only the replay detects.
    int backupNumber = findBackup(timeline.toTimestamp(lastTimedPosition));
    Manifest backup = chain.readManifest(backupNumber);
    long backupTimestamp = backup.snapshot();
    int firstIndex =
        findFirstRecord(record ->
            record.getThroughTimestamp() > backupTimestamp
                || hasLaterTerms(record, backup.getTermDigests()));
    // The last round of a cancelled archive may end after the next archive has started.
    long archiveId = ids.get(lastIndex).archiveId();
    while (archiveId <= backupTimestamp && ids.get(firstIndex).archiveId() < archiveId) {
      firstIndex++;
    }
    if (readRecord(firstIndex).getAfterTimestamp() > backupTimestamp) {
      throw createGapError(firstIndex);
    }
    ArchiveRecord.Id first = ids.get(firstIndex);
    for (int index = firstIndex; index <= lastIndex; index++) {
      if (!ids.get(index)
          .equals(new ArchiveRecord.Id(first.archiveId(), first.sequence() + index - firstIndex))) {
        throw createGapError(index);
      }
    }
    return new JobRequest.Restore(
        location,
        backupNumber,
        new JobRequest.Replay(
            first.archiveId(),
            first.sequence(),
            ids.get(lastIndex).sequence(),
            timeline.toPosition(backupTimestamp),
            position,
            lastTimedPosition));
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

  /** Returns the last backup up to {@code timestamp}. */
  private int findBackup(long timestamp) {
    for (int number = chain.getBackupCount(); number > 0; number--) {
      Manifest manifest = chain.findManifest(number);
      if (manifest != null && manifest.snapshot() <= timestamp) {
        return number;
      }
    }
    throw createInputError(
        "%s has no backup at or before timestamp %d".formatted(store, timestamp));
  }

  /** Returns the index from which {@code isReached} holds, or fails if the archive ends before. */
  private int findFirstRecord(Predicate<ArchiveRecord> isReached) {
    ArchiveRecord last = readLastRecord();
    if (!isReached.test(last)) {
      throw createEndError(last);
    }
    return searchRecords(0, ids.size() - 1, isReached);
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
