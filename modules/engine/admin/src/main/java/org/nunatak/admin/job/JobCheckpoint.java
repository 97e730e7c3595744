package org.nunatak.admin.job;

import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.SiteState;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/** The point from which another node continues a job. */
public sealed interface JobCheckpoint {
  /** Returns whether an attempt that starts here has less to do than after {@code previous}. */
  default boolean isAfter(@Nullable JobCheckpoint previous) {
    return switch (this) {
      case Archive _, Standby _ -> true;
      case Publication _ -> false;
      case Restore restore ->
          !(previous instanceof Restore earlier)
              || restore.snapshotCount() != earlier.snapshotCount()
              || restore.lacksTerms() != earlier.lacksTerms()
              || restore.sequence() != earlier.sequence()
              || restore.position() != earlier.position();
    };
  }

  /** Returns the load that the job may have asked to publish, or 0. */
  default long getLoadId() {
    return switch (this) {
      case Archive _ -> 0;
      case Publication publication -> publication.loadId();
      case Restore restore -> restore.loadId();
      case Standby standby -> standby.loadId();
    };
  }

  /**
   * A restore whose timeline every member has confirmed.
   *
   * @param snapshotCount the number of the backup's snapshots that are committed
   * @param sequence the first archive record that may have changes after {@code position}
   * @param position the source's position through which changes are committed
   * @param loadId the last load that the job may have asked to publish, or 0
   * @param lacksTerms whether the backup's terms have yet to be minted
   * @param lacksRoles whether the backup's roles are to be set after the last commit
   */
  @Tag(0xB111)
  record Restore(
      int snapshotCount,
      long sequence,
      long position,
      long loadId,
      @Since(5) boolean lacksTerms,
      @Since(5) boolean lacksRoles)
      implements JobCheckpoint {
    public Restore(int snapshotCount, long sequence, long position, long loadId) {
      this(snapshotCount, sequence, position, loadId, false, false);
    }

    /** Returns a later checkpoint of a restore whose terms are minted. */
    public Restore withProgress(int snapshotCount, long sequence, long position, long loadId) {
      return new Restore(snapshotCount, sequence, position, loadId, false, lacksRoles);
    }
  }

  /**
   * The only commit of a load, or of a restore of graphs.
   *
   * @param loadId the load that the job may have asked to publish, or 0
   * @param keepsOutcome whether the job's record in the cluster's metadata keeps the load's outcome
   */
  @Tag(0xB113)
  record Publication(long loadId, long statementCount, @Since(5) boolean keepsOutcome)
      implements JobCheckpoint {}

  /**
   * The last load that a standby may have asked to publish, or 0. Its progress is in the {@link
   * SiteState}.
   */
  @Since(6)
  @Tag(0xB114)
  record Standby(long loadId) implements JobCheckpoint {}

  /**
   * An archive that has every commit acknowledged before {@code epochMillis}.
   *
   * @param backupNumber the backup at which it starts
   * @param timestamp the last snapshot that can be restored
   * @param historyStart null until a record has a history
   */
  @Tag(0xB112)
  record Archive(
      int backupNumber,
      long recordCount,
      long timestamp,
      long epochMillis,
      @Since(6) @Nullable HistoryStart historyStart)
      implements JobCheckpoint {}

  /**
   * The first record of an archive that has users and net changes, which follows {@code position}
   * and {@code epochMillis}.
   */
  record HistoryStart(long archiveId, long sequence, long position, long epochMillis) {}
}
