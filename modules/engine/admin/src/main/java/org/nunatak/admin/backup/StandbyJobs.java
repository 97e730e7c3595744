package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobLoads;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobResult;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.RunningJob;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.StoreException;

/**
 * Runs the job of a standby: its restore, the following of the archive, and its promotion. Methods
 * block.
 */
record StandbyJobs(
    AdminService admin,
    BulkWriters bulkWriters,
    StorageRoots roots,
    RestoreLoader loader,
    BackupJobs backupJobs) {
  JobResult runJob(RunningJob job, JobRequest.Standby request) {
    StandbySite site = new StandbySite(job, admin.getReads());
    // An earlier owner could otherwise publish its load after a later commit of this attempt.
    new JobLoads(getGateway()).abortLoad(job.getState());
    site.catchUp();
    if (site.getState().snapshots().isEmpty()) {
      if (request.restore() == null) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT, "the cluster has no snapshot of its primary");
      }
      restoreLastRecord(site, request.restore());
    }
    try {
      if (site.getState().isStandby()) {
        if (request.isForcedPromotion()) {
          revertUnservedChanges(site);
        } else {
          new StandbyFollower(site, loader, roots).followArchive();
        }
        site.promoteCluster();
      }
    } catch (RuntimeException failure) {
      // A damaged object may be put back, and a newer format read after an upgrade, so this job
      // never fails.
      StoreException cause = JobService.classifyFailure(failure);
      throw JobService.isRetryable(cause)
          ? cause
          : new StoreException(StoreException.Code.UNAVAILABLE, String.valueOf(cause.getMessage()));
    }
    return new JobResult(0, site.getCurrentSnapshot().lastTimestamp(), 0, 0);
  }

  private void restoreLastRecord(StandbySite site, JobRequest.Restore restore) {
    JobRequest.Replay replay = requireNonNull(restore.replay());
    String markerName = BackupChain.getManifestName(restore.backupNumber());
    ObjectStore store = roots.openStore(new SharedLocation(restore.location(), markerName));
    ArchiveRecord last =
        new ArchiveRecord.Id(replay.archiveId(), replay.lastSequence()).readRecord(store);
    SiteState.Source source =
        new SiteState.Source(
            restore.location(), markerName, last.clusterId(), replay.archiveId(), 0, 0, null, null);
    if (!site.getState().isStandby()) {
      RestoreAdmission admission = new RestoreAdmission(admin);
      admission.checkJob(site.job());
      // A cluster that cannot be restored must stay writable.
      if (TermConflictCheck.hasTerms(admin)) {
        new TermConflictCheck(admin, store)
            .checkTerms(new BackupChain(store).readManifest(restore.backupNumber()), replay);
      }
      site.beginStandby(source, admission.checkEmpty());
    }
    Catalog catalog =
        new RestoreAttempt(site.job(), restore, admin, roots, loader, backupJobs)
            .restoreStatements();
    site.catchUp();
    Map<String, SnapshotName> namesByText = Maps.uniqueIndex(catalog.names(), SnapshotName::name);
    List<SiteState.Snapshot> namedSnapshots =
        site.listLocalNames().stream()
            .map(named ->
                StandbySite.createNamedSnapshot(
                    named.position(), requireNonNull(namesByText.get(named.name())).timestamp()))
            .distinct()
            .toList();
    site.applyRules(catalog);
    site.serveSnapshot(
        source.withProgress(
            replay.lastSequence() + 1,
            last.times().getEndMillis(),
            StandbyFollower.findLastCommit(last, store)),
        last.getThroughTimestamp(),
        last.getThroughTimestamp(),
        namedSnapshots);
  }

  /**
   * Returns the statements to the current snapshot, since the replay after it cannot be completed.
   */
  private void revertUnservedChanges(StandbySite site) {
    if (site.getSource().replay() == null) {
      return;
    }
    try (Snapshot base = admin.openSnapshot(OptionalLong.empty());
        BulkWriter writer = bulkWriters.createWriter()) {
      admin.readDifferences(
          base.getTimestamp(),
          site.getCurrentSnapshot().position(),
          changes ->
              changes.forEach(change -> {
                base.renewPin();
                if (change.isRetraction()) {
                  writer.retractQuads(change.quad().toArray(), 1);
                } else {
                  writer.addQuads(change.quad().toArray(), 1);
                }
              }));
      // Unlike BulkWriter.commit, this validates no shapes, which may be of the later snapshot.
      BulkCommit commit =
          getGateway().getBulkCommits().beginLoad(writer.finishSorting(), Duration.ZERO);
      try {
        long loadId = Futures.await(commit.getLoadId());
        List<BulkCommits.Receipt> receipts = writer.stage(loadId);
        site.job().saveCheckpoint(new JobCheckpoint.Standby(loadId), ClusterJob.NO_HOLD);
        Futures.await(
            commit.publishLoad(
                receipts,
                writer.getRetractionCheck(base.getTimestamp()),
                null,
                SiteState.STANDBY_USER));
      } catch (RuntimeException failure) {
        commit.abortLoad(StoreException.from(failure));
        throw failure;
      }
    }
  }

  private Gateway getGateway() {
    return admin.getReads().getGateway();
  }
}
