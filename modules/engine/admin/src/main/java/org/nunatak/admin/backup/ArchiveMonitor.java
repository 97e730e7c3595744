package org.nunatak.admin.backup;

import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.StoreException;

/**
 * Notices that the storage has lost a record of a running archive. Its failures are transient,
 * since the record may be put back. Methods block.
 */
final class ArchiveMonitor {
  private final long archiveId;

  /** The first record that a restore to the latest point needs. */
  private final long firstSequence;

  private long nextSequence;

  /** Fails unless the end of the archive's first {@code recordCount} records can be restored. */
  ArchiveMonitor(ObjectStore store, long archiveId, long recordCount) {
    this.archiveId = archiveId;
    if (recordCount == 0) {
      firstSequence = 0;
      return;
    }
    checkRecord(store, recordCount - 1);
    try {
      firstSequence =
          new ArchiveReader(store)
              .findFirstNeededSequence(new ArchiveRecord.Id(archiveId, recordCount - 1));
    } catch (StoreException failure) {
      throw failure.getCode() == StoreException.Code.INVALID_INPUT
          ? createFailure(String.valueOf(failure.getMessage()))
          : failure;
    }
    nextSequence = firstSequence;
  }

  /** Checks the last record, and the next of the earlier ones in a cycle. */
  void checkRecords(ObjectStore store, long recordCount) {
    if (recordCount > 0) {
      checkRecord(store, recordCount - 1);
      nextSequence = nextSequence < recordCount ? nextSequence : firstSequence;
      checkRecord(store, nextSequence++);
    }
  }

  private void checkRecord(ObjectStore store, long sequence) {
    String name = new ArchiveRecord.Id(archiveId, sequence).getObjectName();
    if (store.getSize(name) <= 0) {
      throw createFailure("%s has lost %s".formatted(store, name));
    }
  }

  private static StoreException createFailure(String reason) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        reason
            + "; put the missing objects back, or cancel the archive and start one in a new location");
  }
}
