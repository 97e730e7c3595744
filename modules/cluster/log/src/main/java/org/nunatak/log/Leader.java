package org.nunatak.log;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leadership: appends entries, replicates them, and decides when they are committed. */
final class Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  private static final long EPOCHS_PER_REPLICATOR = 1L << 32;

  /** Sending this delays a round by about a millisecond. */
  private static final int MIN_CATCH_UP_BATCH_BYTES = 96 << 10;

  private final LogStore store;
  private final RaftTransport raftTransport;
  private final EventLoop loop;
  private final long selfNodeId;
  private final long firstPosition;
  private final Map<Long, Replicator> replicators = new LinkedHashMap<>();

  private final RoundPacer pacer = new RoundPacer();
  private @Nullable Voters targetVoters;
  private @Nullable Cancellable roundTimer;
  private long roundTimerNanos;
  private long targetAgeTicks;
  private long replicatorCount;
  private long previousTickCommitPosition;
  private long tickAppendedBytes;
  private boolean isSendScheduled;
  private boolean isStopped;

  Leader(LogStore store, RaftTransport raftTransport, EventLoop loop) {
    this.store = store;
    this.raftTransport = raftTransport;
    this.loop = loop;
    selfNodeId = raftTransport.getSelf().nodeId();
    firstPosition = store.getOutline().getLastPosition() + 1;
  }

  /** Appends the first entry of this term, whose commit also commits those of earlier terms. */
  void start() {
    appendEntry(Entry.NO_PAYLOAD, null);
    startRound();
    updateReplicators();
    sendHeartbeats();
  }

  long getFirstPosition() {
    return firstPosition;
  }

  long appendEntry(byte[] payload, @Nullable Voters voters) {
    LogOutline outline = store.getOutline();
    long position = outline.getLastPosition() + 1;
    if (!isIdle()) {
      pacer.recordOverlap();
    }
    tickAppendedBytes += payload.length;
    store.stageEntry(
        Entry.create(position, store.getTerm(), outline.getLastHash(), payload, voters));
    scheduleSend();
    return position;
  }

  void setRoundInterval(Duration interval) {
    pacer.setInterval(interval);
  }

  void setTargetVoters(Voters voters) {
    if (targetVoters == null
        || !Set.copyOf(targetVoters.getPeers()).equals(Set.copyOf(voters.getPeers()))) {
      targetAgeTicks = 0;
    }
    targetVoters = voters;
    updateReplicators();
  }

  void handleAcknowledgement(long nodeId, Message.Acknowledgement acknowledgement) {
    updateReplicator(nodeId, replicator -> replicator.handleAcknowledgement(acknowledgement));
    advanceCommitPosition();
  }

  void handleRejection(long nodeId, Message.Rejection rejection) {
    updateReplicator(nodeId, replicator -> replicator.handleRejection(rejection));
  }

  void handleKeepAliveResponse(long nodeId) {
    Replicator replicator = replicators.get(nodeId);
    if (replicator != null) {
      replicator.handleKeepAliveResponse();
    }
  }

  void handleIncarnation(long nodeId, long incarnation) {
    updateReplicator(nodeId, replicator -> replicator.handleIncarnation(incarnation));
  }

  void handleTick() {
    replicators.values().forEach(Replicator::handleTick);
    limitCatchUps();
    targetAgeTicks++;
    changeVoters();
    sendHeartbeats();
    previousTickCommitPosition = store.getCommitPosition();
  }

  void advanceCommitPosition() {
    long position = getVoters().findMajorityValue(this::getSyncedPosition);
    // A majority for an entry of an earlier term does not stop a later leader from replacing it.
    if (position >= firstPosition && position > store.getCommitPosition()) {
      store.advanceCommitPosition(position);
      sendEntries(true);
    }
  }

  boolean hasQuorum() {
    return getVoters()
        .hasMajority(nodeId -> nodeId == selfNodeId || !getReplicator(nodeId).isSilent());
  }

  /** Returns whether the target excludes this leader and needs no further step from it. */
  boolean isOutgoing() {
    Voters target = targetVoters;
    return target != null
        && !target.containsNode(selfNodeId)
        && store.getOutline().getVotersPosition() <= store.getCommitPosition()
        && target.getPeers().stream().allMatch(peer -> getVoters().containsNode(peer.nodeId()));
  }

  /**
   * Returns a voter that could win an election now, or null. Target voters go first, and among them
   * those of {@code preferredIds} that have synced the recent entries.
   */
  @Nullable Peer findSuccessor(Set<Long> preferredIds) {
    startRound();
    replicators.values().forEach(Replicator::sendAppends);
    Voters preferred = targetVoters == null ? getVoters() : targetVoters;
    return replicators.values().stream()
        .filter(replicator ->
            replicator.isCurrent() && getVoters().containsNode(replicator.getPeer().nodeId()))
        .max(
            Comparator.comparing((Replicator replicator) ->
                    preferred.containsNode(replicator.getPeer().nodeId()))
                .thenComparing(replicator -> !replicator.isReplaying())
                .thenComparing(replicator ->
                    preferredIds.contains(replicator.getPeer().nodeId())
                        && replicator.getSyncedPosition() >= previousTickCommitPosition)
                .thenComparingLong(Replicator::getSyncedPosition))
        .map(Replicator::getPeer)
        .orElse(null);
  }

  void stop() {
    isStopped = true;
    store.writeStagedEntries();
    replicators.values().forEach(Replicator::stop);
  }

  /**
   * While a large cluster commits without a follower, that follower's backlog must not fill the
   * leader's link. It still gets the entries of a tick twice per round trip, so it does catch up.
   */
  private void limitCatchUps() {
    boolean isCommitting =
        pacer.defersCommitNotices() && store.getCommitPosition() > previousTickCommitPosition;
    int batchBytes = Math.clamp(tickAppendedBytes, MIN_CATCH_UP_BATCH_BYTES, Integer.MAX_VALUE);
    tickAppendedBytes = 0;
    replicators
        .values()
        .forEach(replicator ->
            replicator.limitCatchUp(isCommitting ? previousTickCommitPosition : 0, batchBytes));
  }

  private Voters getVoters() {
    return store.getOutline().getVoters();
  }

  private long getSyncedPosition(long nodeId) {
    return nodeId == selfNodeId
        ? store.getSyncedPosition()
        : getReplicator(nodeId).getSyncedPosition();
  }

  private boolean isResponsive(long nodeId) {
    return nodeId == selfNodeId || getReplicator(nodeId).isResponsive();
  }

  private Replicator getReplicator(long nodeId) {
    return requireNonNull(replicators.get(nodeId));
  }

  private void updateReplicator(long nodeId, Consumer<Replicator> update) {
    Replicator replicator = replicators.get(nodeId);
    if (replicator != null) {
      update.accept(replicator);
      scheduleSend();
    }
  }

  /** Sends in a later task, so that everything that is already queued on the loop shares it. */
  private void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      loop.execute(this::sendUpdates);
    }
  }

  private void sendUpdates() {
    isSendScheduled = false;
    if (!isStopped) {
      sendEntries(false);
    }
  }

  private void sendEntries(boolean hasNewCommit) {
    if (store.hasStagedEntries()) {
      long nowNanos = loop.getNanoTime();
      long delayNanos = pacer.getDelayNanos(nowNanos, isIdle(), hasNewCommit);
      if (delayNanos <= 0) {
        startRound();
      } else if (roundTimer == null || nowNanos + delayNanos - roundTimerNanos < 0) {
        cancelRoundTimer();
        roundTimerNanos = nowNanos + delayNanos;
        roundTimer =
            loop.schedule(
                Duration.ofNanos(delayNanos),
                () -> {
                  roundTimer = null;
                  sendUpdates();
                });
      }
    }
    for (Replicator replicator : replicators.values()) {
      replicator.sendAppends();
      if (!pacer.defersCommitNotices() || !store.hasStagedEntries()) {
        replicator.sendCommitPosition();
      }
    }
  }

  private boolean isIdle() {
    return store.getCommitPosition() >= store.getWrittenPosition();
  }

  private void startRound() {
    pacer.recordRound(
        loop.getNanoTime(), store.getOutline().getLastPosition() - store.getWrittenPosition());
    store.writeStagedEntries();
    cancelRoundTimer();
  }

  private void cancelRoundTimer() {
    if (roundTimer != null) {
      roundTimer.cancel();
      roundTimer = null;
    }
  }

  private void sendHeartbeats() {
    replicators.values().forEach(replicator -> replicator.sendHeartbeat(true));
  }

  /** Configuration changes are safe only one at a time, and after a commit in the current term. */
  private void changeVoters() {
    long requiredPosition = Math.max(firstPosition, store.getOutline().getVotersPosition());
    if (previousTickCommitPosition < requiredPosition) {
      return;
    }
    Voters target = targetVoters == null ? getVoters().getNewVoters() : targetVoters;
    updateReplicators();
    Voters voters =
        new VoterChanges(
                target,
                selfNodeId,
                targetAgeTicks >= Timing.TARGET_STABILITY_TICKS,
                this::isResponsive,
                nodeId -> getSyncedPosition(nodeId) >= previousTickCommitPosition)
            .chooseNextVoters(getVoters());
    if (voters != null) {
      LOGGER.info("Changing the log voters to {}", voters);
      // The target may name a removed voter again, which then restarts as a learner.
      getVoters().getPeers().stream()
          .filter(peer -> !voters.containsNode(peer.nodeId()))
          .forEach(peer -> requireNonNull(replicators.remove(peer.nodeId())).stop());
      appendEntry(Entry.NO_PAYLOAD, voters);
      updateReplicators();
    }
  }

  /** Replicates to the voters, and to the target voters as learners. */
  private void updateReplicators() {
    Map<Long, Peer> members = new LinkedHashMap<>();
    getVoters().getPeers().forEach(peer -> members.put(peer.nodeId(), peer));
    if (targetVoters != null) {
      // A voter that received its own uncommitted removal would block elections without standing.
      boolean areVotersCommitted =
          store.getOutline().getVotersPosition() <= store.getCommitPosition();
      targetVoters.getPeers().stream()
          .filter(peer -> areVotersCommitted || replicators.containsKey(peer.nodeId()))
          .forEach(peer -> members.put(peer.nodeId(), peer));
    }
    members.remove(selfNodeId);
    for (Replicator replicator : List.copyOf(replicators.values())) {
      if (!members.containsValue(replicator.getPeer())) {
        replicator.stop();
        replicators.remove(replicator.getPeer().nodeId());
      }
    }
    for (Peer peer : members.values()) {
      replicators.computeIfAbsent(peer.nodeId(), _ -> createReplicator(peer));
    }
    scheduleSend();
  }

  private Replicator createReplicator(Peer peer) {
    long firstEpoch = ++replicatorCount * EPOCHS_PER_REPLICATOR;
    return new Replicator(store, raftTransport, peer, firstEpoch, store.getWrittenPosition());
  }
}
