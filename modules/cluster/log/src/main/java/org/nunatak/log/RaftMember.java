package org.nunatak.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.lifecycle.VoterPhase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes messages and ticks to the current role of one member, and changes that role. */
final class RaftMember implements Election.Listener, WitnessPoll.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final long NO_SUCCESSOR = Peer.ANY_NODE;

  private final LogStore store;
  private final VersionTable versions;
  private final RaftTransport raftTransport;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Predicate<List<Entry>> diskAdmission;
  private final Runnable stepDownListener;
  private final NodeLifecycle lifecycle;
  private final StatusPoll statusPoll;
  private final WitnessPoll witnessPoll;
  private final ContactTable contacts;
  private final Election election;
  private final long selfNodeId;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private long incarnation;
  private long tickCount;
  private long leaderSilentTicks;
  private boolean hasLeaderResigned;
  private ElectionCause electionCause = ElectionCause.STARTUP;

  RaftMember(
      NodeLifecycle lifecycle,
      LogStore store,
      VersionTable versions,
      RaftTransport raftTransport,
      EventLoop loop,
      RandomGenerator random,
      Function<WitnessPoll.Owner, WitnessPoll> pollFactory,
      boolean mayHaveUnknownMembers,
      Predicate<List<Entry>> diskAdmission,
      Runnable stepDownListener) {
    this.diskAdmission = diskAdmission;
    this.lifecycle = lifecycle;
    this.store = store;
    this.versions = versions;
    this.raftTransport = raftTransport;
    this.loop = loop;
    this.random = random;
    this.stepDownListener = stepDownListener;
    selfNodeId = raftTransport.getSelf().nodeId();
    incarnation = random.nextLong(1, Long.MAX_VALUE);
    witnessPoll = pollFactory.apply(this);
    contacts = new ContactTable(loop::getNanoTime, selfNodeId);
    statusPoll =
        new StatusPoll(
            lifecycle,
            witnessPoll::isComplete,
            store,
            versions,
            raftTransport,
            random,
            incarnation,
            mayHaveUnknownMembers);
    election = new Election(store, raftTransport, random, this);
  }

  void start() {
    statusPoll.requestStatuses();
    if (store.getOutline().getVoters().getPeers().size() != 1) {
      election.postpone(Timing.ELECTION_RETRY_TICKS);
    }
  }

  /** Returns whether a rollback of the term has been ruled out. Thread-safe. */
  boolean isAdmitted() {
    return lifecycle.mayVote();
  }

  boolean hasRecoveredEntries() {
    return statusPoll.hasRecoveredEntries();
  }

  /** Returns why the last leadership before the current one ended. */
  ElectionCause getElectionCause() {
    return electionCause;
  }

  void setPreferredLeaders(Set<Long> nodeIds) {
    election.setPreferredLeaders(nodeIds);
  }

  /** Returns the leader role, if this member has it. */
  @Nullable Leader getLeaderRole() {
    return leader;
  }

  @Nullable Peer getLeader() {
    if (leader != null) {
      return raftTransport.getSelf();
    }
    return follower != null && leaderSilentTicks < Timing.ELECTION_TICKS
        ? follower.getLeader()
        : null;
  }

  /** Returns whether this member needs ticks. A passive node does not. */
  boolean isActive() {
    return follower != null
        || statusPoll.isPolling()
        || witnessPoll.isPolling()
        || !store.getOutline().getVoters().getPeers().isEmpty();
  }

  void handleTick() {
    statusPoll.handleTick();
    witnessPoll.handleTick();
    if (++tickCount % Timing.VERSION_PERIOD_TICKS == 0
        && lifecycle.hasReached(VoterPhase.CONFIRMING)
        && store.getOutline().getVoters().getPeers().size() > 1) {
      versions.advanceVersion();
    }
    if (leader == null) {
      election.handleTick();
      if (++leaderSilentTicks % Timing.REMOVAL_CHECK_TICKS == 0) {
        raftTransport.sendToOthers(
            store.getOutline().getVoters(),
            new Message.StatusRequest(incarnation, store.getKnownCommitId()));
      }
      probeSilentLeader();
    } else if (!leader.hasQuorum()) {
      resign(NO_SUCCESSOR, ElectionCause.QUORUM_LOST);
    } else if (!leader.isOutgoing() || !tryTransferLeadership(ElectionCause.VOTER_REMOVAL)) {
      requireNonNull(leader).handleTick();
    }
  }

  /** A refused connection shows that the leader's process has ended, long before the timeout. */
  private void probeSilentLeader() {
    Follower role = follower;
    if (role == null
        || leaderSilentTicks < Timing.LEADER_PROBE_TICKS
        || leaderSilentTicks >= Timing.LEASE_TICKS) {
      return;
    }
    raftTransport.probeProcess(
        role.getLeader(),
        () -> {
          if (role.equals(follower)
              && !hasLeaderResigned
              && leaderSilentTicks >= Timing.LEADER_PROBE_TICKS) {
            hasLeaderResigned = true;
            leaderSilentTicks = Math.max(leaderSilentTicks, Timing.ELECTION_TICKS);
            // By the next tick, the other followers have found the same.
            election.scheduleCandidacy(1);
          }
        });
  }

  /** Ends {@link VoterPhase#CONFIRMING} if the last event has completed the witness poll. */
  void finishEvent() {
    if (lifecycle.getVoterPhase() == VoterPhase.CONFIRMING) {
      statusPoll.advancePhase();
    }
  }

  void handleSync() {
    if (leader != null) {
      leader.advanceCommitPosition();
    } else if (follower != null) {
      follower.handleSync();
    }
  }

  void handleEnvelope(Message.Envelope envelope) {
    Peer sender = envelope.sender();
    Message message = envelope.message();
    envelope.knownVersions().forEach((nodeId, version) -> recordVersion(sender, nodeId, version));
    versions.recordVersion(sender.nodeId(), envelope.version());
    recordContact(sender);
    if (message instanceof Message.VersionNotice) {
      return;
    }
    if (versions.isSuperseded(sender.nodeId(), envelope.version())) {
      raftTransport.send(sender, new Message.VersionNotice());
    } else if (message instanceof Message.StatusRequest request) {
      handleStatusRequest(sender, envelope.version(), request);
    } else if (message instanceof Message.Status status) {
      handleStatus(sender, envelope.term(), status);
      witnessPoll.addSender(sender);
    } else if (!isAdmitted()) {
      statusPoll.requestStatus(sender);
      witnessPoll.addSender(sender);
    } else if (witnessPoll.isQuarantined(sender.nodeId())) {
      // This shows the sender its rollback, if this member knows a later version of it.
      raftTransport.send(sender, new Message.VersionNotice());
    } else if (message instanceof Message.VoteRequest request
        && request.isPreVote()
        && mayHaveLiveLeader(request.leaderSilentTicks())) {
      // A member that cannot reach the leader, or was removed, must not disturb the others.
      LOGGER.debug("Ignoring a pre-vote request from {}", sender);
    } else if (envelope.term() < store.getTerm()) {
      raftTransport.send(sender, new Message.TermNotice());
    } else {
      if (envelope.term() > store.getTerm()) {
        enterTerm(envelope.term());
      }
      handleCurrentMessage(sender, message);
    }
  }

  @Override
  public void onCandidacy() {
    follower = null;
  }

  @Override
  public void onElected() {
    LOGGER.info("Leading the log in term {}; cause: {}", store.getTerm(), electionCause.getLabel());
    leader = new Leader(store, raftTransport, loop);
    leader.start();
  }

  @Override
  public boolean allowsCandidate(EntryId lastId) {
    return statusPoll.allowsCandidate(lastId);
  }

  @Override
  public long getLeaderSilentTicks() {
    return follower == null || hasLeaderResigned ? Long.MAX_VALUE : leaderSilentTicks;
  }

  @Override
  public boolean hasVoterReports() {
    return lifecycle.hasReached(VoterPhase.CONFIRMING);
  }

  @Override
  public Voters getKnownVoters() {
    return statusPoll.getKnownVoters();
  }

  @Override
  public void onTermRaised() {
    leaveRole();
  }

  /** Resigns in favour of an up-to-date voter, and returns whether there was one. */
  boolean tryTransferLeadership(ElectionCause cause) {
    Set<Long> preferredIds = election.getPreferredLeaders();
    Peer successor = leader == null ? null : leader.findSuccessor(preferredIds);
    if (successor == null
        || (cause == ElectionCause.PREFERRED_LEADER
            && !preferredIds.contains(successor.nodeId()))) {
      return false;
    }
    resign(successor.nodeId(), cause);
    return true;
  }

  /** Gives up the leadership, if this member has it. */
  void stepDown() {
    Leader formerLeader = leader;
    if (formerLeader != null) {
      LOGGER.info("No longer leading the log, in term {}", store.getTerm());
      leader = null;
      electionCause = ElectionCause.LEADER_TIMEOUT;
      leaderSilentTicks = Timing.ELECTION_TICKS;
      formerLeader.stop();
      stepDownListener.run();
    }
  }

  /** Repeats the witness poll if {@code sender} was absent, and a majority may depend on it. */
  private void recordContact(Peer sender) {
    long senderId = sender.nodeId();
    Voters voters = store.getOutline().getVoters();
    if (contacts.recordMessage(senderId)
        && !contacts.hasQuorumContact(
            voters, nodeId -> nodeId == senderId || witnessPoll.isQuarantined(nodeId))
        && isAdmitted()
        && !voters.getPeers().isEmpty()) {
      witnessPoll.repeatPoll(sender);
    }
  }

  private void recordVersion(Peer reporter, long nodeId, DiskVersion version) {
    if (nodeId != selfNodeId) {
      versions.recordVersion(nodeId, version);
    } else if (versions.recordOwnVersion(version)) {
      if (versions.hasClaim()) {
        LOGGER.warn(
            "Suspending this log member: {} has heard from another process with its node ID",
            reporter);
        incarnation = random.nextLong(1, Long.MAX_VALUE);
        statusPoll.restartPolling(incarnation);
        leaveRole();
      }
      statusPoll.markUnverified(
          "%s knows a later state of this node, which was rolled back or ran on a copy"
              .formatted(reporter));
    }
  }

  private void handleCurrentMessage(Peer sender, Message message) {
    switch (message) {
      case Message.Append append -> {
        Follower role = followLeader(sender);
        // The leader repeats a refused append like a lost one.
        if (diskAdmission.test(append.entries())) {
          role.handleAppend(append);
        }
      }
      case Message.Heartbeat heartbeat -> followLeader(sender).handleHeartbeat(heartbeat);
      case Message.Acknowledgement acknowledgement when leader != null ->
          requireNonNull(leader).handleAcknowledgement(sender.nodeId(), acknowledgement);
      case Message.Rejection rejection when leader != null ->
          requireNonNull(leader).handleRejection(sender.nodeId(), rejection);
      case Message.KeepAlive _ when follower != null && !hasLeaderResigned -> {
        followLeader(sender);
        raftTransport.sendLiveness(sender, new Message.KeepAliveResponse());
      }
      case Message.KeepAliveResponse _ when leader != null ->
          requireNonNull(leader).handleKeepAliveResponse(sender.nodeId());
      case Message.VoteRequest request -> election.handleVoteRequest(sender, request);
      case Message.Vote vote -> election.handleVote(sender.nodeId(), vote);
      case Message.Resignation resignation ->
          handleResignation(resignation.successorNodeId(), resignation.cause());
      default -> {}
    }
  }

  private boolean mayHaveLiveLeader(long candidateSilentTicks) {
    long ownSilentTicks = getLeaderSilentTicks();
    // The failure of a leader silences it for all voters at once. The longer silence of a voter
    // that returns from a partition says nothing about a leader that the other has just heard.
    boolean isUnconfirmed =
        Math.abs(ownSilentTicks - candidateSilentTicks) > Timing.LEASE_TICKS
            && Math.min(ownSilentTicks, candidateSilentTicks) < Timing.CONFIRMED_SILENCE_TICKS;
    return leader != null || ownSilentTicks < Timing.LEASE_TICKS || isUnconfirmed;
  }

  private void enterTerm(long term) {
    store.setVote(term, DurableState.NO_VOTE);
    leaveRole();
  }

  private void leaveRole() {
    follower = null;
    election.abandonCandidacy();
    stepDown();
  }

  private Follower followLeader(Peer sender) {
    if (follower == null && leader == null) {
      follower = new Follower(store, raftTransport, sender, incarnation);
    }
    checkState(
        follower != null && follower.getLeader().nodeId() == sender.nodeId(),
        "node %s is a second leader in term %s",
        sender.nodeId(),
        store.getTerm());
    leaderSilentTicks = 0;
    contacts.recordLeaderContact();
    hasLeaderResigned = false;
    electionCause = ElectionCause.LEADER_TIMEOUT;
    election.handleLeaderContact();
    return requireNonNull(follower);
  }

  private void resign(long successorNodeId, ElectionCause cause) {
    LOGGER.info("Resigning in term {}; cause: {}", store.getTerm(), cause.getLabel());
    raftTransport.sendToOthers(
        store.getOutline().getVoters(), new Message.Resignation(successorNodeId, cause));
    election.postpone(Timing.ELECTION_TICKS);
    stepDown();
    electionCause = cause;
  }

  private void handleResignation(long successorNodeId, ElectionCause cause) {
    electionCause = cause;
    hasLeaderResigned = true;
    leaderSilentTicks = Math.max(leaderSilentTicks, Timing.ELECTION_TICKS);
    election.postpone(successorNodeId == NO_SUCCESSOR ? 0 : Timing.ELECTION_RETRY_TICKS);
    if (successorNodeId == selfNodeId) {
      election.startElection();
    }
  }

  private void handleStatusRequest(
      Peer sender, DiskVersion version, Message.StatusRequest request) {
    if (version.equals(DiskVersion.NONE)) {
      sendStatus(sender, version, request);
    } else {
      // The answer promises to ignore all other runs of the sender, also after a power loss.
      versions.runAfterSave(sender.nodeId(), () -> sendStatus(sender, version, request));
    }
  }

  private void sendStatus(Peer sender, DiskVersion version, Message.StatusRequest request) {
    if (leader != null && !version.equals(DiskVersion.NONE)) {
      // The reported commit position must cover all that the sender's old acknowledgements commit.
      leader.handleIncarnation(sender.nodeId(), request.incarnation());
    }
    LogOutline outline = store.getOutline();
    long commitPosition = store.getCommitPosition();
    raftTransport.send(
        sender,
        new Message.Status(
            request.incarnation(),
            version.token(),
            leader != null,
            store.isVerified(),
            outline.contradictsId(request.commitId(), commitPosition),
            store.getState().voteFloor(),
            outline.getLastId(),
            outline.getVoters(),
            outline.getId(commitPosition),
            outline.getVotersAt(commitPosition),
            store.hasBeenUnverified()));
  }

  private void handleStatus(Peer sender, long term, Message.Status status) {
    if (status.incarnation() != incarnation) {
      return;
    }
    if (status.hasConflict() && status.isLeader() && term >= store.getTerm()) {
      // The leader sends no entries to a voter that it has removed, and this one would release its.
      throw new DivergenceException(
          "the log of the leader %s lacks this log's committed entry %d"
              .formatted(sender, store.getKnownCommitPosition()));
    }
    statusPoll.handleStatus(sender.nodeId(), term, status);
    if (leader == null
        && leaderSilentTicks >= Timing.REMOVAL_CHECK_TICKS
        && provesRemoval(status)) {
      LOGGER.info("No longer a log voter; releasing the local entries");
      // Candidates with outdated voters may still ask this node, so it remembers where it stood.
      store.raiseVoteFloor(status.commitId());
      store.resetEntries(LogBase.EMPTY);
      statusPoll.stopPolling();
      follower = null;
      incarnation = random.nextLong(1, Long.MAX_VALUE);
      election.abandonCandidacy();
    }
  }

  private boolean provesRemoval(Message.Status status) {
    return isAdmitted()
        && status.commitId().position() > 0
        && store.getOutline().getLastPosition() > 0
        && !status.commitId().isBefore(store.getOutline().getLastId())
        && !status.committedVoters().containsNode(selfNodeId)
        && !status.voters().containsNode(selfNodeId);
  }
}
