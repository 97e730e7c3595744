package org.nunatak.admin.backup;

import com.google.common.base.Suppliers;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.jena.query.Query;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the history of the running archive, and caches its objects. Thread-safe. */
final class ArchiveHistories {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveHistories.class);
  private static final int CACHE_HEAP_DIVISOR = 64;

  /** The records and frames that one request reads at a time. */
  private static final int REQUEST_BYTES = 24 << 20;

  private final Gateway gateway;
  private final StorageRoots roots;
  private final AccountedCache<String, PostingRun> runs;
  private final AccountedCache<String, ArchiveRecord> records;

  ArchiveHistories(Gateway gateway, StorageRoots roots) {
    this.gateway = gateway;
    this.roots = roots;
    NodeMemory memory = gateway.getMemory();
    long cacheBytes = memory.getHeapBytes() / CACHE_HEAP_DIVISOR;
    runs =
        new AccountedCache<>(memory, "history-index", cacheBytes, (_, run) -> run.estimateBytes());
    records =
        new AccountedCache<>(
            memory,
            "history-records",
            cacheBytes,
            (_, record) -> ArchivedRound.estimateBytes(record));
  }

  /** An archive that has ended is not used, since it lacks the commits up to the retained ones. */
  Optional<ArchivedHistory> findHistory(Deadline deadline) {
    for (ClusterJob job : gateway.getClusterState().getMetadata().jobs()) {
      JobState state = JobState.decodeState(job);
      if (state.status() == JobState.Status.RUNNING
          && job.ownerNodeId() != ClusterJob.NO_OWNER
          && state.checkpoint() instanceof JobCheckpoint.Archive checkpoint
          && checkpoint.historyStart() != null) {
        SharedLocation location =
            new SharedLocation(
                state.request().location(), BackupChain.getManifestName(checkpoint.backupNumber()));
        JobCheckpoint.HistoryStart start = checkpoint.historyStart();
        return Optional.of(
            new History(
                start,
                job.heldPosition(),
                Suppliers.memoize(() -> {
                  deadline.getMemory().reserveBytes(REQUEST_BYTES);
                  return openIndex(job.id(), location, start, checkpoint.recordCount(), deadline);
                })));
      }
    }
    return Optional.empty();
  }

  HistoryIndex openIndex(
      long jobId,
      SharedLocation location,
      JobCheckpoint.HistoryStart start,
      long recordCount,
      Deadline deadline) {
    return new HistoryIndex(
        jobId, roots.openStore(location), start, recordCount, runs, records, deadline);
  }

  private record History(
      JobCheckpoint.HistoryStart start, long endPosition, Supplier<HistoryIndex> index)
      implements ArchivedHistory {
    @Override
    public Window getWindow() {
      return new Window(start.position(), endPosition);
    }

    @Override
    public long getStartMillis() {
      return start.epochMillis();
    }

    @Override
    public long findSnapshot(long epochMillis) {
      try {
        return new ArchiveReader(index.get().store(), start.archiveId(), index.get().recordCount())
            .findSnapshot(epochMillis, System.currentTimeMillis())
            .position();
      } catch (CorruptDataException failure) {
        throw reportDamage(failure);
      }
    }

    @Override
    public void visitRounds(Query query, boolean isNewestFirst, Predicate<Round> visitor) {
      if (query.window().intersect(getWindow()).isEmpty()) {
        return;
      }
      try {
        var _ = index.get().findRounds(query, isNewestFirst).allMatch(visitor);
      } catch (CorruptDataException failure) {
        throw reportDamage(failure);
      }
    }

    /** The object may be put back. Only administrators may know its location. */
    private static StoreException reportDamage(CorruptDataException failure) {
      LOGGER.error("cannot read the archived history: {}", failure.getMessage());
      return new StoreException(
          StoreException.Code.UNAVAILABLE,
          "an object of the archive is missing or damaged; the node's log names it");
    }
  }
}
