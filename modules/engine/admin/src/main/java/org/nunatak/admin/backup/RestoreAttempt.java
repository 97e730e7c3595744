package org.nunatak.admin.backup;

import java.util.List;
import java.util.OptionalLong;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.RuleVersion;
import org.nunatak.runtime.Deadline;

/**
 * One attempt at a restore job. It commits the backup's snapshots, oldest first, and then the
 * archived changes. Each commit is harmless to repeat until the next one begins.
 */
final class RestoreAttempt {
  private final RunningJob job;
  private final JobRequest.Restore request;
  private final AdminService admin;
  private final RestoreLoader loader;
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
      RestoreLoader loader) {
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
    ArchiveReplayer replayer =
        request.replay() == null
            ? null
            : new ArchiveReplayer(this, gateway, store, request.replay());
    RuleVersion rules =
        replayer == null
            ? new RuleVersion(0, manifest.accessRules(), manifest.shapeBindings())
            : replayer.getFinalRules();
    if (job.getState().checkpoint() == null) {
      admin.checkRestorable();
      AdminReads.waitFor(
          gateway
              .getTimelines()
              .beginTimeline(replayer == null ? manifest.snapshot() : replayer.getLastTimestamp()));
      loader.mintTerms(job, location, manifest.termIndexes());
      admin.checkRestorable();
      catalog.restoreAccessRules(rules.accessRules());
      saveCheckpoint(checkpoint);
    }
    abortEarlierLoad();
    List<Manifest.NamedContents> named = manifest.namedSnapshots();
    for (int index = checkpoint.snapshotCount(); index <= named.size(); index++) {
      List<RowSelection> difference =
          RowSelection.listDifference(
              index == 0 ? List.of() : named.get(index - 1).statementIndexes(),
              index == named.size()
                  ? manifest.statementIndexes()
                  : named.get(index).statementIndexes());
      commitRows(
          difference.stream()
              .<RestoreLoader.Rows>map(
                  selection -> new RestoreLoader.Rows.Stored(selection, ReplayWindow.EMPTY))
              .toList());
      if (index < named.size()
          && (replayer == null || !replayer.reusesName(named.get(index).name()))) {
        catalog.restoreName(named.get(index).name());
      }
      saveCheckpoint(
          new JobCheckpoint.Restore(index + 1, checkpoint.sequence(), checkpoint.position(), 0));
    }
    if (replayer != null) {
      replayer.replayRecords(checkpoint.sequence(), checkpoint.position());
    }
    catalog.restoreShapeBindings(rules.shapeBindings());
    try (Snapshot snapshot = admin.openSnapshot(OptionalLong.empty())) {
      return new JobResult(
          request.backupNumber(),
          gateway.getTimelines().toTimestamp(snapshot.getTimestamp()),
          manifest.getStatementCount(),
          0);
    }
  }

  void mintTerms(List<IndexReference> indexes) {

    loader.mintTerms(job, location, indexes);
  }

  /** Commits archived changes through {@code position}, and gives that snapshot {@code names}. */
  void commitChanges(
      List<RestoreLoader.Rows> rows, List<SnapshotName> names, long sequence, long position) {
    commitRows(rows);
    names.forEach(catalog::restoreName);
    saveCheckpoint(new JobCheckpoint.Restore(checkpoint.snapshotCount(), sequence, position, 0));
  }

  private void commitRows(List<RestoreLoader.Rows> rows) {
    loader.commitRows(
        job,
        location,
        rows,
        loadId ->
            saveCheckpoint(
                new JobCheckpoint.Restore(
                    checkpoint.snapshotCount(),
                    checkpoint.sequence(),
                    checkpoint.position(),
                    loadId)));
  }

  /** An earlier owner could otherwise publish its load after a later commit of this attempt. */
  private void abortEarlierLoad() {
    if (checkpoint.loadId() != 0) {
      Futures.await(
          gateway
              .getLeaderClient()
              .call(LeaderMethods.ABORT_LOAD, checkpoint.loadId(), AdminReads.READ_TIMEOUT));
    }
  }

  private void saveCheckpoint(JobCheckpoint.Restore next) {
    job.saveCheckpoint(next, ClusterJob.NO_HOLD);
    checkpoint = next;
  }
}
