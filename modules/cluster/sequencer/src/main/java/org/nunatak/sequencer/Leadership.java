package org.nunatak.sequencer;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.nunatak.placement.PlacementAction;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.admission.WriteAdmission;
import org.nunatak.sequencer.coordination.HeartbeatSender;
import org.nunatak.sequencer.coordination.LineageCoordinator;
import org.nunatak.sequencer.coordination.LoadCoordinator;
import org.nunatak.sequencer.coordination.MembershipCoordinator;
import org.nunatak.sequencer.coordination.PlacementRunner;
import org.nunatak.sequencer.coordination.RangeReconfigurer;
import org.nunatak.sequencer.coordination.RetentionCoordinator;
import org.nunatak.sequencer.coordination.SlowNodeDetector;
import org.nunatak.sequencer.coordination.SnapshotCoordinator;
import org.nunatak.sequencer.coordination.SnapshotHistory;
import org.nunatak.sequencer.coordination.StatusCollector;
import org.nunatak.sequencer.coordination.TimeCoordinator;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period during which this node leads. It first polls all nodes, and serves nothing once one of
 * them has applied an entry that this log lacks. That can only happen if most voters have lost
 * data.
 *
 * <p>Writes always wait for the reports of more than half of all nodes. Queries wait for them only
 * up to {@link #POLL_TIMEOUT}, unless this log comes from restored files.
 */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

  /** Each leadership appends an entry, so quick handovers would soon outgrow the missing ones. */
  private static final Duration INCOMPLETE_HANDOVER_DELAY = Duration.ofSeconds(10);

  /** Longer than the silence after which a node no longer counts toward a write's majority. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** Lets a healthy disk finish a large entry that the other voters have synced first. */
  private static final Duration SYNC_BACKLOG_TIMEOUT = Duration.ofSeconds(2);

  private enum Phase {
    POLLING,
    ACTIVE,
    /** A node has applied an entry that this log lacks. */
    INCOMPLETE,
    ENDED
  }

  private final SlowNodeDetector slowNodes;
  private final LineageCoordinator lineage;
  private final HeartbeatSender heartbeats;
  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final WriteAdmission admission;
  private final LoadCoordinator loads;
  private final MembershipCoordinator membership;
  private final RangeReconfigurer ranges;
  private final RetentionCoordinator retention;
  private final TimeCoordinator times;
  private final PlacementRunner placement;
  private final StatusCollector statusCollector;
  private final SnapshotCoordinator snapshots;
  private final boolean isLogRestored;
  private final long startNanos;
  private boolean hasPollTimedOut;
  private long incompleteSinceNanos;
  private long syncBacklogSinceNanos;
  private volatile Phase phase = Phase.POLLING;
  private boolean isAcknowledgementScheduled;
  private boolean isHandingOver;

  /**
   * Starts the poll.
   *
   * @param isLogRestored whether the log was unverified, and no leader has served since
   */
  Leadership(
      Peer self,
      long leadershipId,
      Transport transport,
      LeaderContext context,
      SnapshotHistory history,
      PeerHealth peerHealth,
      Executor planningExecutor,
      boolean isLogRestored) {
    this.isLogRestored = isLogRestored;
    startNanos = context.loop().getNanoTime();
    syncBacklogSinceNanos = startNanos;
    slowNodes = new SlowNodeDetector(peerHealth, context.loop().getNanoTime());
    lineage = new LineageCoordinator(context, leadershipId);
    heartbeats = new HeartbeatSender(self, transport, context, slowNodes, lineage);
    this.context = context;
    snapshots =
        new SnapshotCoordinator(transport, context, slowNodes, this::scheduleAcknowledgements);
    acknowledgements =
        new AcknowledgementTracker(
            context.committedLog(), context.nodes(), snapshots.getIssuer(), context.timer());
    admission = new WriteAdmission(context, acknowledgements);
    loads = new LoadCoordinator(context);
    membership = new MembershipCoordinator(context);
    ranges = new RangeReconfigurer(context);
    retention = new RetentionCoordinator(context, history, acknowledgements, lineage);
    times = new TimeCoordinator(context, acknowledgements);
    placement = new PlacementRunner(context, planningExecutor, this::startActions);
    statusCollector = new StatusCollector(context, acknowledgements, membership);
  }

  boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  /** Throws unless this leadership serves requests. */
  void checkActive() {
    if (isActive() && context.voterClocks().hasSampledMajority()) {
      return;
    }
    throw phase == Phase.POLLING && hasPollTimedOut
        ? new StoreException(StoreException.Code.UNAVAILABLE, describePoll())
        : new StoreException(StoreException.Code.WRONG_NODE, "the leader does not serve yet");
  }

  /**
   * Throws unless {@code peer} may join now. The poll admits a member on a new address, and a new
   * node on a member's address: that member cannot report otherwise.
   */
  void checkJoinable(Peer peer) {
    if (phase != Phase.POLLING
        || context.getState().getNodes().stream()
            .map(NodeInfo::peer)
            .noneMatch(member ->
                member.nodeId() == peer.nodeId()
                    || member.withoutNodeId().equals(peer.withoutNodeId()))) {
      checkActive();
    }
  }

  WriteAdmission getAdmission() {
    return admission;
  }

  TimeCoordinator getTimes() {
    return times;
  }

  LoadCoordinator getLoads() {
    return loads;
  }

  MembershipCoordinator getMembership() {
    return membership;
  }

  /** Sends heartbeats and does the periodic work, until the leadership ends. */
  void tick() {
    if (phase == Phase.ENDED) {
      return;
    }
    long dueNanos = context.loop().getNanoTime() + LeaderTracker.HEARTBEAT_INTERVAL.toNanos();
    context
        .loop()
        .schedule(
            LeaderTracker.HEARTBEAT_INTERVAL,
            () -> {
              long delayNanos = context.loop().getNanoTime() - dueNanos;
              context.timer().recordPhase(CommitTimer.Phase.LEADER_QUEUE, delayNanos);
              tick();
            });
    context.voterClocks().requestSamples(context.log().getLatestVoters());
    context.nodes().refresh();
    slowNodes.setStolenFractions(context.nodes().getStolenFractions());
    acknowledgements.expirePending();
    statusCollector.tick();
    if (phase == Phase.INCOMPLETE) {
      if (context.loop().getNanoTime() - incompleteSinceNanos
          > INCOMPLETE_HANDOVER_DELAY.toNanos()) {
        context.log().transferLeadership();
      }
      return;
    }
    if (phase == Phase.POLLING
        && !hasPollTimedOut
        && context.loop().getNanoTime() - startNanos > POLL_TIMEOUT.toNanos()) {
      handlePollTimeout();
    }
    sendHeartbeats();
    checkSyncBacklog();
    if (isActive() && context.nodes().isMajorityReachable()) {
      membership.updateLogVoters();
      ranges.advanceMoves();
      placement.startRound();
      loads.tick();
      if (context.voterClocks().hasSampledMajority()) {
        times.tick();
        retention.tick();
      }
      if (slowNodes.tryStartHandover(context.getState(), context.loop().getNanoTime())) {
        LOGGER.warn(
            "handing over the leadership, because this node is slower than the other voters");
        context.log().transferLeadership();
      }
      snapshots.tick();
    }
  }

  /** Hands over before the entries that wait for this node's disk alone make it refuse writes. */
  private void checkSyncBacklog() {
    long nowNanos = context.loop().getNanoTime();
    if (!context.appender().hasSyncBacklog()) {
      syncBacklogSinceNanos = nowNanos;
    } else if (nowNanos - syncBacklogSinceNanos > SYNC_BACKLOG_TIMEOUT.toNanos()) {
      syncBacklogSinceNanos = nowNanos;
      LOGGER.warn(
          "handing over the leadership, because this node's disk is behind those of the other voters");
      startHandover(context.appender()::hasSyncBacklog);
    }
  }

  /**
   * Hands over once a new record is committed, if {@code isNeeded} still holds. Only that shows
   * that a majority can fsync, as an election needs. Without a successor, queries would stop too.
   */
  void startHandover(BooleanSupplier isNeeded) {
    if (isHandingOver) {
      return;
    }
    isHandingOver = true;
    long position =
        context.appender().append(new LogRecord.SetLogVoters(context.getState().getLogVoters()));
    context
        .appender()
        .waitForCommit(position)
        .thenCompose(_ ->
            isNeeded.getAsBoolean()
                ? context.log().transferLeadership()
                : CompletableFuture.completedFuture(null))
        .whenCompleteAsync((_, _) -> isHandingOver = false, context.loop());
  }

  /** See {@link SnapshotCoordinator#createOffer}. */
  CompletableFuture<TermProbe.Offer> createOffer() {
    return snapshots.createOffer();
  }

  StatusCollector getStatusCollector() {
    return statusCollector;
  }

  /** A node reports only after this has confirmed it, unless a heartbeat has. */
  Lineage.Verdict checkHistory(Lineage.Point point) {
    Lineage.Verdict verdict = lineage.checkHistory(point);
    // A node that asks after the majority has reported can still reveal a rollback of most voters.
    if (verdict == Lineage.Verdict.UNKNOWN
        && point.position() > context.appender().getLastPosition()
        && phase != Phase.INCOMPLETE) {
      LOGGER.error(
          "a node applied position {}, which this log lacks; giving up the leadership",
          point.position());
      phase = Phase.INCOMPLETE;
      incompleteSinceNanos = context.loop().getNanoTime();
    }
    return verdict;
  }

  void addProgress(ProgressReport report) {
    context.nodes().addProgress(report);
    if (phase == Phase.POLLING
        && context.nodes().isMajority(nodeId -> context.nodes().getProgress(nodeId) != null)) {
      LOGGER.info("leading from position {}", acknowledgements.getSnapshot());
      phase = Phase.ACTIVE;
      sendHeartbeats();
    }
    scheduleAcknowledgements();
  }

  private void handlePollTimeout() {
    hasPollTimedOut = true;
    if (isLogRestored) {
      LOGGER.warn("serving nothing, because the log was copied or restored: {}", describePoll());
    } else {
      LOGGER.warn("serving only queries: {}", describePoll());
      phase = Phase.ACTIVE;
    }
  }

  private String describePoll() {
    List<NodeInfo> members = context.getState().getNodes();
    return "the leader waits for more than half of all %d nodes, and has heard from %d"
        .formatted(
            members.size(),
            members.stream()
                .filter(node -> context.nodes().getProgress(node.getNodeId()) != null)
                .count());
  }

  /** Acknowledges in a later task, so that all reports that have already arrived share one pass. */
  private void scheduleAcknowledgements() {
    if (!isAcknowledgementScheduled) {
      isAcknowledgementScheduled = true;
      context
          .loop()
          .execute(() -> {
            isAcknowledgementScheduled = false;
            acknowledgements.acknowledgeDurable();
          });
    }
  }

  void addGroupProgress(LeaderMethods.GroupProgress group) {
    for (ProgressReport report : group.reports()) {
      heartbeats.recordRelayedReport(report.nodeId());
      addProgress(report);
    }
  }

  void addStatistics(NodeStatistics statistics) {
    context.nodes().addStatistics(statistics);
  }

  void onCommitted(long position) {
    heartbeats.recordRound();
    context.appender().onCommitted(position);
    snapshots.getIssuer().onCommitted();
    acknowledgements.acknowledgeDurable();
  }

  void close() {
    phase = Phase.ENDED;
    slowNodes.stopWatching();
    StoreException failure =
        new StoreException(StoreException.Code.TIMEOUT, "the leader changed during the request");
    snapshots.getIssuer().close(failure);
    admission.close(failure);
    context.appender().close(failure);
    acknowledgements.close(failure);

    loads.close(failure);
    statusCollector.close(failure);
  }

  private void startActions(List<PlacementAction> actions) {
    if (!isActive()) {
      return;
    }
    ranges.startActions(actions);
    for (PlacementAction action : actions) {
      if (action instanceof PlacementAction.RemoveNode(long nodeId)) {
        membership.removeNode(nodeId);
      }
    }
  }

  private void sendHeartbeats() {
    heartbeats.sendHeartbeats(isActive() ? acknowledgements.getSnapshot() : 0);
  }
}
