package org.nunatak.protocol;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Since;

/** The messages that the leader handles. Other nodes refuse them with {@code WRONG_NODE}. */
public final class LeaderMethods {
  /** The arguments of {@link #PREPARE_LOAD}. Repetitions have the same {@code requestId}. */
  public record LoadSamples(long loadId, long requestId, List<KeySample> samples) {}

  /** The arguments of {@link #FIND_OUTCOME}, with the meaning that they have in a submission. */
  public record OutcomeQuery(TransactionId id, long firstAttemptPosition, long senderTerm) {}

  /** The arguments of {@link #FIND_SNAPSHOT}. See {@link Submission#senderTerm}. */
  public record TimeQuery(long epochMillis, long senderTerm) {}

  /** The arguments of {@link #READ_HISTORY}: the committed positions in (after, through]. */
  public record HistoryQuery(long afterPosition, long throughPosition) {}

  /** The attribution of the record at {@code position}. */
  public record HistoryEntry(long position, Attribution attribution) {}

  /**
   * The retained entries of a {@link HistoryQuery} up to {@code lastPosition}, in order.
   *
   * @param untimedSnapshots the positions just before an entry that no time names
   * @param corrections those after the start of the query, also beyond {@code lastPosition}
   * @param jumps the current {@link ClockState#jumps}
   * @param earlierUntimedRanges the snapshots that no time names, in those ranges that start before
   *     the query. An earlier page may have been read before they were abandoned
   */
  public record HistoryPage(
      List<HistoryEntry> entries,
      long lastPosition,
      @Since(value = 4, ignorable = true) List<Long> untimedSnapshots,
      @Since(value = 4, ignorable = true) List<ClockCorrection> corrections,
      @Since(value = 5, ignorable = true) List<ClockState.Jump> jumps,
      @Since(value = 5, ignorable = true) List<SnapshotRange> earlierUntimedRanges) {}

  /** The snapshots at the log positions from {@code firstPosition} through {@code lastPosition}. */
  public record SnapshotRange(long firstPosition, long lastPosition) {
    public boolean containsPosition(long position) {
      return firstPosition <= position && position <= lastPosition;
    }
  }

  /** A cluster version, and the members whose data directories durably require it. */
  public record PreparedVersion(int version, List<Long> nodeIds) {}

  /**
   * The arguments of {@link #BEGIN_TIMELINE}.
   *
   * @param emptyPosition a snapshot without statements
   */
  public record TimelineRequest(
      long backupTimestamp,
      long randomBits,
      @Since(value = 5, ignorable = true) long emptyPosition) {}

  /**
   * The arguments of {@link #SET_SITE}.
   *
   * @param timeline the timestamps that a new or a promoted standby must stay above; for a new one,
   *     also its empty snapshot
   */
  public record SiteChange(
      SiteState.Mode expectedMode, SiteState state, @Nullable TimelineRequest timeline) {}

  /**
   * The arguments of {@link #RESERVE_PATTERNS}. Without patterns, it ends the reservation.
   *
   * @param validatedPosition the position after which the answer lists the replacements
   */
  public record ReservationRequest(
      long reservationId, long[] patterns, long leaseMillis, long validatedPosition) {
    /** From this age on, a reservation holds back only loads. */
    public static final Duration COMMIT_HOLD_LIMIT = Duration.ofSeconds(10);
  }

  /** The arguments of {@link #ACQUIRE_RESERVATION}. {@code queueKey} is a hash of a pattern. */
  public record AcquisitionRequest(long queueKey, ReservationRequest reservation) {}

  /**
   * The answer to {@link #ACQUIRE_RESERVATION}.
   *
   * @param position the committed position from which the reservation holds back other writes
   * @param chainToken see {@link Submission.ChainLink}
   */
  public record Acquisition(long position, long chainToken) {
    /** The token of a reservation that allows no chain. */
    public static final long NO_CHAIN = 0;
  }

  /** The arguments of {@link #SET_SHAPE_BINDINGS}. {@code check} names the replaced rules. */
  public record BindingChange(
      List<ShapeRules.Binding> bindings, Submission.ShapeCheck check, long reservationId) {}

  /** The reports that a relay has received since its last message. */
  public record GroupProgress(List<ProgressReport> reports) {}

  public static final RpcMethod<Submission, Submission.Result> SUBMIT =
      RpcMethod.ofControl("leader.submit", Submission.class, Submission.Result.class)
          .withDeduplication();

  /**
   * Like {@link #SUBMIT}, from a relay. Commits are then frequent, so they have a connection whose
   * socket, TLS and decoding the leader's control thread need not run. Needs cluster version 6.
   */
  public static final RpcMethod<Submission, Submission.Result> SUBMIT_RELAYED =
      RpcMethod.of("leader.submitRelayed", Submission.class, Submission.Result.class)
          .withDeduplication();

  public static final RpcMethod<OutcomeQuery, Submission.Result> FIND_OUTCOME =
      RpcMethod.ofControl("leader.findOutcome", OutcomeQuery.class, Submission.Result.class);

  /** Like {@link #SUBMIT}, for a large condition, such as the fingerprints of staged terms. */
  public static final RpcMethod<Submission, Submission.Result> SUBMIT_BULK =
      RpcMethod.ofBulk("leader.submitBulk", Submission.class, Submission.Result.class)
          .withDeduplication();

  /**
   * Holds back the writes of others that match the patterns, and returns a committed position from
   * which it does. Only progress depends on this, never safety. Without patterns it ends the
   * reservation, and answers once every new snapshot includes that position.
   */
  public static final RpcMethod<ReservationRequest, Submission.ValidationRequired>
      RESERVE_PATTERNS =
          RpcMethod.ofControl(
              "leader.reservePatterns",
              ReservationRequest.class,
              Submission.ValidationRequired.class);

  /**
   * Like {@link #RESERVE_PATTERNS}, once the earlier reservations with the same queue key have
   * ended. From cluster version 6 on.
   */
  public static final RpcMethod<AcquisitionRequest, Acquisition> ACQUIRE_RESERVATION =
      RpcMethod.ofControl("leader.acquireReservation", AcquisitionRequest.class, Acquisition.class);

  /** Orders those terms that are certainly new, and returns the position for the next lookup. */
  public static final RpcMethod<Submission.NewTerms, Long> INTERN =
      RpcMethod.ofControl("leader.intern", Submission.NewTerms.class, Long.class);

  /**
   * Like {@link #INTERN}, for batches that must not crowd out commits and the log's own messages.
   */
  public static final RpcMethod<Submission.NewTerms, Long> INTERN_BULK =
      RpcMethod.ofBulk("leader.internBulk", Submission.NewTerms.class, Long.class).withLongTerms();

  /** The answer to {@link #INTERN_BULK} while too many large batches wait. */
  public static final long NOT_ORDERED = -1;

  /**
   * Stores a job. Fails with {@code CONFLICT} unless it has the next {@link ClusterJob#version}.
   */
  public static final ChangeMethod<ClusterJob, Empty> PUT_JOB =
      ChangeMethod.wrapMethod(RpcMethod.ofControl("leader.putJob", ClusterJob.class, Empty.class));

  public static final ChangeMethod<Long, Empty> REMOVE_JOB =
      ChangeMethod.wrapMethod(RpcMethod.ofControl("leader.removeJob", Long.class, Empty.class));

  /**
   * Returns a committed position whose {@link Timeline} follows the backup of a restore. Fails with
   * {@code CONFLICT} if the cluster has been written to since it was empty.
   */
  public static final ChangeMethod<TimelineRequest, Long> BEGIN_TIMELINE =
      ChangeMethod.wrapMethod(
          RpcMethod.ofControl("leader.beginTimeline", TimelineRequest.class, Long.class));

  /**
   * Returns the position of the change. Fails with {@code CONFLICT} in another than the expected
   * mode.
   */
  public static final ChangeMethod<SiteChange, Long> SET_SITE =
      ChangeMethod.wrapMethod(RpcMethod.of("leader.setSite", SiteChange.class, Long.class));

  /** Returns the ID of a new load. */
  public static final RpcMethod<Empty, Long> BEGIN_LOAD =
      RpcMethod.ofControl("leader.beginLoad", Empty.class, Long.class);

  public static final RpcMethod<Long, Empty> KEEP_LOAD_ALIVE =
      RpcMethod.ofControl("leader.keepLoadAlive", Long.class, Empty.class);

  /** Returns the position from which the range map is ready for the load. */
  public static final RpcMethod<LoadSamples, Long> PREPARE_LOAD =
      RpcMethod.ofControl("leader.prepareLoad", LoadSamples.class, Long.class);

  /**
   * Commits the record unless its load has an equal one. Fails with {@code INVALID_INPUT} if it has
   * another, and with {@code CANCELLED} if it is not open.
   */
  public static final RpcMethod<LogRecord.FixLoadSegments, Long> FIX_LOAD_SEGMENTS =
      RpcMethod.ofControl("leader.fixLoadSegments", LogRecord.FixLoadSegments.class, Long.class);

  /** In place of a position, says that a load is held, and in every new snapshot. */
  public static final long LOAD_HELD = -1;

  /** Returns a position at which the load is closed, or {@link #LOAD_HELD}. */
  public static final RpcMethod<Long, Long> ABORT_LOAD =
      RpcMethod.ofControl("leader.abortLoad", Long.class, Long.class);

  /** Holds an open load, unless it is held already. Returns {@link #LOAD_HELD}. */
  public static final RpcMethod<HoldRequest, Long> HOLD_LOAD =
      RpcMethod.ofControl("leader.holdLoad", HoldRequest.class, Long.class);

  /** Like {@link #ABORT_LOAD}, and also ends a hold. */
  public static final RpcMethod<Long, Long> ABORT_HELD_LOAD =
      RpcMethod.ofControl("leader.abortHeldLoad", Long.class, Long.class);

  public record HoldRequest(long loadId, LoadHold hold) {}

  /** Adds a member, or updates its address and zone. Returns false for a decommissioned node. */
  public static final RpcMethod<JoinRequest, Boolean> JOIN =
      RpcMethod.ofControl("leader.join", JoinRequest.class, Boolean.class);

  public static final RpcMethod<HistoryQuery, HistoryPage> READ_HISTORY =
      RpcMethod.ofBulk("leader.readHistory", HistoryQuery.class, HistoryPage.class);

  /** Returns the snapshot that a time, in milliseconds since the epoch, names. */
  public static final RpcMethod<TimeQuery, Long> FIND_SNAPSHOT =
      RpcMethod.ofControl("leader.findSnapshot", TimeQuery.class, Long.class);

  public static final ChangeMethod<long[], Empty> DECOMMISSION =
      ChangeMethod.wrapMethod(
          RpcMethod.ofControl("leader.decommission", long[].class, Empty.class));

  public static final ChangeMethod<PreparedVersion, Empty> SET_CLUSTER_VERSION =
      ChangeMethod.wrapMethod(
          RpcMethod.ofControl("leader.setClusterVersion", PreparedVersion.class, Empty.class));

  /**
   * Commits rules if their revision is the next one, and returns whether they are the current ones.
   */
  public static final ChangeMethod<AccessRules, Boolean> SET_ACCESS_RULES =
      ChangeMethod.wrapMethod(
          RpcMethod.of("leader.setAccessRules", AccessRules.class, Boolean.class));

  /** Returns committed rules that include those at the given snapshot. */
  public static final RpcMethod<Long, AccessRules> GET_ACCESS_RULES =
      RpcMethod.of("leader.getAccessRules", Long.class, AccessRules.class);

  /** Commits bindings if their check still holds, and returns whether it did. */
  public static final ChangeMethod<BindingChange, Boolean> SET_SHAPE_BINDINGS =
      ChangeMethod.wrapMethod(
          RpcMethod.of("leader.setShapeBindings", BindingChange.class, Boolean.class));

  /** Like {@link #GET_ACCESS_RULES}. */
  public static final RpcMethod<Long, ShapeRules> GET_SHAPE_RULES =
      RpcMethod.of("leader.getShapeRules", Long.class, ShapeRules.class);

  /** Returns the rules at a committed position, or the first retained ones if it is released. */
  public static final RpcMethod<Long, RuleVersion> READ_RULES =
      RpcMethod.ofBulk("leader.readRules", Long.class, RuleVersion.class);

  /** Like {@link #READ_RULES}, with the snapshot names. */
  public static final RpcMethod<Long, CatalogVersion> READ_CATALOG =
      RpcMethod.ofBulk("leader.readCatalog", Long.class, CatalogVersion.class);

  public static final RpcMethod<Empty, ClusterStatus> GET_STATUS =
      RpcMethod.ofControl("leader.status", Empty.class, ClusterStatus.class);

  /** Takes the ID of the node whose status the summary includes. */
  public static final RpcMethod<Long, ClusterSummary> GET_SUMMARY =
      RpcMethod.ofControl("leader.summary", Long.class, ClusterSummary.class);

  /** Returns whether every node confirms that the cluster is settled, within about a second. */
  public static final RpcMethod<Empty, Boolean> CONFIRM_SETTLED =
      RpcMethod.ofControl("leader.confirmSettled", Empty.class, Boolean.class);

  /** Returns whether a node has applied a prefix of the leader's log. */
  public static final RpcMethod<HistoryCheck, HistoryCheck.Result> CHECK_HISTORY =
      RpcMethod.ofControl("leader.checkHistory", HistoryCheck.class, HistoryCheck.Result.class);

  public static final RpcMethod<ProgressReport, Empty> REPORT_PROGRESS =
      RpcMethod.ofControl("leader.progress", ProgressReport.class, Empty.class);

  public static final RpcMethod<GroupProgress, Empty> REPORT_GROUP_PROGRESS =
      RpcMethod.ofControl("leader.groupProgress", GroupProgress.class, Empty.class);

  public static final RpcMethod<NodeStatistics, Empty> REPORT_STATISTICS =
      RpcMethod.ofControl("leader.statistics", NodeStatistics.class, Empty.class);

  private LeaderMethods() {}
}
