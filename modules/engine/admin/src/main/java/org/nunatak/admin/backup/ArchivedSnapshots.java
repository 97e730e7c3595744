package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relates the snapshots that backups hold to the positions of one archive. Methods block.
 *
 * @param first null if the archive's first record is missing
 * @param last the record with the point to restore
 */
record ArchivedSnapshots(
    BackupChain chain, long archiveId, @Nullable ArchiveRecord first, ArchiveRecord last) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchivedSnapshots.class);
  private static final long NO_POSITION = Long.MAX_VALUE;

  /** The backup that a replay continues, and the named snapshots before it that it lacks. */
  record Sources(int backupNumber, List<JobRequest.StoredSnapshot> otherSnapshots) {}

  /**
   * Returns the position of a backup, or a value above all positions if it precedes the archive or
   * is of another history.
   */
  long findPosition(Manifest manifest) {
    // Release 0.4.0 let a restore replace the timeline of a cluster that was being archived.
    if (manifest.snapshot() == archiveId && first != null) {
      return first.afterPosition();
    }
    if (manifest.snapshot() < archiveId || manifest.clusterId() != last.clusterId()) {
      return NO_POSITION;
    }
    try {
      return last.timeline().toPosition(manifest.snapshot());
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.SNAPSHOT_COLLECTED) {
        throw failure;
      }
      return NO_POSITION;
    }
  }

  /**
   * Returns the last backup, up to {@code backupNumber}, from which all of {@code names} can be
   * restored.
   */
  Sources selectSources(int backupNumber, List<SnapshotName> names) {
    List<SnapshotName> missingNames = listMissingNames(backupNumber, names);
    if (missingNames.isEmpty()) {
      return new Sources(backupNumber, List.of());
    }
    Map<Long, Integer> numbersByTimestamp = chain.getBackupNumbersByTimestamp();
    int selectedNumber = backupNumber;
    // A replay that starts before a snapshot passes through it. The oldest name comes first.
    for (SnapshotName name : missingNames) {
      if (!numbersByTimestamp.containsKey(name.timestamp())) {
        OptionalInt earlierNumber =
            chain.findLastBackup(manifest -> findPosition(manifest) <= getPosition(name));
        if (earlierNumber.isPresent()) {
          selectedNumber = earlierNumber.getAsInt();
          break;
        }
        reportAbsentSnapshot(name);
      }
    }
    return new Sources(
        selectedNumber,
        listMissingNames(selectedNumber, names).stream()
            .map(SnapshotName::timestamp)
            .distinct()
            .filter(numbersByTimestamp::containsKey)
            .map(timestamp ->
                new JobRequest.StoredSnapshot(
                    requireNonNull(numbersByTimestamp.get(timestamp)), timestamp))
            .toList());
  }

  /** Returns the names of snapshots that precede a backup and that it lacks, oldest first. */
  private List<SnapshotName> listMissingNames(int backupNumber, List<SnapshotName> names) {
    Manifest backup = chain.readManifest(backupNumber);
    Set<Long> storedTimestamps = backup.getContentsByTimestamp().keySet();
    return names.stream()
        .filter(name ->
            getPosition(name) < findPosition(backup)
                && !storedTimestamps.contains(name.timestamp()))
        .sorted(Comparator.comparingLong(SnapshotName::timestamp))
        .toList();
  }

  /**
   * An archive of release 0.4.0 may lack such a snapshot at its end, which must stay restorable.
   */
  private void reportAbsentSnapshot(SnapshotName name) {
    String problem =
        "the name '%s' has snapshot %d, which precedes the archive and is in no backup"
            .formatted(name.name(), name.timestamp());
    if (last.nameHistory() != null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          problem + "; restore to a point before its creation or after its drop");
    }
    LOGGER.warn("{}; a restore omits it", problem);
  }

  private long getPosition(SnapshotName name) {
    return last.timeline().toPosition(name.timestamp());
  }
}
