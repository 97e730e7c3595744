package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobLoads;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Keyspace;
import org.nunatak.runtime.Deadline;

/**
 * One attempt at a restore job. It commits the backup's snapshots, oldest first, and then the
 * archived changes. Each commit is harmless to repeat until the next one begins.
 */
final class RestoreAttempt implements ArchiveReplayer.Target {
  private record StoredContents(long timestamp, List<IndexReference> statementIndexes) {}

  private final RunningJob job;
  private final JobRequest.Restore request;
  private final AdminService admin;
  private final RestoreLoader loader;
  private final BackupJobs backupJobs;
  private final ObjectStore store;
  private final SharedLocation location;
  private final Gateway gateway;
  private final ClusterCatalog catalog;
  private JobCheckpoint.Restore checkpoint;

  RestoreAttempt(
      RunningJob job,
      JobRequest.Restore request,
      AdminService admin,
      StorageRoots roots,
      RestoreLoader loader,
      BackupJobs backupJobs) {
    this.backupJobs = backupJobs;
    this.job = job;
    this.request = request;
    this.admin = admin;
    this.loader = loader;
    location =
        new SharedLocation(request.location(), BackupChain.getManifestName(request.backupNumber()));
    store = roots.openStore(location);
    gateway = admin.getReads().getGateway();
    catalog = new ClusterCatalog(gateway, Deadline.createUnlimited());
    JobRequest.Replay replay = request.replay();
    checkpoint =
        job.getState().checkpoint() instanceof JobCheckpoint.Restore saved
            ? saved
            : new JobCheckpoint.Restore(
                0,
                replay == null ? 0 : replay.firstSequence(),
                replay == null ? 0 : replay.afterPosition(),
                0);
  }

  JobResult restoreBackup() {
    Manifest manifest = new BackupChain(store).readManifest(request.backupNumber());
    JobRequest.Replay replay = request.replay();
    Catalog target = restoreStatements();
    JobResult result;
    try (Snapshot snapshot = admin.openSnapshot(OptionalLong.empty())) {
      result =
          new JobResult(
              request.backupNumber(),
              gateway.getTimelines().toTimestamp(snapshot.getTimestamp()),
              replay == null || replay.afterPosition() == replay.throughPosition()
                  ? manifest.getStatementCount()
                  : countStatements(snapshot),
              0);
    }
    job.beginCompletion(result);
    catalog.restoreShapeBindings(target.shapeBindings(), job);
    if (checkpoint.lacksRoles()) {
      catalog.restoreAccessRules(target.accessRules(), job);
    }
    return result;
  }

  /** Restores the terms, the statements and the names, and returns the catalog of that point. */
  Catalog restoreStatements() {
    Manifest manifest = new BackupChain(store).readManifest(request.backupNumber());
    JobRequest.Replay replay = request.replay();
    Catalog target = readTargetCatalog(store, manifest, replay);
    ArchiveReplayer replayer =
        replay == null
            ? null
            : new ArchiveReplayer(
                this,
                gateway,
                store,
                replay,
                target.names(),
                sequence -> new ArchiveRecord.Id(replay.archiveId(), sequence).readRecord(store));
    List<StoredContents> snapshots = listSnapshots(manifest);
    prepareCluster(
        manifest, snapshots, replayer == null ? manifest.snapshot() : replayer.getLastTimestamp());
    // An earlier owner could otherwise publish its load after a later commit of this attempt.
    new JobLoads(gateway).abortLoad(job.getState());
    commitSnapshots(snapshots, target.names());
    if (replayer != null) {
      replayer.replayRecords(checkpoint.sequence(), checkpoint.position());
    }
    return target;
  }

  /** Returns the catalog at the end of {@code replay}, or that of {@code manifest} without one. */
  static Catalog readTargetCatalog(
      ObjectStore store, Manifest manifest, JobRequest.@Nullable Replay replay) {
    return replay == null
        ? manifest.getCatalog()
        : new CatalogReader(store)
            .readCatalog(
                new ArchiveRecord.Id(replay.archiveId(), replay.lastSequence()),
                replay.throughPosition(),
                replay.lastTimedPosition(),
                replay.epochMillis());
  }

  /** Returns the snapshots to commit before the replay, oldest first. A checkpoint counts them. */
  private List<StoredContents> listSnapshots(Manifest manifest) {
    List<StoredContents> snapshots = new ArrayList<>();
    manifest
        .namedSnapshots()
        .forEach(named ->
            snapshots.add(new StoredContents(named.name().timestamp(), named.statementIndexes())));
    JobRequest.Replay replay = request.replay();
    for (JobRequest.StoredSnapshot other :
        replay == null ? List.<JobRequest.StoredSnapshot>of() : replay.otherSnapshots()) {
      Manifest otherManifest = new BackupChain(store).readManifest(other.backupNumber());
      snapshots.add(
          new StoredContents(
              other.timestamp(),
              requireNonNull(otherManifest.getContentsByTimestamp().get(other.timestamp()))));
    }
    snapshots.sort(Comparator.comparingLong(StoredContents::timestamp));
    snapshots.add(new StoredContents(manifest.snapshot(), manifest.statementIndexes()));
    return snapshots;
  }

  /**
   * Checks the cluster and the location, begins the timeline and mints the backup's terms, unless
   * that is done.
   */
  private void prepareCluster(
      Manifest manifest, List<StoredContents> snapshots, long lastTimestamp) {
    RestoreAdmission admission = new RestoreAdmission(admin);
    boolean hasTimeline = job.getState().checkpoint() != null;
    boolean isVerified = false;
    if (!hasTimeline) {
      admission.checkJob(job);
      // A cluster without terms has no history to lose, and the timeline needs all nodes to be up.
      if (TermConflictCheck.hasTerms(admin)) {
        new TermConflictCheck(admin, store).checkTerms(manifest, request.replay());
        verifyLocation(snapshots);
        isVerified = true;
      }
      job.checkOwned();
      AdminReads.waitFor(
          gateway.getTimelines().beginTimeline(lastTimestamp, admission.checkEmpty()));
      // Beginning the timeline again would wait for a node that has failed since.

      saveCheckpoint(
          new JobCheckpoint.Restore(
              0,
              checkpoint.sequence(),
              checkpoint.position(),
              0,
              /* lacksTerms= */ true,
              /* lacksRoles= */ true));
    }
    if (!hasTimeline || checkpoint.lacksTerms()) {
      if (!isVerified) {
        verifyLocation(snapshots);
      }
      loader.mintTerms(job, location, manifest.termIndexes());
      admission.checkEmpty();

      saveCheckpoint(
          new JobCheckpoint.Restore(
              0,
              checkpoint.sequence(),
              checkpoint.position(),
              0,
              /* lacksTerms= */ false,
              /* lacksRoles= */ true));
    }
  }

  /** Finds damage that the restore would otherwise meet only after its first commit. */
  private void verifyLocation(List<StoredContents> snapshots) {
    backupJobs.verifyRestore(
        job,
        location,
        snapshots.stream()
            .skip(1)
            .flatMap(snapshot -> snapshot.statementIndexes().stream())
            .toList(),
        request.replay());
  }

  private void commitSnapshots(List<StoredContents> snapshots, List<SnapshotName> names) {
    for (int index = checkpoint.snapshotCount(); index < snapshots.size(); index++) {
      StoredContents snapshot = snapshots.get(index);
      commitRows(
          RowSelection.listDifference(
                  index == 0 ? List.of() : snapshots.get(index - 1).statementIndexes(),
                  snapshot.statementIndexes())
              .stream()
              .<RestoreLoader.Rows>map(
                  selection -> new RestoreLoader.Rows.Stored(selection, ReplayWindow.EMPTY))
              .toList());
      if (index + 1 == snapshots.size()
          || snapshots.get(index + 1).timestamp() != snapshot.timestamp()) {
        restoreNames(
            names.stream().filter(name -> name.timestamp() == snapshot.timestamp()).toList());
      }
      saveCheckpoint(
          checkpoint.withProgress(index + 1, checkpoint.sequence(), checkpoint.position(), 0));
    }
  }

  private void restoreNames(List<SnapshotName> names) {
    for (SnapshotName name : names) {
      job.checkOwned();
      catalog.restoreName(name, job);
      job.recordWork(1);
    }
  }

  private long countStatements(Snapshot snapshot) {
    AdminReads reads = admin.getReads();
    LongAdder statementCount = new LongAdder();
    AdminReads.runInParallel(
        reads.getRangeSpans(Keyspace.SPO),
        reads.getParallelism(),
        span -> {
          job.checkOwned();
          admin
              .getStatementReader()
              .readSegments(
                  snapshot.getTimestamp(),
                  span,
                  segment -> {
                    snapshot.renewPin();
                    job.recordWork(1);
                    statementCount.add(StatementReader.countRows(segment));
                  });
        });
    return statementCount.sum();
  }

  @Override
  public void mintTerms(List<IndexReference> indexes) {

    loader.mintTerms(job, location, indexes);
  }

  @Override
  public void commitChanges(
      List<RestoreLoader.Rows> rows, List<SnapshotName> names, long sequence, long position) {
    commitRows(rows);
    restoreNames(names);
    saveCheckpoint(checkpoint.withProgress(checkpoint.snapshotCount(), sequence, position, 0));
  }

  private void commitRows(List<RestoreLoader.Rows> rows) {
    loader.commitRows(
        job,
        location,
        rows,
        loadId ->
            saveCheckpoint(
                checkpoint.withProgress(
                    checkpoint.snapshotCount(),
                    checkpoint.sequence(),
                    checkpoint.position(),
                    loadId)));
  }

  private void saveCheckpoint(JobCheckpoint.Restore next) {
    job.saveCheckpoint(next, ClusterJob.NO_HOLD);
    checkpoint = next;
  }
}
