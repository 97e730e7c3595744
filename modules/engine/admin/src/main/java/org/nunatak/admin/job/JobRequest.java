package org.nunatak.admin.job;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.GraphSelection;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/** What a job does. Each {@code position} is that of a snapshot, which the job holds at first. */
public sealed interface JobRequest {
  String location();

  default String getKind() {
    return switch (this) {
      case Backup _ -> "backup";
      case Verify _ -> "verify";
      case Export _ -> "export";
      case Archive _ -> "archive";
      case Load _ -> "load";
      case Standby _ -> "standby";
      case Restore _, RestoreGraphs _ -> "restore";
    };
  }

  /** Adds a backup. */
  @Tag(0xB101)
  record Backup(String location, long position) implements JobRequest {}

  /** Reads all backups and the archive. */
  @Tag(0xB102)
  record Verify(String location) implements JobRequest {}

  /** Writes N-Quads. A null {@code graphs} selects all. */
  @Tag(0xB103)
  record Export(String location, long position, @Nullable GraphSelection graphs)
      implements JobRequest {}

  /**
   * Adds a backup, which has the commits through {@code epochMillis}, and then all later changes.
   */
  @Tag(0xB104)
  record Archive(String location, long position, long epochMillis) implements JobRequest {}

  /** Restores a backup into an empty cluster, and then replays {@code replay}. */
  @Tag(0xB105)
  record Restore(String location, int backupNumber, @Nullable Replay replay)
      implements JobRequest {}

  /** Replaces graphs by their contents in a backup. */
  @Tag(0xB106)
  record RestoreGraphs(
      String location, int backupNumber, GraphSelection graphs, @Since(6) String message)
      implements JobRequest {
    public RestoreGraphs withMessage(String newMessage) {
      return new RestoreGraphs(location, backupNumber, graphs, newMessage);
    }
  }

  /**
   * Loads the RDF files at or below {@code location} in one commit. The other components are those
   * of {@link org.nunatak.load.client.LoadOptions}.
   */
  @Since(6)
  @Tag(0xB107)
  record Load(
      String location,
      @Nullable RdfFormat format,
      @Nullable String graphIri,
      @Nullable String baseIri,
      boolean replacesGraph,
      boolean replacesNamedGraphs,
      String message,
      LoadPolicy policy)
      implements JobRequest {
    public Load {
      RdfSource.checkAbsolute("graph", graphIri);
      RdfSource.checkAbsolute("base", baseIri);
    }
  }

  /**
   * Follows an archive until the cluster is promoted.
   *
   * @param restore present unless the cluster has a snapshot of its primary already
   * @param isForcedPromotion whether the job promotes the cluster at once, without the storage
   */
  @Since(6)
  @Tag(0xB108)
  record Standby(String location, @Nullable Restore restore, boolean isForcedPromotion)
      implements JobRequest {}

  /**
   * The changes at the source's positions (afterPosition, throughPosition], which the records
   * [firstSequence, lastSequence] of one archive hold.
   *
   * @param lastTimedPosition a change after this position has no time, and so fails the restore
   * @param otherSnapshots the named snapshots before the backup that only other backups hold
   * @param epochMillis the requested time, or 0
   */
  record Replay(
      long archiveId,
      long firstSequence,
      long lastSequence,
      long afterPosition,
      long throughPosition,
      long lastTimedPosition,
      @Since(5) List<StoredSnapshot> otherSnapshots,
      @Since(5) long epochMillis) {}

  /** The snapshot of a backup, or one of its named snapshots. */
  record StoredSnapshot(int backupNumber, long timestamp) {}
}
