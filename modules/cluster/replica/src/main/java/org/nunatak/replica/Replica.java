package org.nunatak.replica;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LoadHold;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.LogSubscription;
import org.nunatak.protocol.Pacing;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.SpanSet;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.storage.StoreMaintenance;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.storage.read.SealedRows;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.staging.OpenedSeal;

/**
 * The storage role of one node: it follows the log, copies what the log does not deliver, reports
 * its progress and serves reads. Thread-safe.
 */
public final class Replica {
  static final Duration DEFAULT_SCRUB_INTERVAL = Duration.ofDays(1);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  private final ReplicaContext context;
  private final LogFollower follower;
  private final LogSubscription subscription;
  private final GapFiller filler;
  private final DamageRepairer repairer;
  private final Scrubber scrubber;
  private final ReadSampler sampler = new ReadSampler();
  private final long bootId;
  private final LongSupplier logSyncedPosition;
  private volatile BooleanSupplier voteCheck = () -> false;
  private @Nullable ProgressReport lastReport;
  private final DerivedSpace derivedSpace;
  private volatile long oldestPinnedSnapshot = Long.MAX_VALUE;

  /**
   * Starts the role.
   *
   * @param logSyncedPosition how far this node has fsynced the committed log as a voter, or 0
   * @param stagedTermByteLimit the size beyond which staged terms are refused
   */
  public Replica(
      Environment environment,
      Transport transport,
      LeaderTracker leaderTracker,
      Peer self,
      ReplicaStorage storage,
      LongSupplier logSyncedPosition,
      long stagedTermByteLimit,
      ClusterSettings settings) {
    this.logSyncedPosition = logSyncedPosition;
    EventLoop loop = environment.createEventLoop("apply");
    ReplicaWriter writer = new ReplicaWriter(environment, loop, storage, logSyncedPosition);
    context =
        new ReplicaContext(environment, loop, transport, leaderTracker, self, storage, writer);
    derivedSpace =
        new DerivedSpace(() ->
            (environment.getDisk().getUsableBytes() - getDerivedDataFloor().getByteCount())
                / countDiskUsers());
    getStoreMaintenance().setReclaimableBytes(derivedSpace::getUsedBytes);
    DiskAccount diskAccount =
        new DiskAccount(
            environment.getDisk()::getUsableBytes,
            storage::estimatePendingBytes,
            this::countDiskUsers);
    getStoreMaintenance().setDiskAccount(diskAccount);
    getStoreMaintenance().setClusterVersion(transport.getClusterVersion()::getActiveVersion);
    storage.lexicon.setClusterVersion(transport.getClusterVersion()::getActiveVersion);
    storage.lexicon.setDiskAccount(diskAccount);
    filler = new GapFiller(context, CopyLimits.fromSettings(settings));
    repairer = new DamageRepairer(context, filler);
    scrubber = new Scrubber(environment, loop, List.of(storage.store, storage.lexicon));
    follower = new LogFollower(context, this::repeatProgress);
    subscription =
        new LogSubscription(
            loop,
            environment.getRandom(),
            transport,
            leaderTracker,
            self,
            LogStream.TO_REPLICA,
            follower);
    bootId = environment.getRandom().nextLong();
    writer.setProgressListener(this::handleProgress);
    leaderTracker.setHeartbeatFilter(new HistoryGuard(context)::acceptHeartbeat);
    new CopyServer(context).registerHandlers();
    new StagingServer(context, diskAccount, stagedTermByteLimit).registerHandlers();
    new StatisticsReporter(context, sampler, diskAccount, derivedSpace::getUsedBytes)
        .scheduleReport();
    loop.execute(this::tick);
    loop.execute(new LostBatchRepairer(context)::checkGaps);
  }

  /** Only a disk with replicas needs space for deletions and their compactions. */
  private DiskAccount.Floor getDerivedDataFloor() {
    return countDiskUsers() == 1 && context.getState().coverage().stored().getSpans().isEmpty()
        ? DiskAccount.Floor.COMPACTION
        : DiskAccount.Floor.GROWTH;
  }

  /** Nodes on one host may share a disk, and receive about as much data as this one. */
  private int countDiskUsers() {
    return Math.max(1, getClusterState().countColocatedNodes(context.self().nodeId()));
  }

  /** Answers a heartbeat with this node's progress and the oldest snapshot that it uses. */
  public void reportProgress(Heartbeat heartbeat, long oldestPin) {
    oldestPinnedSnapshot = oldestPin;
    sendProgress(heartbeat.isRelayed() ? heartbeat.relay() : null, true);
  }

  /** Sets the thread-safe test of whether this node could vote in an election of the log. */
  public void setVoteCheck(BooleanSupplier check) {
    voteCheck = check;
  }

  public DerivedSpace getDerivedSpace() {
    return derivedSpace;
  }

  /**
   * Tells the leader if more has become durable since the last report. No commit waits for a
   * dedicated voter's report, so that only answers heartbeats.
   */
  public void reportNewProgress() {
    if (!getClusterState().isDedicatedVoter(context.self().nodeId())) {
      sendProgress(follower.getRelay(), false);
    }
  }

  public RecentChanges getRecentChanges() {
    return follower.recentChanges;
  }

  public long getAppliedPosition() {
    return context.getState().position();
  }

  /** Returns the cluster state at the applied position or later. */
  public ClusterState getClusterState() {
    return context.getState().cluster();
  }

  /** Returns the keys that are served now. The same object is returned until they change. */
  public SpanSet getServedSpans() {
    return context.getState().coverage().served();
  }

  public StoreMaintenance getStoreMaintenance() {
    return context.storage().store;
  }

  /** Verifies all files once per {@code interval} from now on. */
  public void setScrubInterval(Duration interval) {
    scrubber.setInterval(interval);
  }

  /** Includes files of the node's other roles in the scrub. */
  public void addScrubbedFiles(VerifiableFiles files) {
    scrubber.addFiles(files);
  }

  public DamageStatistics getDamageStatistics() {
    return new DamageStatistics(
        scrubber.getVerifiedByteCount(),
        scrubber.getCompletedPassCount(),
        repairer.getRepairCount(),
        repairer.hasUnrepairedDamage());
  }

  public Lexicon getLexicon() {
    return context.storage().lexicon;
  }

  /** Completes, possibly on the apply loop, once {@code position} is applied. */
  public CompletableFuture<Void> waitForApplied(long position) {
    return context.writer().waitForApplied(position);
  }

  /**
   * Opens a read at {@code timestamp}, which serves no span unless that position is applied.
   *
   * @throws StoreException if the timestamp is below the watermark and has no name
   */
  public LocalRead openRead(long timestamp) {
    ReplicaContext.ConsistentView opened = context.openView();
    try {
      getClusterState().checkRetained(timestamp);
    } catch (StoreException failure) {
      opened.view().close();
      throw failure;
    }
    return createRead(opened, timestamp);
  }

  /** Opens a read at the applied position. */
  public LocalRead openLatestRead() {
    ReplicaContext.ConsistentView opened = context.openView();
    return createRead(opened, opened.state().position());
  }

  /**
   * Opens {@code read} as if a held load were published. The result serves no key whose rows of
   * that load this node lacks, and must be closed first.
   */
  public LocalRead openPreview(LocalRead read, long loadId) {
    OpenedSeal seal = context.storage().store.openSeal(loadId);
    SealedRows rows = seal == null ? new SealedRows(_ -> List.of()) : seal.rows();
    // The hold is read last, so that its end is not taken for a missing seal.
    LoadHold hold = getClusterState().findHold(loadId);
    if (hold == null && read.getTimestamp() <= getAppliedPosition()) {
      rows.close();
      throw LoadHold.createMissingHoldException(loadId);
    }
    SpanSet missingSpans =
        hold == null
            ? SpanSet.ALL
            : SpanSet.of(hold.spans())
                .subtract(StagingServer.toSpans(seal == null ? null : seal.coverage()));
    return LocalRead.of(
        read.getTimestamp(),
        read.getServedSpans().subtract(missingSpans),
        read.getView().openPreview(rows),
        getLexicon());
  }

  /** See {@link StatementStore#findCollision}. Blocking. */
  public @Nullable Key findCollision(
      long loadId,
      KeyInterval interval,
      long afterTimestamp,
      long throughTimestamp,
      List<GraphReplacement> replacements) {
    return context
        .storage()
        .store
        .findCollision(loadId, interval, afterTimestamp, throughTimestamp, replacements);
  }

  /** See {@link StatementStore#scanLoadRows}. Blocking. */
  public void scanLoadRows(
      long loadId, IndexOrder order, KeyInterval interval, BiPredicate<Key, Boolean> visitor) {
    context.storage().store.scanLoadRows(loadId, order, interval, visitor);
  }

  /** See {@link StatementStore#exportLoadRows}. Blocking. */
  public TransferChunk exportLoadRows(
      long loadId, IndexOrder order, KeyInterval interval, int byteLimit) {
    return context.storage().store.exportLoadRows(loadId, order, interval, byteLimit);
  }

  /** Also receives the changes of {@code spans}, and passes the log to {@code listener}. */
  public void setLogListener(@Nullable LogListener listener, SpanSet spans) {
    context.loop().execute(() -> follower.setListener(listener, spans));
  }

  /**
   * Passes the new terms of most commits that add SPO rows here to {@code listener}, on the apply
   * loop.
   */
  public void setTermListener(Consumer<LogRecord.Intern> listener) {
    context.loop().execute(() -> context.storage().applier.setTermListener(listener));
  }

  /** Completes when everything applied so far is in a checkpoint. */
  public CompletableFuture<Void> checkpoint() {
    return CompletableFuture.supplyAsync(context.writer()::requestCheckpoint, context.loop())
        .thenCompose(future -> future);
  }

  private LocalRead createRead(ReplicaContext.ConsistentView opened, long timestamp) {
    AppliedState state = opened.state();
    SpanSet served = timestamp <= state.position() ? state.coverage().served() : SpanSet.EMPTY;
    // Placement cannot improve a cluster whose nodes all store everything, so it is not sampled.
    boolean isSampled = state.cluster().getNodes().size() > state.cluster().getReplicationFactor();
    return new ViewRead(timestamp, served, opened.view(), getLexicon(), isSampled ? sampler : null);
  }

  private void tick() {
    context.loop().schedule(TICK_INTERVAL, this::tick);
    repairer.tick();
    context.writer().tick();
    subscription.tick();
    filler.tick();
  }

  /**
   * A voter is two hops ahead of a relay's members, so its report can wait for Raft's next packet.
   */
  private void handleProgress() {
    int relayCount = context.leaderTracker().getRelayCount();
    if (context.leaderTracker().relaysLog()
        && getClusterState().getLogVoters().contains(context.self().nodeId())) {
      context.loop().schedule(Pacing.getInterval(relayCount), this::reportNewProgress);
    } else {
      reportNewProgress();
    }
  }

  /** The last report may have gone to a relay that has failed. */
  private void repeatProgress() {
    sendProgress(follower.getRelay(), true);
  }

  /** A node whose disk has stalled is silent, so that the cluster treats it like any failed one. */
  private void sendProgress(@Nullable Peer relay, boolean isForced) {
    if (context.environment().isDiskStalled()) {
      return;
    }
    Peer leader = context.leaderTracker().getLeader();
    ProgressReport report = leader == null ? null : createReport(isForced);
    if (leader == null || report == null) {
      return;
    }
    if (relay == null) {
      context.transport().send(leader, LeaderMethods.REPORT_PROGRESS, report);
    } else {
      context.transport().send(relay, RelayMethods.FORWARD_PROGRESS, report);
    }
  }

  private synchronized @Nullable ProgressReport createReport(boolean isForced) {
    ReplicaWriter.Progress progress = context.writer().getProgress();
    long durablePosition =
        Math.max(
            progress.durablePosition(),
            Math.min(progress.applied().position(), logSyncedPosition.getAsLong()));
    if (!isForced
        && lastReport != null
        && lastReport.durablePosition() == durablePosition
        && lastReport.tentativePosition() == progress.tentativePosition()
        && (lastReport.resumePosition() == progress.resumePosition() || !follower.isRelay())
        && lastReport.gaps().equals(progress.gaps())) {
      return null;
    }
    Heartbeat heartbeat = requireNonNull(context.leaderTracker().getLastHeartbeat());
    // The last heartbeat may have been a late one.
    long heartbeatNumber =
        lastReport != null && lastReport.heartbeatTerm() == heartbeat.term()
            ? Math.max(lastReport.heartbeatNumber(), heartbeat.sequenceNumber())
            : heartbeat.sequenceNumber();
    lastReport =
        new ProgressReport(
            context.self().nodeId(),
            bootId,
            lastReport == null ? 1 : lastReport.sequenceNumber() + 1,
            progress.applied().position(),
            progress.applied().hash(),
            durablePosition,
            progress.resumePosition(),
            progress.gaps(),
            voteCheck.getAsBoolean() ? logSyncedPosition.getAsLong() : 0,
            repairer.hasUnrepairedDamage(),
            context.environment().getDiskSpeed(),
            oldestPinnedSnapshot,
            heartbeatNumber == 0 ? 0 : heartbeat.term(),
            heartbeatNumber,
            progress.tentativeLeadershipId(),
            progress.tentativePosition());
    return lastReport;
  }
}
