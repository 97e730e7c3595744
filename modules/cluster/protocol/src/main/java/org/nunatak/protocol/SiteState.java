package org.nunatak.protocol;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Whether the cluster takes writes, and what a standby has of its primary. See journal/standby.md.
 *
 * @param heldPosition the watermark does not pass this position, or {@link ClusterJob#NO_HOLD}
 * @param source present if the cluster is or was a standby
 * @param snapshots of a standby, in ascending order of their positions; a promotion keeps the last
 */
public record SiteState(
    Mode mode, long heldPosition, @Nullable Source source, List<Snapshot> snapshots) {
  public static final SiteState PRIMARY =
      new SiteState(Mode.PRIMARY, ClusterJob.NO_HOLD, null, List.of());

  /** The user of a standby's own commits. No account can have this name. */
  public static final String STANDBY_USER = "(standby)";

  /** Only the first takes writes. */
  public enum Mode {
    PRIMARY,
    STANDBY,
    /** A primary that waits for the promotion of its standby. */
    STOPPED,
    /** A former primary whose archive a standby has sealed. */
    FENCED
  }

  /**
   * A snapshot of the primary, which has the same statements from {@code firstTimestamp} through
   * {@code lastTimestamp}.
   *
   * @param position the local snapshot with those statements
   * @param isNamed whether it is kept only for a name, and so is never the current one
   * @param recordPosition that of the log record that added it, which sets this if it is 0
   */
  public record Snapshot(
      long position,
      long firstTimestamp,
      long lastTimestamp,
      boolean isNamed,
      long recordPosition) {
    public boolean containsTimestamp(long timestamp) {
      return firstTimestamp <= timestamp && timestamp <= lastTimestamp;
    }
  }

  /**
   * The archive that a standby follows.
   *
   * @param markerName an object of the location, which tells it from another storage
   * @param recordCount the records that the current snapshot includes, or 0 before the first one
   * @param epochMillis the primary's time at that snapshot
   * @param lastCommit null if no commit has followed the restore
   * @param replay present while the statements may differ from the current snapshot
   */
  public record Source(
      String location,
      String markerName,
      long clusterId,
      long archiveId,
      long recordCount,
      long epochMillis,
      @Nullable Commit lastCommit,
      @Nullable Replay replay) {
    public Source withProgress(
        long newRecordCount, long newEpochMillis, @Nullable Commit newLastCommit) {
      return new Source(
          location,
          markerName,
          clusterId,
          archiveId,
          newRecordCount,
          newEpochMillis,
          newLastCommit,
          null);
    }

    public Source withReplay(Replay newReplay) {
      return new Source(
          location,
          markerName,
          clusterId,
          archiveId,
          recordCount,
          epochMillis,
          lastCommit,
          newReplay);
    }
  }

  /** A commit of the primary. {@code epochMillis} is 0 if the archive lacks it. */
  public record Commit(long timestamp, long epochMillis) {}

  /**
   * The primary's changes after {@code afterPosition} in the records [firstSequence, lastSequence].
   */
  public record Replay(long firstSequence, long lastSequence, long afterPosition) {}

  public boolean isStandby() {
    return mode == Mode.STANDBY;
  }

  /** Returns the newest snapshot that the log has up to {@code position}. */
  public Optional<Snapshot> findCurrentSnapshot(long position) {
    return snapshots.reversed().stream()
        .filter(snapshot -> !snapshot.isNamed && snapshot.recordPosition <= position)
        .findFirst();
  }

  public Optional<Snapshot> findSnapshotAt(long position) {
    return snapshots.reversed().stream()
        .filter(snapshot -> snapshot.position == position)
        .findFirst();
  }

  /** Throws {@code UNAVAILABLE}, or {@code FORBIDDEN} on a standby, unless clients may write. */
  public void checkWritable() {
    String reason =
        switch (mode) {
          case PRIMARY -> null;
          case STANDBY ->
              "this cluster is a standby; send writes to its primary, or run 'nunatak standby promote'";
          case STOPPED ->
              "this cluster has stopped its writes for a switchover; send them to its promoted standby";
          case FENCED ->
              "this cluster takes no writes, because its standby has been promoted; send them there";
        };
    if (reason != null) {
      throw new StoreException(
          isStandby() ? StoreException.Code.FORBIDDEN : StoreException.Code.UNAVAILABLE, reason);
    }
  }

  /** Like {@link #checkWritable}, for a commit of {@code user}. */
  public void checkCommit(String user) {
    if (!user.equals(STANDBY_USER)) {
      checkWritable();
    } else if (!isStandby()) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "this cluster is no longer a standby");
    }
  }

  /** Returns this state as the log record at {@code position} sets it. */
  SiteState recordAt(long position) {
    return new SiteState(
        mode,
        heldPosition,
        source,
        snapshots.stream()
            .map(snapshot ->
                snapshot.recordPosition != 0
                    ? snapshot
                    : new Snapshot(
                        snapshot.position,
                        snapshot.firstTimestamp,
                        snapshot.lastTimestamp,
                        snapshot.isNamed,
                        position))
            .toList());
  }

  /** Returns the state after a recovery, which may lose any snapshot of a standby. */
  public SiteState withoutSnapshots() {
    return new SiteState(mode, ClusterJob.NO_HOLD, null, List.of());
  }
}
