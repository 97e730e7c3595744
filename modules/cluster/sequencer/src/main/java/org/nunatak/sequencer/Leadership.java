package org.nunatak.sequencer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.placement.PlacementAction;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.admission.ChangeAdmission;
import org.nunatak.sequencer.admission.WriteAdmission;
import org.nunatak.sequencer.coordination.AccessCoordinator;
import org.nunatak.sequencer.coordination.HeartbeatSender;
import org.nunatak.sequencer.coordination.JobCoordinator;
import org.nunatak.sequencer.coordination.LineageCoordinator;
import org.nunatak.sequencer.coordination.LoadCoordinator;
import org.nunatak.sequencer.coordination.LostBatchServer;
import org.nunatak.sequencer.coordination.MembershipCoordinator;
import org.nunatak.sequencer.coordination.NamedSnapshotCoordinator;
import org.nunatak.sequencer.coordination.PlacementRunner;
import org.nunatak.sequencer.coordination.RangeReconfigurer;
import org.nunatak.sequencer.coordination.RetentionCoordinator;
import org.nunatak.sequencer.coordination.SlowNodeDetector;
import org.nunatak.sequencer.coordination.SnapshotCoordinator;
import org.nunatak.sequencer.coordination.SnapshotHistory;
import org.nunatak.sequencer.coordination.StatusCollector;
import org.nunatak.sequencer.coordination.TimeCoordinator;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.Handover;
import org.nunatak.sequencer.leader.IncompleteLogNotices;
import org.nunatak.sequencer.leader.IncompleteLogPoll;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.ServiceState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One period during which this node leads. Wires its parts together and drives them. */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

  private final PeerHealth peerHealth;
  private final SlowNodeDetector slowNodes;
  private final LineageCoordinator lineage;
  private final HeartbeatSender heartbeats;
  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final WriteAdmission admission;
  private final ChangeAdmission changes;
  private final LostBatchServer lostBatches;
  private final LoadCoordinator loads;
  private final MembershipCoordinator membership;
  private final RangeReconfigurer ranges;
  private final RetentionCoordinator retention;
  private final TimeCoordinator times;
  private final PlacementRunner placement;
  private final StatusCollector statusCollector;
  private final SnapshotCoordinator snapshots;
  private final ServiceState service;
  private final Handover handover;
  private boolean isAcknowledgementScheduled;

  /**
   * Starts the poll.
   *
   * @param isLogRestored whether the log was unverified, and no leader has served since
   * @param mayFollowFullStop whether this process has not heard from a serving leader
   */
  Leadership(
      Peer self,
      long leadershipId,
      Transport transport,
      LeaderContext context,
      SnapshotHistory history,
      PeerHealth peerHealth,
      Executor planningExecutor,
      boolean isLogRestored,
      IncompleteLogNotices incompleteLogNotices,
      boolean mayFollowFullStop) {
    handover = new Handover(context);
    this.peerHealth = peerHealth;
    slowNodes = new SlowNodeDetector(peerHealth.getSlowNodes(), context.loop().getNanoTime());
    lineage = new LineageCoordinator(context, leadershipId);
    membership = new MembershipCoordinator(context);
    membership.activateOldestVersion(transport.getClusterVersion().getProgram());
    service =
        new ServiceState(
            transport,
            context,
            isLogRestored,
            new IncompleteLogPoll(transport, context, incompleteLogNotices, this::tryActivate),
            mayFollowFullStop ? lineage.forkTimeline(isLogRestored) : 0);
    heartbeats = new HeartbeatSender(self, transport, context, slowNodes, lineage);
    this.context = context;
    snapshots = new SnapshotCoordinator(transport, context, this::scheduleAcknowledgements);
    acknowledgements =
        new AcknowledgementTracker(
            context.committedLog(), context.nodes(), snapshots.getIssuer(), context.timer());
    admission = new WriteAdmission(context, acknowledgements);
    changes = new ChangeAdmission(context, acknowledgements);
    lostBatches = new LostBatchServer(transport, context);
    loads = new LoadCoordinator(context, acknowledgements);

    ranges = new RangeReconfigurer(context);
    retention = new RetentionCoordinator(context, history, acknowledgements, lineage);
    times = new TimeCoordinator(context, acknowledgements);
    placement = new PlacementRunner(context, planningExecutor, this::startActions);
    statusCollector = new StatusCollector(context, acknowledgements, membership);
  }

  ServiceState getService() {
    return service;
  }

  Handover getHandover() {
    return handover;
  }

  WriteAdmission getAdmission() {
    return admission;
  }

  ChangeAdmission getChanges() {
    return changes;
  }

  LostBatchServer getLostBatches() {
    return lostBatches;
  }

  TimeCoordinator getTimes() {
    return times;
  }

  LoadCoordinator getLoads() {
    return loads;
  }

  JobCoordinator getJobs() {
    return new JobCoordinator(context);
  }

  AccessCoordinator getAccess() {
    return new AccessCoordinator(context);
  }

  NamedSnapshotCoordinator getNamedSnapshots() {
    return new NamedSnapshotCoordinator(context);
  }

  MembershipCoordinator getMembership() {
    return membership;
  }

  /** Sends heartbeats and does the periodic work, until the leadership ends. */
  void tick() {
    if (service.hasEnded()) {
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
    context
        .voterClocks()
        .requestSamples(context.log().getLatestVoters(), context.appender().getClock());
    context.nodes().refresh();
    slowNodes.updateWarmUps(context.nodes().getRemainingWarmUps());
    slowNodes.updateDelays(
        context.nodes().getDelayNanos(),
        context.nodes().countReachableNodes(),
        context.getState().getNodes().size(),
        context.loop().getNanoTime());
    acknowledgements.expirePending();
    changes.samplePosition();
    statusCollector.tick();
    service.handleTick();
    if (service.isIncomplete()) {
      return;
    }
    sendHeartbeats();
    handover.checkSyncBacklog();
    if (service.isActive() && context.nodes().isMajorityReachable()) {
      membership.updateLogVoters();
      ranges.advanceMoves();
      placement.startRound();
      loads.tick();
      if (context.voterClocks().hasSampledMajority()) {
        times.tick();
        retention.tick();
      }
      handover.checkLeader(
          slowNodes.checkLeaderSlowness(peerHealth.getOwnDelay(), listFollowerIds()),
          slowNodes::isSlow);
    }
    if (service.isActive()) {
      snapshots.tick();
    }
  }

  private List<Long> listFollowerIds() {
    return context.getState().getLogVoters().stream()
        .filter(nodeId -> nodeId != context.nodes().getLeaderId())
        .toList();
  }

  /** See {@link SnapshotCoordinator#createOffer}. */
  CompletableFuture<TermProbe.Offer> createOffer() {
    return snapshots.createOffer();
  }

  StatusCollector getStatusCollector() {
    return statusCollector;
  }

  /** A node reports only after this has confirmed it, unless a heartbeat has. */
  HistoryCheck.Result checkHistory(HistoryCheck check) {
    HistoryCheck.Result result = lineage.checkHistory(check);
    long position = check.point().position();
    // A follower can deliver an entry of this leadership before this node does.
    boolean isUndelivered =
        position > context.committedLog().getHead().position()
            && position <= context.appender().getLastPosition();
    if (result == HistoryCheck.Result.LEADER_INCOMPLETE && !isUndelivered) {
      service.markIncomplete(position);
    }
    return result;
  }

  void addProgress(ProgressReport report) {
    context.nodes().addProgress(report);
    tryActivate();
    scheduleAcknowledgements();
  }

  private void tryActivate() {
    if (service.tryActivate()) {
      LOGGER.info("leading from position {}", acknowledgements.getSnapshot());
      sendHeartbeats();
    }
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
    service.markEnded();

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
    if (!service.isActive()) {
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
    heartbeats.sendHeartbeats(
        service.isActive() ? acknowledgements.getSnapshot() : 0,
        admission.getTerms().filtersTerms());
  }
}
