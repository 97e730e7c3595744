package org.nunatak.admin.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.job.JobCheckpoint;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobService;
import org.nunatak.admin.job.JobState;
import org.nunatak.admin.storage.ObjectStore;
import org.nunatak.admin.storage.SharedLocation;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.SiteService;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a cluster a standby, promotes one, and stops a primary for a switchover. Methods block and
 * are thread-safe.
 */
public final class StandbyService {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyService.class);

  /** A standby holds nothing that grows during an outage, so it waits for its storage for good. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofDays(36_500);

  private static final Duration FORCED_SEAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * A promotion that has begun.
   *
   * @param isFenced whether the old primary will find the seal in its archive
   */
  public record Promotion(boolean isFenced) {}

  private final BackupService backups;
  private final BackupJobs backupJobs;
  private final StorageRoots roots;
  private final Gateway gateway;
  private final SiteService site;

  StandbyService(
      BackupService backups, BackupJobs backupJobs, StorageRoots roots, Gateway gateway) {
    this.backups = backups;
    this.backupJobs = backupJobs;
    this.roots = roots;
    this.gateway = gateway;
    site = gateway.getTimelines().getSite();
  }

  /**
   * Starts the job that follows the archive in {@code location}, on a new cluster or on a standby
   * of it.
   */
  public JobReport startFollowing(String location, String user) {
    SiteState state = fetchState();
    SiteState.Source source = state.source();
    JobRequest.Restore restore = null;
    if (state.isStandby() && !state.snapshots().isEmpty()) {
      if (!StorageRoots.isSameLocation(requireNonNull(source).location(), location)) {
        throw createConflict(
            "this cluster is a standby of %s; another archive needs a new cluster"
                .formatted(source.location()));
      }
    } else {
      if (state.mode() != SiteState.Mode.STANDBY && !state.equals(SiteState.PRIMARY)) {
        throw createConflict(
            "this cluster has been a primary; start a new one with empty data directories");
      }
      backups.checkRestorable();
      restore = new ArchiveReader(backupJobs.openBackups(location)).planLastRecord(location);
    }
    return backups
        .getJobs()
        .startJob(
            new JobRequest.Standby(location, restore, false),
            ClusterJob.NO_HOLD,
            user,
            OUTAGE_TIMEOUT);
  }

  /**
   * Seals the archive, after which the job applies the rest and makes the cluster writable. A
   * stopped primary takes writes again.
   *
   * @param isForced whether the cluster keeps its current snapshot, and needs no storage
   */
  public Promotion promoteCluster(boolean isForced, String user) {
    SiteState state = fetchState();
    if (state.mode() == SiteState.Mode.FENCED && !isForced) {
      throw createConflict(
          "the standby of this cluster has been promoted, so the two would diverge; add --force to take writes anyway");
    }
    if (!state.isStandby()) {
      if (state.mode() == SiteState.Mode.PRIMARY && state.source() == null) {
        throw createConflict("this cluster is no standby");
      }
      if (state.mode() != SiteState.Mode.PRIMARY) {
        site.changeState(new LeaderMethods.SiteChange(state.mode(), SiteState.PRIMARY, null), null);
      }
      return new Promotion(false);
    }
    if (state.snapshots().isEmpty()) {
      throw createConflict("this standby has no snapshot of its primary yet");
    }
    SiteState.Source source = requireNonNull(state.source());
    Optional<JobReport> job =
        backups.getJobs().listJobs().stream()
            .filter(report -> report.kind().equals("standby") && report.status().equals("running"))
            .findAny();
    if (isForced) {
      boolean isFenced = trySeal(source);
      job.ifPresent(running -> backups.getJobs().cancelJob(running.id()));
      backups
          .getJobs()
          .startJob(
              new JobRequest.Standby(source.location(), null, true),
              ClusterJob.NO_HOLD,
              user,
              OUTAGE_TIMEOUT);
      return new Promotion(isFenced);
    }
    try {
      sealArchive(source, /* isForced= */ false);
    } catch (RuntimeException error) {
      StoreException failure = JobService.classifyFailure(error);
      throw new StoreException(
          failure.getCode(),
          failure.getMessage() + ". --force promotes this standby with the commits that it has");
    }
    if (job.isEmpty()) {
      startFollowing(source.location(), user);
    }
    return new Promotion(true);
  }

  private void sealArchive(SiteState.Source source, boolean isForced) {
    ObjectStore store = roots.openStore(new SharedLocation(source.location(), source.markerName()));
    ArchiveSeal seal = new ArchiveSeal(store);
    ArchiveRecord.Id appliedId = new ArchiveRecord.Id(source.archiveId(), source.recordCount() - 1);
    long successorId =
        seal.sealArchive(
            isForced
                ? ArchiveReceipt.findLastRecordId(store, appliedId)
                : seal.findReachableEnd(appliedId),
            gateway.getClusterId());
    if (successorId != gateway.getClusterId()) {
      throw createConflict("the standby %x has been promoted already".formatted(successorId));
    }
  }

  /** The storage may block for good. */
  private boolean trySeal(SiteState.Source source) {
    try {
      Futures.await(
          CompletableFuture.runAsync(
              () -> sealArchive(source, /* isForced= */ true),
              task -> Thread.ofPlatform().daemon().name("admin-seal").start(task)),
          new Deadline(FORCED_SEAL_TIMEOUT));
      return true;
    } catch (StoreException failure) {
      LOGGER.warn("a forced promotion has not sealed the archive: {}", failure.getMessage());
      return false;
    }
  }

  /**
   * Stops the writes of the primary that runs this archive, and returns its last timestamp once
   * that has all commits.
   */
  public long stopWrites(long clusterId, long archiveId, Deadline deadline) {
    SiteState state = fetchState();
    if (clusterId != gateway.getClusterId() || findArchive(archiveId).isEmpty()) {
      throw createConflict("this cluster does not run the archive that the standby follows");
    }
    SiteState stopped = new SiteState(SiteState.Mode.STOPPED, ClusterJob.NO_HOLD, null, List.of());
    long position =
        site.changeState(
            new LeaderMethods.SiteChange(
                state.mode() == stopped.mode() ? state.mode() : SiteState.Mode.PRIMARY,
                stopped,
                null),
            null);
    while (true) {
      ClusterJob job =
          findArchive(archiveId)
              .orElseThrow(() -> createConflict("the archive has ended, and writes are stopped"));
      if (job.heldPosition() >= position) {
        return ((JobCheckpoint.Archive) requireNonNull(JobState.decodeState(job).checkpoint()))
            .timestamp();
      }
      deadline.checkActive();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private Optional<ClusterJob> findArchive(long archiveId) {
    return gateway.getClusterState().getMetadata().jobs().stream()
        .filter(job -> {
          JobState state = JobState.decodeState(job);
          return state.status() == JobState.Status.RUNNING
              && state.checkpoint() instanceof JobCheckpoint.Archive archive
              && archive.historyStart() != null
              && archive.historyStart().archiveId() == archiveId;
        })
        .findAny();
  }

  private SiteState fetchState() {
    Futures.await(site.catchUp(AdminReads.READ_TIMEOUT));
    if (gateway.getClusterState().getMetadata().getClusterVersion() < 6) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "a standby needs cluster version 6; finalize the upgrade first");
    }
    return site.getLocalState();
  }

  private static StoreException createConflict(String message) {
    return new StoreException(StoreException.Code.CONFLICT, message);
  }
}
