package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.ArchiveClock;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.protocol.Timeline;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * One attempt at an archive job: it appends an {@link ArchiveRecord} in each round that has
 * changes.
 */
final class ArchiveWriter {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  private final RunningJob job;
  private final AdminReads reads;
  private final StorageRoots roots;
  private final BackupWriter backupWriter;
  private final ChangeCollector collector;
  private final ArchiveHistories histories;
  private final NamedSnapshotBackups nameBackups;
  private final ArchiveMonitor monitor;
  private final int backupNumber;
  private final long archiveId;
  private final SharedLocation location;
  private long recordCount;

  /** The last record, or one without changes that ends at the backup. */
  private ArchiveRecord last;

  ArchiveWriter(
      RunningJob job,
      JobRequest.Archive request,
      SharedLocation location,
      StorageRoots roots,
      BackupWriter backupWriter,
      ChangeCollector collector,
      ArchiveHistories histories,
      JobService jobs) {
    this.histories = histories;
    this.job = job;
    this.roots = roots;
    this.backupWriter = backupWriter;
    this.collector = collector;
    reads = backupWriter.reads();
    nameBackups = new NamedSnapshotBackups(job, jobs, reads);
    JobCheckpoint.Archive checkpoint =
        (JobCheckpoint.Archive) requireNonNull(job.getState().checkpoint());
    backupNumber = checkpoint.backupNumber();
    recordCount = checkpoint.recordCount();
    this.location = location;
    ObjectStore store = roots.openStore(location);
    Manifest backup = new BackupChain(store).readManifest(backupNumber);
    archiveId = backup.snapshot();
    if (recordCount == 0 && reads.toTimestamp(request.position()) != archiveId) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a restore has changed the cluster's timestamps since backup %d; start the archive again"
              .formatted(backupNumber));
    }
    // The first round after an outage may take long, and writes must stop before it.
    if (hasReadableSeal(store)) {
      checkSeal(store);
    }
    monitor = new ArchiveMonitor(store, archiveId, recordCount);
    last =
        recordCount > 0
            ? new ArchiveRecord.Id(archiveId, recordCount - 1).readRecord(store)
            : new ArchiveRecord(
                backup.clusterId(),
                getTimeline(),
                request.position(),
                request.position(),
                ArchiveRecord.Times.createEmpty(request.epochMillis()),
                backup.getTermDigests(),
                List.of(),
                List.of(),
                List.of(),
                List.of(new RuleVersion(0, backup.accessRules(), backup.shapeBindings())),
                null,
                null,
                0);
  }

  /** Ends only by a failure. */
  JobResult archiveChanges(ArchiveClock clock) {
    backupWriter.checkHistory(last);
    try (HistoryIndexer indexer = new HistoryIndexer(job.getId())) {
      return runRounds(clock, indexer);
    }
  }

  private JobResult runRounds(ArchiveClock clock, HistoryIndexer indexer) {
    long receiptCount = 0;
    while (true) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      // A round that is repeated keeps its start time, as it keeps its window.
      long startMillis = job.retainValue("round start", Long.class, clock::fetchMillis);
      long position = runRound();
      if (receiptCount < recordCount) {
        new ArchiveReceipt(
                new ArchiveRecord.Id(archiveId, recordCount - 1), last.getThroughTimestamp())
            .storeReceipt(roots.openStore(location));
        receiptCount = recordCount;
      }
      ArchiveRecord.History history = last.history();
      job.saveCheckpoint(
          new JobCheckpoint.Archive(
              backupNumber,
              recordCount,
              last.getThroughTimestamp(),
              startMillis,
              history == null ? null : history.start()),
          position);
      if (history != null) {
        long indexedCount = recordCount;
        indexer.requestUpdate(
            indexedCount - history.start().sequence(),
            deadline ->
                histories.openIndex(
                    job.getId(), location, history.start(), indexedCount, deadline));
      }
      job.sleepFor(ROUND_INTERVAL.minus(stopwatch.elapsed()));
    }
  }

  /**
   * Archives all changes up to the current snapshot, and returns the position that it has reached.
   */
  private long runRound() {
    ObjectStore store = roots.openStore(location);
    long position = job.getHeldPosition();
    while (true) {
      ArchiveRecord record = createRecord(store, position);
      backupWriter.checkTimeline(last);
      monitor.checkRecords(store, recordCount);
      ArchiveRecord.Id id = new ArchiveRecord.Id(archiveId, recordCount);
      if (recordCount > 0 && !hasChanges(record)) {
        checkSeal(store);
        return record.throughPosition();
      }
      if (ArchiveRecord.FORMAT.createValue(store, id.getObjectName(), record)) {
        last = record;
        recordCount++;
        return record.throughPosition();
      }
      // An earlier attempt wrote this record, and then failed to save its checkpoint.
      checkSeal(store);
      last = id.readRecord(store);
      backupWriter.checkHistory(last);
      recordCount++;
      position = Math.max(position, last.throughPosition());
    }
  }

  /** Ends the cluster's writes and this job if a standby has stored the next record. */
  private void checkSeal(ObjectStore store) {
    findSeal(store)
        .ifPresent(seal -> {
          throw ArchiveSeal.fenceCluster(reads.getGateway(), seal, job.getHeldPosition());
        });
  }

  private boolean hasReadableSeal(ObjectStore store) {
    try {
      return findSeal(store).isPresent();
    } catch (StoreException _) {
      // The round accesses the same record, and reports the failure.
      return false;
    }
  }

  private Optional<ArchiveRecord> findSeal(ObjectStore store) {
    return ArchiveRecord.FORMAT
        .findValue(store, new ArchiveRecord.Id(archiveId, recordCount).getObjectName())
        .filter(record -> record.successorClusterId() != 0);
  }

  private ArchiveRecord createRecord(ObjectStore store, long afterPosition) {
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty())) {
      ChangeCollector.Window window =
          job.retainValue(
              afterPosition,
              ChangeCollector.Window.class,
              () -> new ChangeCollector.Window(afterPosition, snapshot.getTimestamp()));
      ClusterCatalog catalog = new ClusterCatalog(reads.getGateway(), Deadline.createUnlimited());
      // The log may be released while the changes are collected. The history of the catalog is read
      // after the times, because it shows which of them were released.
      ArchiveTimesBuilder times = readTimes(window);
      ClusterCatalog.History history = catalog.readHistory(window, last.times().getEndMillis());
      Set<SnapshotName> archivedNames =
          last.nameHistory() == null && history.nameHistory() != null
              ? Set.of()
              : Set.copyOf(last.names());
      nameBackups.storeSnapshots(
          new BackupChain(store),
          history.names().stream()
              .filter(name -> name.timestamp() < archiveId && !archivedNames.contains(name))
              .toList());
      JobCheckpoint.HistoryStart historyStart = findHistoryStart();
      ChangeCollector.Changes changes =
          collector.collectChanges(job, location, window, last.termDigests(), historyStart != null);
      return new ArchiveRecord(
          last.clusterId(),
          getTimeline(),
          last.throughPosition(),
          window.through(),
          times.buildTimes(),
          changes.termDigests(),
          changes.frames(),
          changes.indexes(),
          history.names(),
          history.ruleVersions(),
          history.nameHistory(),
          historyStart == null
              ? null
              : new ArchiveRecord.History(
                  historyStart,
                  Lists.transform(times.getAttributions(), Attribution::user),
                  Lists.transform(times.getAttributions(), Attribution::message),
                  changes.counts(),
                  changes.versionFrames(),
                  changes.predicateIds()),
          0);
    }
  }

  /** Returns null if the next record cannot have a history yet. */
  private JobCheckpoint.@Nullable HistoryStart findHistoryStart() {
    if (last.history() != null) {
      return last.history().start();
    }
    return reads.getGateway().getClusterState().getMetadata().getClusterVersion() < 6
        ? null
        : new JobCheckpoint.HistoryStart(
            archiveId, recordCount, last.throughPosition(), last.times().getEndMillis());
  }

  private boolean hasChanges(ArchiveRecord record) {
    return record.times().positions().length > 0
        || !record.frames().isEmpty()
        || !record.indexes().isEmpty()
        || !record.names().equals(last.names())
        || !record.ruleVersions().stream().allMatch(last.ruleVersions().getLast()::hasSameRules);
  }

  private ArchiveTimesBuilder readTimes(ChangeCollector.Window window) {
    ArchiveTimesBuilder times = new ArchiveTimesBuilder(last.times());
    for (long position = window.after(); position < window.through(); ) {
      LeaderMethods.HistoryPage page =
          AdminReads.waitFor(
              reads.getGateway().getCommitHistory().readPage(position, window.through()));
      times.addPage(page);
      position = page.lastPosition();
    }
    return times;
  }

  private Timeline getTimeline() {
    return reads.getGateway().getTimelines().getTimeline();
  }
}
