package org.nunatak.admin.backup;

import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobRequest;
import org.nunatak.admin.job.JobState;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.SiteState;

/**
 * The role of a cluster beside its primary or its standby, as clients see it.
 *
 * @param mode {@code standby}, {@code stopped} or {@code fenced}; {@code primary} for a promoted
 *     standby
 * @param primaryClusterId null, like the following, if the cluster has not been a standby
 * @param snapshot the primary's timestamp of the last snapshot; null during the restore
 * @param lagSeconds the age of that snapshot, while the cluster is a standby
 * @param lastCommit null if no commit has followed the restore
 * @param isFollowing whether the standby's job is running
 * @param problem what the job is retrying, or has failed for; empty unless the reader is an
 *     administrator
 */
public record StandbyReport(
    String mode,
    @Nullable String primaryClusterId,
    @Nullable Long archiveId,
    @Nullable Long snapshot,
    @Nullable String snapshotTime,
    @Nullable Double lagSeconds,
    @Nullable Long lastCommit,
    @Nullable String lastCommitTime,
    boolean isFollowing,
    String problem) {
  /** Returns null for a cluster that has only ever been a primary. */
  public static @Nullable StandbyReport describeSite(
      ClusterMetadata metadata, boolean isAdministrator) {
    SiteState site = metadata.getSite();
    SiteState.Source source = site.source();
    String mode = site.mode().name().toLowerCase(Locale.ROOT);
    if (source == null) {
      return site.mode() == SiteState.Mode.PRIMARY
          ? null
          : new StandbyReport(mode, null, null, null, null, null, null, null, false, "");
    }
    Optional<JobState> job =
        metadata.jobs().reversed().stream()
            .map(JobState::decodeState)
            .filter(state -> state.request() instanceof JobRequest.Standby)
            .findFirst();
    Long snapshot =
        site.findCurrentSnapshot(Long.MAX_VALUE)
            .map(SiteState.Snapshot::lastTimestamp)
            .orElse(null);
    SiteState.Commit commit = source.lastCommit();
    return new StandbyReport(
        mode,
        Long.toHexString(source.clusterId()),
        source.archiveId(),
        snapshot,
        formatTime(source.epochMillis()),
        site.isStandby() && snapshot != null
            ? Math.max(0, System.currentTimeMillis() - source.epochMillis()) / 1e3
            : null,
        commit == null ? null : commit.timestamp(),
        commit == null ? null : formatTime(commit.epochMillis()),
        job.filter(state -> state.status() == JobState.Status.RUNNING).isPresent(),
        job.filter(_ -> isAdministrator).map(JobState::problem).orElse(""));
  }

  private static @Nullable String formatTime(long epochMillis) {
    return epochMillis == 0 ? null : new Attribution(epochMillis, Attribution.NO_USER).formatTime();
  }
}
