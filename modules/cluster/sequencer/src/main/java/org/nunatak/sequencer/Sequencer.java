package org.nunatak.sequencer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.AppliedLog;
import org.nunatak.log.ElectionCause;
import org.nunatak.log.LogEntry;
import org.nunatak.log.RaftLog;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.placement.Placement;
import org.nunatak.protocol.CatalogVersion;
import org.nunatak.protocol.ChangeMethod;
import org.nunatak.protocol.ChangeWindow;
import org.nunatak.protocol.ClockMethods;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ControlPlaneStatistics;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.HistoryCheck;
import org.nunatak.protocol.InitialReplication;
import org.nunatak.protocol.JoinRequest;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.LostBatchMethods;
import org.nunatak.protocol.NamedSnapshotMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TermFilter;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.BackgroundScheduler;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sequencer.admission.ChangeAdmission.Policy;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.committed.HistoryServer;
import org.nunatak.sequencer.committed.RecentRecords;
import org.nunatak.sequencer.committed.TimeIndex;
import org.nunatak.sequencer.coordination.SnapshotHistory;
import org.nunatak.sequencer.delivery.ChangeServer;
import org.nunatak.sequencer.delivery.LogServer;
import org.nunatak.sequencer.delivery.LogStreamServer;
import org.nunatak.sequencer.delivery.VoterLog;
import org.nunatak.sequencer.leader.ControlPlaneCounters;
import org.nunatak.sequencer.leader.Handover;
import org.nunatak.sequencer.leader.IncompleteLogNotices;
import org.nunatak.sequencer.leader.KeyExpiry;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.LogAppender;
import org.nunatak.sequencer.leader.NodeTracker;
import org.nunatak.sequencer.relay.TailServer;
import org.nunatak.sequencer.snapshot.SnapshotDelegate;
import org.nunatak.sequencer.time.ClockReference;
import org.nunatak.sequencer.time.ClusterClock;
import org.nunatak.sequencer.time.VoterClocks;

/**
 * The log roles of one node: as a voter it holds the log and delivers it to storage nodes, and as
 * the leader it admits, orders and acknowledges changes.
 */
public final class Sequencer implements AutoCloseable {
  private final EventLoop loop;
  private final Transport transport;
  private final NodeInfo self;
  private final ClusterSettings settings;
  private final Supplier<Placement> placementFactory;
  private final PeerHealth peerHealth;
  private boolean isStopping;
  private final InitialReplication initialReplication;
  private final JoinGuard joinGuard;
  private final AppliedLog appliedLog;
  private final Executor planningExecutor;
  private final Executor ioExecutor;
  private final CommittedLog committedLog = new CommittedLog();
  private final ControlPlaneCounters counters = new ControlPlaneCounters();

  /** The idempotency keys, the entries that are not yet durable, and the leader's windows. */
  private final MemoryAccount memory;

  private final SnapshotHistory history;
  private final KeyExpiry keyExpiry;
  private final IncompleteLogNotices incompleteLogNotices;
  private final ReplicatedLog log;
  private final VoterLog servedLog;
  private final LogServer logServer;
  private final SnapshotDelegate snapshotDelegate;
  private final TailServer tailServer;
  private final CommitTimer timer;
  private final BackgroundScheduler scheduler;
  private final HistoryServer historyServer;
  private final LongSupplier wallClock;
  private final long monotonicClockId;
  private final ClockReference clockReference;
  private final BooleanSupplier isDiskStalled;
  private final DiskSpaceMonitor diskSpace;
  private final RandomGenerator random;

  /** Used on the event loop; other threads only test it for null. */
  private volatile @Nullable Leadership leadership;

  private boolean hasSeenServingLeader;
  private Supplier<@Nullable TermFilter> termFilter = () -> null;
  private Runnable syncListener = () -> {};
  private @Nullable List<Heartbeat.Suspect> lastSuspects;
  private List<Long> lastLowDiskSpaceNodeIds = List.of();

  /**
   * Opens the log. Must be called on {@code loop}.
   *
   * @param isFounder whether to create the log if this node has none
   */
  public Sequencer(
      Environment environment,
      EventLoop loop,
      Disk directory,
      Transport transport,
      NodeInfo self,
      ClusterSettings settings,
      Supplier<Placement> placementFactory,
      PeerHealth peerHealth,
      InitialReplication initialReplication,
      JoinGuard joinGuard,
      AppliedLog appliedLog,
      boolean isFounder) {
    this.initialReplication = initialReplication;
    this.joinGuard = joinGuard;
    this.appliedLog = appliedLog;
    this.peerHealth = peerHealth;
    this.placementFactory = placementFactory;
    planningExecutor = environment.createEventLoop("placement");
    ioExecutor = environment.getIoExecutor();
    this.loop = loop;
    this.transport = transport;
    this.self = self;
    timer = environment.getCommitTimer();
    scheduler = environment.getBackgroundScheduler();
    memory = environment.getMemory().getSystemAccount().openChild("the sequencer");
    this.settings = settings;
    snapshotDelegate = new SnapshotDelegate(environment.getRandom());
    random = environment.getRandom();
    wallClock = environment::getEpochMillis;
    monotonicClockId = environment.readMonotonicClockId();
    clockReference = new ClockReference(loop::getNanoTime);
    isDiskStalled = environment::isDiskStalled;
    diskSpace = environment.getDiskSpaceMonitor();
    keyExpiry = new KeyExpiry(settings, committedLog.getOutcomes(), loop.getNanoTime());
    history = new SnapshotHistory(settings.retention());
    incompleteLogNotices = new IncompleteLogNotices(loop, transport);

    log =
        RaftLog.open(
            environment, loop, directory, transport, self.peer(), isFounder, new LogListener());
    servedLog = new VoterLog(log, committedLog);
    logServer = new LogServer(environment, loop, servedLog, transport.getClusterVersion());
    tailServer = new TailServer(loop, environment.getIoExecutor(), servedLog);
    transport.register(
        ChangeWindow.METHOD,
        environment.getIoExecutor(),
        new ChangeServer(servedLog)::handleRequest);
    historyServer = new HistoryServer(environment, log, committedLog);
    registerHandlers();
  }

  /**
   * Records the leader's current snapshot, and hands over if this node leads with a stalled disk.
   * Must be called on the event loop.
   */
  public void onHeartbeat(Heartbeat heartbeat) {
    updatePreferredLeaders();
    if (leadership != null) {
      leadership.getHandover().checkDisk(isDiskStalled, diskSpace);
    }

    lastSuspects = heartbeat.suspects();
    lastLowDiskSpaceNodeIds = heartbeat.lowDiskSpaceNodeIds();
    if (heartbeat.snapshot() > 0) {
      hasSeenServingLeader = true;
      log.clearUnverifiedHistory();
    }
    incompleteLogNotices.recordHeartbeat(heartbeat);
    history.addSample(loop.getNanoTime(), heartbeat.snapshot());
    keyExpiry.addSample(loop.getNanoTime(), heartbeat.snapshot());
  }

  /** Thread-safe. */
  public ControlPlaneStatistics getControlPlaneStatistics() {
    return counters.getStatistics();
  }

  public VerifiableFiles getLogFiles() {
    return log;
  }

  /** Thread-safe. */
  public boolean hasDamagedLog() {
    return log.hasDamagedSegment();
  }

  /** Returns the committed position up to which this node has fsynced the log. Thread-safe. */
  public long getSyncedPosition() {
    return log.getSyncedPosition();
  }

  /** Returns the last committed state of the cluster's clock. */
  public ClockState getClockState() {
    return committedLog.getTimes().getClockState();
  }

  /** Returns whether the local log has ruled out a rollback, and so may vote. Thread-safe. */
  public boolean canVote() {
    return log.hasRecoveredEntries() && log.getTerm() != Long.MAX_VALUE;
  }

  /** Sets the callback, which runs on the event loop, for an fsync of the local log. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /** Sets the source of this node's filter of the lexicon. Must be called on the event loop. */
  public void setTermFilter(Supplier<@Nullable TermFilter> supplier) {
    termFilter = supplier;
  }

  /** Hands over the leadership, if this node has it. Thread-safe. */
  public CompletableFuture<Void> transferLeadership() {
    return CompletableFuture.supplyAsync(
            () -> {
              isStopping = true;
              updatePreferredLeaders();
              return log.transferLeadership(ElectionCause.SHUTDOWN);
            },
            loop)
        .thenCompose(future -> future);
  }

  @Override
  public void close() {
    log.close();
  }

  private CompletableFuture<TermProbe> answerProbe() {
    Leadership current = leadership;
    return current != null && current.getService().isActive()
        ? current.createOffer().thenApply(this::createProbe)
        : CompletableFuture.completedFuture(createProbe(snapshotDelegate.getOffer()));
  }

  /** An unchanged term shows that the voters in {@code offer} are those of its leadership. */
  private TermProbe createProbe(TermProbe.@Nullable Offer offer) {
    long term = log.getTerm();
    return new TermProbe(
        term,
        log.getVoterChangeBound(),
        log.getGenerations(),
        offer != null && offer.term() == term ? offer : null);
  }

  private void registerHandlers() {
    transport.register(LogFetch.METHOD, Runnable::run, logServer::handleFetch);
    LogStreamServer.register(loop, transport, LogStream.TO_RELAY, tailServer::continueStream);
    LogStreamServer.register(
        loop, transport, LogStream.FROM_VOTER, cursor -> logServer.handleFetch(cursor.fetch()));
    transport.register(TermProbe.METHOD, Runnable::run, _ -> answerProbe());
    transport.register(
        SnapshotDelegate.UPDATE,
        Runnable::run,
        update ->
            CompletableFuture.completedFuture(
                snapshotDelegate.handleUpdate(update, log.getTerm())));
    register(LeaderMethods.GET_STATUS, (leader, _) -> leader.getStatusCollector().getStatus());
    register(LeaderMethods.GET_SUMMARY, (leader, id) -> leader.getStatusCollector().getSummary(id));
    register(LeaderMethods.SUBMIT, this::submit);
    transport.register(
        LeaderMethods.SUBMIT_RELAYED,
        Runnable::run,
        request ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> submit(getActiveLeadership(), request), loop));
    register(LeaderMethods.SUBMIT_BULK, this::submitBulk);
    register(
        LeaderMethods.RESERVE_PATTERNS,
        (leader, request) -> leader.getAdmission().reservePatterns(request));
    register(
        LeaderMethods.ACQUIRE_RESERVATION,
        (leader, request) -> leader.getAdmission().acquireReservation(request));
    register(
        LeaderMethods.FIND_OUTCOME,
        (leader, query) -> {
          Heartbeat.checkSenderTerm(query.senderTerm(), log.getTerm());
          return leader.getAdmission().findOutcome(query);
        });
    register(
        LeaderMethods.INTERN, (leader, terms) -> leader.getAdmission().getTerms().intern(terms));
    register(
        LeaderMethods.INTERN_BULK,
        (leader, terms) -> leader.getAdmission().getTerms().internBulk(terms));
    registerChange(
        LeaderMethods.BEGIN_TIMELINE,
        Policy.COMMITTED,
        (leader, request) -> leader.getLoads().beginTimeline(request));
    register(
        LeaderMethods.PUT_JOB.rpcMethod(),
        (leader, request) ->
            leader
                .getChanges()
                .submitChange(
                    LeaderMethods.PUT_JOB,
                    request,
                    request.arguments().mayStartOrEnd() ? Policy.SITE : Policy.COMMITTED,
                    leader.getJobs()::putJob));
    registerChange(
        LeaderMethods.SET_SITE, Policy.SITE, (leader, change) -> leader.getLoads().setSite(change));
    registerChange(
        LeaderMethods.REMOVE_JOB, Policy.COMMITTED, (leader, id) -> leader.getJobs().removeJob(id));
    registerChange(
        LeaderMethods.SET_ACCESS_RULES,
        Policy.VISIBLE,
        (leader, rules) -> leader.getAccess().setRules(rules));
    register(
        LeaderMethods.GET_ACCESS_RULES,
        (leader, snapshot) ->
            leader.getAccess().getMetadata(snapshot).thenApply(ClusterMetadata::getAccessRules));
    register(
        LeaderMethods.GET_SHAPE_RULES,
        (leader, snapshot) ->
            leader.getAccess().getMetadata(snapshot).thenApply(ClusterMetadata::getShapeRules));
    registerChange(
        LeaderMethods.SET_SHAPE_BINDINGS,
        Policy.VISIBLE,
        (leader, change) -> leader.getAdmission().setShapeBindings(change));
    registerChange(
        NamedSnapshotMethods.CREATE,
        Policy.VISIBLE,
        (leader, named) -> leader.getNamedSnapshots().createSnapshot(named));
    registerChange(
        NamedSnapshotMethods.DROP,
        Policy.VISIBLE,
        (leader, named) -> leader.getNamedSnapshots().dropSnapshot(named));
    register(
        NamedSnapshotMethods.LIST,
        (leader, position) -> leader.getNamedSnapshots().listSnapshots(position));
    register(
        LostBatchMethods.READ_LATER_TERMS,
        (leader, query) -> leader.getLostBatches().readLaterTerms(query, ioExecutor));
    register(LeaderMethods.BEGIN_LOAD, (leader, _) -> leader.getLoads().beginLoad());
    register(LeaderMethods.KEEP_LOAD_ALIVE, (leader, id) -> leader.getLoads().keepLoadAlive(id));
    register(LeaderMethods.PREPARE_LOAD, (leader, load) -> leader.getLoads().prepareLoad(load));
    register(
        LeaderMethods.FIX_LOAD_SEGMENTS, (leader, record) -> leader.getLoads().fixSegments(record));
    register(LeaderMethods.ABORT_LOAD, (leader, id) -> leader.getLoads().abortLoad(id));
    register(LeaderMethods.HOLD_LOAD, (leader, request) -> leader.getLoads().holdLoad(request));
    register(LeaderMethods.ABORT_HELD_LOAD, (leader, id) -> leader.getLoads().abortHeldLoad(id));
    register(
        LeaderMethods.READ_RULES,
        (_, position) -> historyServer.readCatalog(position).thenApply(CatalogVersion::getRules));
    register(LeaderMethods.READ_CATALOG, (_, position) -> historyServer.readCatalog(position));
    register(LeaderMethods.READ_HISTORY, (_, query) -> historyServer.readHistory(query));
    register(
        LeaderMethods.FIND_SNAPSHOT,
        (leader, query) -> {
          Heartbeat.checkSenderTerm(query.senderTerm(), log.getTerm());
          return leader.getTimes().findSnapshot(query.epochMillis(), historyServer);
        });
    register(
        ClockMethods.READ_TIME,
        (leader, _) -> CompletableFuture.completedFuture(leader.getTimes().readKnownTime()));
    VoterClocks.registerHandler(loop, transport, wallClock, monotonicClockId, clockReference);
    transport.register(LeaderMethods.JOIN, loop, this::join);
    registerChange(
        LeaderMethods.DECOMMISSION,
        Policy.UNGUARDED,
        (leader, id) -> leader.getMembership().decommission(id));
    registerChange(
        LeaderMethods.SET_CLUSTER_VERSION,
        Policy.COMMITTED,
        (leader, prepared) -> leader.getMembership().setClusterVersion(prepared));
    register(
        LeaderMethods.CONFIRM_SETTLED, (leader, _) -> leader.getStatusCollector().confirmSettled());
    transport.register(
        LeaderMethods.CHECK_HISTORY,
        loop,
        check ->
            CompletableFuture.completedFuture(
                leadership == null
                    ? HistoryCheck.Result.NOT_LEADER
                    : leadership.checkHistory(check)));
    registerReport(LeaderMethods.REPORT_PROGRESS, Leadership::addProgress);
    registerReport(LeaderMethods.REPORT_GROUP_PROGRESS, Leadership::addGroupProgress);
    registerReport(LeaderMethods.REPORT_STATISTICS, Leadership::addStatistics);
  }

  private CompletableFuture<Submission.Result> submit(Leadership leader, Submission request) {
    Heartbeat.checkSenderTerm(request.senderTerm(), log.getTerm());
    return leader.getAdmission().submit(request);
  }

  private CompletableFuture<Submission.Result> submitBulk(Leadership leader, Submission request) {
    if (!(request.condition() instanceof Submission.StagedOn staged)
        || !leader.getAdmission().isNewSubmission(request)) {
      return submit(leader, request);
    }
    return leader
        .getAdmission()
        .getTerms()
        .admitAfterSearch(
            request.record().id(),
            staged,
            ioExecutor,
            () -> {
              leader.getService().checkActive();
              return submit(leader, request);
            });
  }

  private CompletableFuture<Boolean> join(JoinRequest request) {
    Peer peer = request.node().peer();
    getLeadership().getService().checkJoinable(peer);
    return joinGuard
        .checkJoin(peer, committedLog.getHead().state())
        .thenComposeAsync(
            _ -> {
              getLeadership().getService().checkJoinable(peer);
              return getLeadership().getMembership().join(request);
            },
            loop);
  }

  private Leadership getActiveLeadership() {
    Leadership current = getLeadership();
    current.getService().checkActive();
    return current;
  }

  private Leadership getLeadership() {
    Leadership current = leadership;
    if (current == null) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the node is not the leader");
    }
    return current;
  }

  private <Q, R> void register(
      RpcMethod<Q, R> method, BiFunction<Leadership, Q, CompletableFuture<R>> handler) {
    transport.register(method, loop, request -> handler.apply(getActiveLeadership(), request));
  }

  private <Q, R> void registerChange(
      ChangeMethod<Q, R> method, Policy policy, BiFunction<Leadership, Q, R> handler) {
    register(
        method.rpcMethod(),
        (leader, request) ->
            leader
                .getChanges()
                .submitChange(
                    method, request, policy, arguments -> handler.apply(leader, arguments)));
  }

  private <Q> void registerReport(RpcMethod<Q, Empty> method, BiConsumer<Leadership, Q> handler) {
    transport.register(
        method,
        loop,
        report -> {
          if (leadership != null) {
            handler.accept(leadership, report);
          }
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private void updatePreferredLeaders() {
    log.setPreferredLeaders(
        Handover.selectPreferredLeaders(
            committedLog.getHead().state(), peerHealth, isStopping ? self.zone() : null));
  }

  private final class LogListener implements ReplicatedLog.Listener {
    @Override
    public boolean hasData(byte[] payload) {
      return LogRecord.hasData(payload);
    }

    @Override
    public void onCommitted(List<LogEntry> entries) {
      committedLog.apply(entries, log);
      if (leadership != null) {
        leadership
            .getAdmission()
            .getTerms()
            .releaseThrough(committedLog.getHead().state().getWatermark());
      }
      memory.forceSetBytes(
          RecentRecords.BYTE_LIMIT
              + committedLog.getOutcomes().estimateBytes()
              + log.getPendingBytes()
              + (leadership == null ? 0 : leadership.getAdmission().estimateBytes()));
      ClusterMetadata metadata = committedLog.getHead().state().getMetadata();
      if (!metadata.nodes().isEmpty()) {
        transport.getClusterVersion().confirmVersion(metadata.getClusterVersion());
      }
      updatePreferredLeaders();
      servedLog.updateTentativeEntries();
      // The next round announces this commit to the relays, which saves a message to each node.
      if (!log.hasPendingRound()
          || committedLog.getHead().state().getMetadata().getClusterVersion() < 6) {
        tailServer.answerRequests();
      }
      logServer.answerRequests();
      if (leadership != null) {
        leadership.onCommitted(committedLog.getHead().position());
      }
    }

    @Override
    public AppliedLog getAppliedLog() {
      return appliedLog;
    }

    @Override
    public void onWritten() {
      servedLog.updateTentativeEntries();
      tailServer.answerRequests();
    }

    @Override
    public void onSynced() {
      syncListener.run();
    }

    @Override
    public void onLeadershipGained() {
      counters.recordElection(log.getElectionCause());
      VoterClocks voterClocks =
          new VoterClocks(loop, transport, self.getNodeId(), wallClock, monotonicClockId);
      TimeIndex times = committedLog.getTimes();
      ClusterClock clock =
          new ClusterClock(
              voterClocks, clockReference, times.getClockState(), times.getLastEpochMillis());
      LogAppender appender = new LogAppender(log, committedLog, clock);
      if (appender.getState().getNodes().isEmpty()) {
        int version = transport.getClusterVersion().getProgram().newestClusterVersion();
        appender.append(
            new LogRecord.Checkpoint(
                InitialMetadata.create(self, settings.replicationFactor(), version), 0));
      }
      lastLowDiskSpaceNodeIds.forEach(appender.getDiskSpace()::requireReport);
      long leadershipId = random.nextLong(1, Long.MAX_VALUE);
      NodeTracker nodes =
          new NodeTracker(loop, self.getNodeId(), leadershipId, appender, lastSuspects);
      LeaderContext context =
          new LeaderContext(
              loop,
              settings,
              log,
              committedLog,
              appender,
              voterClocks,
              nodes,
              placementFactory.get(),
              initialReplication,
              keyExpiry,
              counters,
              timer,
              scheduler,
              () -> termFilter.get());
      leadership =
          new Leadership(
              self.peer(),
              leadershipId,
              transport,
              context,
              history,
              peerHealth,
              planningExecutor,
              log.hasBeenUnverified(),
              incompleteLogNotices,
              !hasSeenServingLeader);
      leadership.tick();
    }

    @Override
    public void onLeadershipLost() {
      Leadership ended = leadership;
      leadership = null;
      if (ended != null) {
        ended.close();
      }
    }
  }
}
