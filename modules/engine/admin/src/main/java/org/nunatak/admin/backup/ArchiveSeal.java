package org.nunatak.admin.backup;

import java.util.List;
import java.util.Set;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.SiteService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.StoreException;

/**
 * Ends an archive for a promotion. The seal is a record without changes. It takes the name of the
 * next record, so the primary either has stored that first, or finds the seal and stops. Methods
 * block.
 */
record ArchiveSeal(ObjectStore store) {
  /**
   * Returns the last record that the location has had, by its receipts. Throws {@code CONFLICT}
   * unless the records after {@code appliedId} lead to it.
   */
  ArchiveRecord.Id findReachableEnd(ArchiveRecord.Id appliedId) {
    ArchiveRecord.Id endId = ArchiveReceipt.findLastRecordId(store, appliedId);
    if (endId.archiveId() != appliedId.archiveId()) {
      throw new StoreException(
          StoreException.Code.CONFLICT,
          "the primary has started another archive in %s, at timestamp %d, which only a new standby can follow"
              .formatted(store, endId.archiveId()));
    }
    Set<String> names =
        Set.copyOf(store.listNamesAfter(ArchiveRecord.DIRECTORY, appliedId.getName()));
    for (ArchiveRecord.Id id = appliedId.getNext();
        id.sequence() <= endId.sequence();
        id = id.getNext()) {
      if (!names.contains(id.getName()) && !store.hasObject(id.getObjectName())) {
        throw new StoreException(
            StoreException.Code.CONFLICT,
            "%s has lost %s; put it back".formatted(store, id.getObjectName()));
      }
    }
    return endId;
  }

  /**
   * Seals the archive at or after {@code lastId} unless it is sealed, and returns the seal's
   * cluster.
   */
  long sealArchive(ArchiveRecord.Id lastId, long clusterId) {
    for (ArchiveRecord.Id id = lastId; ; id = id.getNext()) {
      ArchiveRecord last = id.readRecord(store);
      if (last.successorClusterId() != 0) {
        store.syncObject(id.getObjectName());
        new ArchiveReceipt(id, last.getThroughTimestamp()).storeReceipt(store);
        return last.successorClusterId();
      }
      // Either way, the next record exists afterwards.
      ArchiveRecord.FORMAT.createValue(
          store, id.getNext().getObjectName(), createSeal(last, clusterId));
    }
  }

  private static ArchiveRecord createSeal(ArchiveRecord last, long clusterId) {
    ArchiveRecord.History history = last.history();
    return new ArchiveRecord(
        last.clusterId(),
        last.timeline(),
        last.throughPosition(),
        last.throughPosition(),
        new ArchiveTimesBuilder(last.times()).buildTimes(),
        last.termDigests(),
        List.of(),
        List.of(),
        last.names(),
        List.of(last.ruleVersions().getLast()),
        new ArchiveRecord.NameHistory(List.of(), false),
        history == null
            ? null
            : new ArchiveRecord.History(
                history.start(), List.of(), List.of(), List.of(), List.of(), new long[0]),
        clusterId);
  }

  /**
   * Stops the writes of the primary for good, and returns the failure of its archive job. It keeps
   * the commits after {@code archivedPosition}, which the standby lacks, in its change feed.
   */
  static StoreException fenceCluster(Gateway gateway, ArchiveRecord seal, long archivedPosition) {
    SiteService site = gateway.getTimelines().getSite();
    Futures.await(site.catchUp(AdminReads.READ_TIMEOUT));
    SiteState.Mode mode = site.getLocalState().mode();
    try {
      site.changeState(
          new LeaderMethods.SiteChange(
              mode, new SiteState(SiteState.Mode.FENCED, archivedPosition, null, List.of()), null),
          null);
    } catch (StoreException failure) {
      // The job must repeat this step, whatever has failed it.
      return new StoreException(
          StoreException.Code.UNAVAILABLE,
          "cannot stop the writes after the promotion of a standby: " + failure.getMessage());
    }
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "the standby %x has been promoted, so this cluster takes no more writes. 'nunatak changes --after %d' lists the commits that it lacks"
            .formatted(
                seal.successorClusterId(), gateway.getTimelines().toTimestamp(archivedPosition)));
  }
}
