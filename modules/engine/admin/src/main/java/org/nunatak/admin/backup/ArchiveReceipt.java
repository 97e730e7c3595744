package org.nunatak.admin.backup;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.runtime.CorruptDataException;

/**
 * An empty object that is stored after a record, and before the job reports that as archived. It
 * lets a reader distinguish a lost last record from the end of the archive.
 *
 * @param timestamp the last one of the record
 */
record ArchiveReceipt(ArchiveRecord.Id recordId, long timestamp) {
  private static final String DIRECTORY = "archive-receipts/";
  private static final String NAME_PATTERN = "[0-9]{16}-[0-9]{10}-[0-9]{1,18}";

  /** Returns the last receipt of the location if its record is missing. Blocks. */
  static Optional<ArchiveReceipt> findUnmatchedEnd(ObjectStore store) {
    return Optional.ofNullable(findLastReceipts(store).lastEntry())
        .map(Map.Entry::getValue)
        .filter(receipt -> !receipt.hasRecord(store));
  }

  /** Fails if any archive of the location lacks the record of its last receipt. Blocks. */
  static void verifyEnds(ObjectStore store) {
    for (ArchiveReceipt receipt : findLastReceipts(store).values()) {
      if (!receipt.hasRecord(store)) {
        throw new CorruptDataException(
            "%s has lost %s, which ended at timestamp %d"
                .formatted(store, receipt.recordId.getObjectName(), receipt.timestamp));
      }
    }
  }

  /** Returns the last of {@code id} and the records that have a receipt. Blocks. */
  static ArchiveRecord.Id findLastRecordId(ObjectStore store, ArchiveRecord.Id id) {
    return store.listNamesAfter(DIRECTORY, id.getName()).stream()
        .filter(name -> name.matches(NAME_PATTERN))
        .max(Comparator.naturalOrder())
        .map(name -> parseName(name).recordId())
        .orElse(id);
  }

  /** Blocks. */
  void storeReceipt(ObjectStore store) {
    store.createObject(DIRECTORY + recordId.getName() + "-" + timestamp, new byte[0]);
  }

  private boolean hasRecord(ObjectStore store) {
    return store.hasObject(recordId.getObjectName());
  }

  /** Returns the last receipt of each archive, by the archive's ID. */
  private static NavigableMap<Long, ArchiveReceipt> findLastReceipts(ObjectStore store) {
    return store.listNames(DIRECTORY).stream()
        .filter(name -> name.matches(NAME_PATTERN))
        .sorted()
        .map(ArchiveReceipt::parseName)
        .collect(
            Collectors.toMap(
                receipt -> receipt.recordId.archiveId(),
                receipt -> receipt,
                (_, later) -> later,
                TreeMap::new));
  }

  private static ArchiveReceipt parseName(String name) {
    int separatorIndex = name.lastIndexOf('-');
    return new ArchiveReceipt(
        ArchiveRecord.Id.parseName(name.substring(0, separatorIndex)).orElseThrow(),
        Long.parseLong(name.substring(separatorIndex + 1)));
  }
}
