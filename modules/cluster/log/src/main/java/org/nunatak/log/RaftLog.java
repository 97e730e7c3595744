package org.nunatak.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/**
 * The replicated log on Raft, with pre-votes, pipelined appends, learners and joint consensus. A
 * Raft index is a position, and the Raft log is the retained log, so that each payload is written
 * once. The event loop never waits for a sync.
 */
public final class RaftLog implements ReplicatedLog {
  private record Transfer(CompletableFuture<Void> future, long deadlineTick, ElectionCause cause) {}

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Listener listener;
  private final LogStore store;
  private final long recoveredCommitPosition;
  private final VersionTable versions;
  private final RaftTransport raftTransport;
  private final Witness witness;
  private final RaftMember member;
  private final Delivery delivery;
  private @Nullable Transfer transfer;
  private long tickCount;
  private boolean isTickScheduled;
  private boolean isWriteNoticeScheduled;
  private boolean isLeadershipAnnounced;
  private volatile boolean isClosed;
  private volatile boolean hasRecoveredEntries;

  private RaftLog(
      Environment environment,
      EventLoop loop,
      Disk directory,
      Transport transport,
      Peer self,
      Voters initialVoters,
      Listener listener,
      LogOptions options) {
    this.loop = loop;
    this.listener = listener;
    random = environment.getRandom();
    store =
        new LogStore(
            environment,
            loop,
            directory,
            self.nodeId(),
            options,
            initialVoters,
            this::handleSync,
            this::scheduleWriteNotice);
    recoveredCommitPosition = store.getKnownCommitPosition();
    Executor eventExecutor = event -> loop.execute(() -> runEvent(event));
    versions =
        new VersionTable(
            new VersionFiles(directory),
            store,
            environment.getIoExecutor(),
            eventExecutor,
            self.nodeId());
    AppliedLog appliedLog = listener.getAppliedLog();
    witness = new Witness(store, appliedLog, self.nodeId());
    raftTransport =
        new RaftTransport(transport, loop, self, store, versions, new ForkFilter(witness));
    member =
        new RaftMember(
            environment.getLifecycle(),
            store,
            versions,
            raftTransport,
            loop,
            random,
            owner -> new WitnessPoll(store, raftTransport, appliedLog, eventExecutor, owner),
            appliedLog.mayHaveUnknownMembers(),
            entries ->
                environment
                    .getDiskSpaceMonitor()
                    .tryAdmitRecords(
                        entries.stream().mapToLong(Entry::getSizeInBytes).sum(),
                        () -> entries.stream().map(Entry::payload).anyMatch(listener::hasData)),
            this::handleStepDown);
    delivery = new Delivery(store, loop, this::deliverEntries);
  }

  /** Opens a log with {@link LogOptions#DEFAULT}. */
  public static ReplicatedLog open(
      Environment environment,
      EventLoop loop,
      Disk directory,
      Transport transport,
      Peer self,
      boolean isBootstrap,
      Listener listener) {
    return open(
        environment, loop, directory, transport, self, isBootstrap, listener, LogOptions.DEFAULT);
  }

  /**
   * Opens the log in {@code directory}. The listener is called only from later tasks of {@code
   * loop}.
   *
   * @param isBootstrap whether an empty directory starts a new log with this node as its only voter
   * @throws CorruptDataException if the files have damage other than a torn tail; the node must
   *     then call {@link StoredLog#createReplacement} or give up its node ID
   */
  public static ReplicatedLog open(
      Environment environment,
      EventLoop loop,
      Disk directory,
      Transport transport,
      Peer self,
      boolean isBootstrap,
      Listener listener,
      LogOptions options) {
    Voters initialVoters = isBootstrap ? new Voters(List.of(self)) : Voters.NONE;
    RaftLog log =
        new RaftLog(
            environment, loop, directory, transport, self, initialVoters, listener, options);
    loop.execute(() -> log.runEvent(log.member::start));
    log.raftTransport.registerHandler(log::handleEnvelope, environment::halt);
    log.raftTransport.registerWitness(log.witness);
    return log;
  }

  @Override
  public long append(byte[] payload) {
    checkState(isLeadershipAnnounced, "append requires the leadership");
    return requireNonNull(member.getLeaderRole()).appendEntry(payload, null);
  }

  @Override
  public long getPendingBytes() {
    return store.getPendingBytes();
  }

  @Override
  public List<Task> listVerificationTasks() {
    return store.listVerificationTasks();
  }

  @Override
  public boolean hasDamagedSegment() {
    return store.hasDamagedSegment();
  }

  @Override
  public long getSyncedPosition() {
    return Math.min(store.getDeliveredPosition(), store.getSettledPosition());
  }

  @Override
  public long getTerm() {
    return member.isAdmitted() ? store.getTerm() : Long.MAX_VALUE;
  }

  @Override
  public Map<Long, Long> getGenerations() {
    return versions.getGenerations();
  }

  @Override
  public List<Peer> getLatestVoters() {
    return store.getOutline().getVoters().getOldVoters().getPeers();
  }

  @Override
  public boolean hasJointVoters() {
    return store.getOutline().getVoters().isJoint();
  }

  @Override
  public long getVoterChangeBound() {
    return store.getOutline().getVoterChangeBound();
  }

  @Override
  public boolean hasRecoveredEntries() {
    return hasRecoveredEntries;
  }

  @Override
  public long getRecoveredCommitPosition() {
    return recoveredCommitPosition;
  }

  @Override
  public boolean hasBeenUnverified() {
    return store.hasBeenUnverified();
  }

  @Override
  public boolean hasUnverifiedPeer() {
    return store.hasUnverifiedPeer();
  }

  @Override
  public void clearUnverifiedHistory() {
    store.clearUnverifiedHistory();
  }

  @Override
  public long getFirstPosition() {
    return store.getState().base().lastId().position() + 1;
  }

  @Override
  public boolean isLastReleased(long position, long hash) {
    LogBase base = store.getState().base();
    return base.lastId().position() == position && base.lastHash() == hash;
  }

  @Override
  public List<LogEntry> read(long position, int byteLimit) {
    long lastPosition = Math.min(store.getDeliveredPosition(), store.getCommitPosition());
    if (position < getFirstPosition() || position > lastPosition) {
      return List.of();
    }
    return store.readEntries(position, lastPosition, byteLimit).stream()
        .map(Entry::toLogEntry)
        .toList();
  }

  @Override
  public List<LogEntry> readUndeliveredEntries() {
    List<Entry> entries =
        store.readCachedBatch(store.getDeliveredPosition() + 1, store.getWrittenPosition());
    return entries == null ? List.of() : Lists.transform(entries, Entry::toLogEntry);
  }

  @Override
  public boolean hasPendingRound() {
    return store.hasStagedEntries();
  }

  @Override
  public void truncateBefore(long position) {
    checkArgument(
        position <= Math.max(store.getDeliveredPosition() + 1, getFirstPosition()),
        "position %s is beyond the delivered position %s",
        position,
        store.getDeliveredPosition());
    store.releaseThrough(position - 1);
  }

  @Override
  public List<Peer> getVoters() {
    return store.getOutline().getVotersAt(store.getCommitPosition()).getOldVoters().getPeers();
  }

  @Override
  public void setTargetVoters(List<Peer> voters) {
    checkArgument(!voters.isEmpty(), "voters is empty");
    Leader leader = member.getLeaderRole();
    if (leader != null) {
      leader.setTargetVoters(new Voters(List.copyOf(voters)));
    }
  }

  @Override
  public void setRoundInterval(Duration interval) {
    Leader leader = member.getLeaderRole();
    if (leader != null) {
      leader.setRoundInterval(interval);
    }
  }

  @Override
  public void setPreferredLeaders(Set<Long> nodeIds) {
    member.setPreferredLeaders(nodeIds);
  }

  @Override
  public ElectionCause getElectionCause() {
    return member.getElectionCause();
  }

  @Override
  public CompletableFuture<Void> transferLeadership(ElectionCause cause) {
    if (member.getLeaderRole() == null || store.getOutline().getVoters().getPeers().size() == 1) {
      return CompletableFuture.completedFuture(null);
    }
    // The latest cause applies, because it may permit more successors.
    transfer =
        transfer == null
            ? new Transfer(new CompletableFuture<>(), tickCount + Timing.TRANSFER_TICKS, cause)
            : new Transfer(transfer.future(), transfer.deadlineTick(), cause);
    loop.execute(() -> runEvent(() -> {}));
    return transfer.future();
  }

  /** Stops the log without notifying the listener. Thread-safe. */
  @Override
  public void close() {
    isClosed = true;
    loop.execute(() -> {
      isLeadershipAnnounced = false;
      member.stepDown();
      delivery.stop();
      store.close();
      versions.close();
    });
  }

  @Override
  public String toString() {
    LogOutline outline = store.getOutline();
    return "RaftLog{self=%s, leader=%s, %s, last=%s, commit=%d, voters=%s}"
        .formatted(
            raftTransport.getSelf(),
            member.getLeader(),
            store.getState(),
            outline.getLastId(),
            store.getCommitPosition(),
            outline.getVoters());
  }

  private void handleEnvelope(Message.Envelope envelope) {
    runEvent(() -> member.handleEnvelope(envelope));
  }

  private void handleSync() {
    runEvent(member::handleSync);
    if (!isClosed) {
      listener.onSynced();
    }
  }

  private void scheduleWriteNotice() {
    if (!isWriteNoticeScheduled) {
      isWriteNoticeScheduled = true;
      loop.execute(() -> {
        isWriteNoticeScheduled = false;
        if (!isClosed) {
          listener.onWritten();
        }
      });
    }
  }

  private void handleTick() {
    isTickScheduled = false;
    tickCount++;
    runEvent(member::handleTick);
  }

  /** Runs {@code event} and then acts on what it has changed. */
  private void runEvent(Runnable event) {
    if (isClosed) {
      return;
    }
    event.run();
    member.finishEvent();
    hasRecoveredEntries = member.hasRecoveredEntries();
    delivery.deliverEntries();
    store.trimCache();
    if (transfer != null) {
      continueTransfer(transfer);
    }
    if (!isTickScheduled && member.isActive()) {
      isTickScheduled = true;
      loop.schedule(
          Timing.TICK.minusNanos(random.nextLong(Timing.TICK_JITTER.toNanos())), this::handleTick);
    }
  }

  private void deliverEntries(List<LogEntry> entries) {
    if (isClosed) {
      return;
    }
    listener.onCommitted(entries);
    Leader leader = member.getLeaderRole();
    if (!isLeadershipAnnounced
        && leader != null
        && entries.getLast().position() >= leader.getFirstPosition()) {
      isLeadershipAnnounced = true;
      listener.onLeadershipGained();
    }
  }

  private void handleStepDown() {
    if (isLeadershipAnnounced) {
      isLeadershipAnnounced = false;
      listener.onLeadershipLost();
    }
  }

  private void continueTransfer(Transfer current) {
    member.tryTransferLeadership(current.cause());
    if (member.getLeaderRole() == null && member.getLeader() != null) {
      transfer = null;
      current.future().complete(null);
    } else if (tickCount >= current.deadlineTick()) {
      transfer = null;
      String message =
          "no voter took over the leadership within "
              + Timing.TICK.multipliedBy(Timing.TRANSFER_TICKS);
      current
          .future()
          .completeExceptionally(new StoreException(StoreException.Code.TIMEOUT, message));
    }
  }
}
