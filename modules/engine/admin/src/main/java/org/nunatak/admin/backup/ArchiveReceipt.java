package org.nunatak.admin.backup;

import java.util.Comparator;
import java.util.Optional;
import org.nunatak.admin.storage.ObjectStore;

/**
 * An empty object that is stored after a record, and before the job reports that as archived. It
 * lets a reader distinguish a lost last record from the end of the archive.
 *
 * @param timestamp the last one of the record
 */
record ArchiveReceipt(ArchiveRecord.Id recordId, long timestamp) {
  private static final String DIRECTORY = "archive-receipts/";

  /** Returns the last receipt of the location if its record is missing. Blocks. */
  static Optional<ArchiveReceipt> findUnmatchedEnd(ObjectStore store) {
    return store.listNames(DIRECTORY).stream()
        .filter(name -> name.matches("[0-9]{16}-[0-9]{10}-[0-9]{1,18}"))
        .max(Comparator.naturalOrder())
        .map(ArchiveReceipt::parseName)
        .filter(receipt -> !store.hasObject(receipt.recordId.getObjectName()));
  }

  /** Blocks. */
  void storeReceipt(ObjectStore store) {
    String recordName = recordId.getObjectName().substring(ArchiveRecord.DIRECTORY.length());
    store.createObject(DIRECTORY + recordName + "-" + timestamp, new byte[0]);
  }

  private static ArchiveReceipt parseName(String name) {
    int separatorIndex = name.lastIndexOf('-');
    return new ArchiveReceipt(
        ArchiveRecord.Id.parseName(name.substring(0, separatorIndex)).orElseThrow(),
        Long.parseLong(name.substring(separatorIndex + 1)));
  }
}
