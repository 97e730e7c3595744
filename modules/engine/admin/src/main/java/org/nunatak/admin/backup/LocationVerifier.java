package org.nunatak.admin.backup;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;

/** Verifies the backups and the archives of one location. Methods block. */
record LocationVerifier(ObjectStore store) {
  /**
   * Fails if a record is missing, or if a restore to the latest point would be refused. Returns the
   * objects that remain for {@link #verifyObject}.
   */
  List<String> verifyStructure() {
    ArchiveReader archive = new ArchiveReader(store);
    archive.checkComplete();
    ArchiveReceipt.verifyEnds(store);
    BackupChain chain = new BackupChain(store);
    chain.checkLastManifest(chain.getBackupCount());
    if (!archive.listIds().isEmpty()) {
      var _ = archive.planLatest(store.toString());
    }
    return Stream.concat(
            chain.listIndexNames().stream(),
            archive.listIds().stream().map(ArchiveRecord.Id::getObjectName))
        .toList();
  }

  /** Reads an index, or an archive record and its indexes, and returns the size of their frames. */
  long verifyObject(String objectName) {
    FrameReader reader = new FrameReader(store);
    if (!objectName.startsWith(ArchiveRecord.DIRECTORY)) {
      return reader.verifyIndex(objectName);
    }
    ArchiveRecord.Id id =
        ArchiveRecord.Id.parseName(objectName.substring(ArchiveRecord.DIRECTORY.length()))
            .orElseThrow();
    ArchiveRecord record = id.readRecord(store);
    // A restore may start after a missing record, which verifyStructure reports.
    if (id.sequence() > 0
        && store.getSize(id.getPrevious().getObjectName()) != ObjectStore.ABSENT) {
      ArchiveRecord previous = id.getPrevious().readRecord(store);
      if (record.afterPosition() != previous.throughPosition()
          || record.clusterId() != previous.clusterId()) {
        throw new CorruptDataException(
            "%s in %s does not continue the record before it".formatted(objectName, store));
      }
    }
    return record.indexes().stream()
        .map(IndexReference::objectName)
        .mapToLong(reader::verifyIndex)
        .sum();
  }

  /** Fails if the location lacks the last record that an archive job has written to it. */
  void verifyArchiveEnd(long jobId, JobCheckpoint.Archive checkpoint) {
    BackupChain chain = new BackupChain(store);
    if (checkpoint.recordCount() == 0 || checkpoint.backupNumber() > chain.getBackupCount()) {
      return;
    }
    Manifest backup = chain.findManifest(checkpoint.backupNumber());
    if (backup != null && backup.jobId() == jobId) {
      String name =
          new ArchiveRecord.Id(backup.snapshot(), checkpoint.recordCount() - 1).getObjectName();
      if (store.getSize(name) == ObjectStore.ABSENT) {
        throw new CorruptDataException(
            "%s has lost %s, with which job %d archived timestamp %d"
                .formatted(store, name, jobId, checkpoint.timestamp()));
      }
    }
  }
}
