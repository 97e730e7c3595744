package org.nunatak.log;

import com.google.common.collect.Comparators;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.lifecycle.NodeLifecycle;
import org.nunatak.runtime.lifecycle.PeerEvidence;
import org.nunatak.runtime.lifecycle.PeerEvidence.Answers;
import org.nunatak.runtime.lifecycle.TrustPolicy;
import org.nunatak.runtime.lifecycle.VoterPhase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the other voters' statuses after a start, and performs the {@link VoterPhase}
 * transitions that {@link TrustPolicy} permits on them. See journal/node-lifecycle.md.
 *
 * <p>After the first round of statuses the member claims a new generation and asks again: a voter
 * that answers the claim ignores every other process with this node ID from then on. The member
 * then adopts the highest term, without a vote in it. It supports no candidate, itself included,
 * that lacks an entry which it may once have acknowledged: one that any voter knows to be committed
 * or, while there is no leader to decide, any that a voter holds.
 */
final class StatusPoll {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusPoll.class);

  private record Report(long term, Message.Status status, long tick) {}

  private final NodeLifecycle lifecycle;
  private final BooleanSupplier isHistoryConfirmed;
  private final LogStore store;
  private final VersionTable versions;
  private final RaftTransport raftTransport;
  private final RandomGenerator random;
  private final long selfNodeId;
  private final boolean mayHaveUnknownMembers;
  private final Map<Long, Report> reports = new TreeMap<>();
  private Voters voters;
  private EntryId votersLastId;
  private long incarnation;
  private long tickCount;
  private long earliestClaimTick;
  private boolean isMarkingUnverified;

  StatusPoll(
      NodeLifecycle lifecycle,
      BooleanSupplier isHistoryConfirmed,
      LogStore store,
      VersionTable versions,
      RaftTransport raftTransport,
      RandomGenerator random,
      long incarnation,
      boolean mayHaveUnknownMembers) {
    this.mayHaveUnknownMembers = mayHaveUnknownMembers;
    this.lifecycle = lifecycle;
    this.isHistoryConfirmed = isHistoryConfirmed;
    this.store = store;
    this.versions = versions;
    this.random = random;
    this.raftTransport = raftTransport;
    this.incarnation = incarnation;
    selfNodeId = raftTransport.getSelf().nodeId();
    voters = store.getOutline().getVoters();
    votersLastId = store.getOutline().getLastId();
  }

  /** Returns whether the log again has every committed entry that the member acknowledged. */
  boolean hasRecoveredEntries() {
    return isCaughtUp() && !store.getOutline().getLastId().isBefore(store.getState().voteFloor());
  }

  /** Returns the voters of the longest log that this member knows. */
  Voters getKnownVoters() {
    return isCaughtUp() ? store.getOutline().getVoters() : voters;
  }

  boolean isPolling() {
    return !isCaughtUp() && !voters.getPeers().isEmpty();
  }

  /** Stops polling, once the vote floor covers all that the member ever acknowledged. */
  void stopPolling() {
    if (!isCaughtUp()) {
      enterPhase(VoterPhase.VOTING);
    }
  }

  /** Starts over as after a restart, because another process has claimed this node ID. */
  void restartPolling(long newIncarnation) {
    enterPhase(VoterPhase.POLLING);
    incarnation = newIncarnation;
    reports.clear();
    voters = store.getOutline().getVoters();
    votersLastId = store.getOutline().getLastId();
    tickCount = 0;
    // If both processes keep running, the delay lets a leader be elected, which stops one of them.
    earliestClaimTick = Timing.STATUS_GRACE_TICKS;
  }

  /** Makes a member without a claim wait for all voters. */
  void markUnverified(String reason) {
    if (store.isVerified()) {
      store.markUnverified(reason);
      // The next claim hides the evidence, so it must not become durable first.
      isMarkingUnverified = true;
      store.runAfterSync(() -> isMarkingUnverified = false);
    }
  }

  /** Returns whether the member may support a candidate whose log ends at {@code lastId}. */
  boolean allowsCandidate(EntryId lastId) {
    return lifecycle.mayVote()
        && !lastId.isBefore(store.getState().voteFloor())
        && (isCaughtUp() || !lastId.isBefore(findUndecidedId()));
  }

  void requestStatuses() {
    raftTransport.sendToOthers(voters, createRequest());
    advancePhase();
  }

  /** Asks the sender of an ignored message, who may know voters that this member does not. */
  void requestStatus(Peer peer) {
    if (!hasReported(peer.nodeId())) {
      raftTransport.send(peer, createRequest());
    }
  }

  void handleTick() {
    if (!isCaughtUp() && ++tickCount % Timing.STATUS_PERIOD_TICKS == 0) {
      if (store.isVerified()) {
        reports.values().removeIf(report -> tickCount - report.tick() > Timing.STATUS_EXPIRY_TICKS);
      } else if (!lifecycle.hasReached(VoterPhase.CONFIRMING)
          && tickCount % Timing.WAIT_WARNING_TICKS == Timing.STATUS_GRACE_TICKS) {
        logWait();
      }
      requestStatuses();
    }
  }

  private void logWait() {
    if (isUnconfirmedCopy()) {
      LOGGER.warn(
          "Not serving until another member calls: the log names no other voter, but may be outdated, because {}."
              + " If the cluster has not grown since, create the file 'confirm-copy' in the data directory and restart",
          store.getUnverifiedReason());
    } else {
      LOGGER.warn(
          "Not voting until the voters {} have answered: the log may be outdated, because {}",
          voters.getPeers().stream().filter(peer -> !hasReported(peer.nodeId())).toList(),
          store.getUnverifiedReason());
    }
  }

  void handleStatus(long nodeId, long term, Message.Status status) {
    if (isCaughtUp() || (hasReported(nodeId) && !answersClaim(status))) {
      return;
    }
    reports.put(nodeId, new Report(term, status, tickCount));
    if (!status.isVerified() || status.hasBeenUnverified()) {
      store.recordUnverifiedPeer();
    }
    if (!lifecycle.hasReached(VoterPhase.CONFIRMING)
        && store.getOutline().getLastId().isBefore(status.commitId())) {
      store.raiseVoteFloor(status.commitId());
    }
    boolean isNewer = votersLastId.isBefore(status.lastId()) || voters.getPeers().isEmpty();
    if (isNewer && !status.voters().getPeers().isEmpty() && !status.voters().equals(voters)) {
      voters = status.voters();
      raftTransport.sendToOthers(voters, createRequest());
    }
    votersLastId = Comparators.max(votersLastId, status.lastId());
    advancePhase();
  }

  /** Performs all transitions that the evidence permits. */
  void advancePhase() {
    VoterPhase phase = lifecycle.getVoterPhase();
    VoterPhase next = TrustPolicy.chooseVoterPhase(phase, createEvidence());
    if (next != phase) {
      enterPhase(next);
      advancePhase();
    }
  }

  private Message.StatusRequest createRequest() {
    return new Message.StatusRequest(incarnation, store.getKnownCommitId());
  }

  private boolean isCaughtUp() {
    return lifecycle.hasReached(VoterPhase.VOTING);
  }

  private void enterPhase(VoterPhase phase) {
    switch (phase) {
      case POLLING -> versions.dropClaim();
      case CLAIMING ->
          versions.claimGeneration(random.nextLong(1, Long.MAX_VALUE), this::requestStatuses);
      case CONFIRMING -> adoptHighestTerm();
      case CATCHING_UP -> {}
      case VOTING -> {
        if (!store.isVerified()) {
          LOGGER.info("The log is verified against the other voters");
          store.markVerified();
        }
      }
    }
    lifecycle.enterVoterPhase(phase);
  }

  private void adoptHighestTerm() {
    long term = findHighestTerm();
    if (term > store.getTerm()
        || (term == store.getTerm() && store.getState().votedNodeId() == DurableState.NO_VOTE)) {
      // A vote for itself, which it never counts, stands for the one it may have forgotten.
      store.setVote(term, selfNodeId);
    }
  }

  private PeerEvidence createEvidence() {
    return new PeerEvidence(
        store.isVerified(),
        classifyAnswers(),
        voters.containsNode(selfNodeId),
        tickCount >= Timing.STATUS_GRACE_TICKS,
        isUnconfirmedCopy()
            || (voters.containsOnlyNode(selfNodeId)
                && votersLastId.isBefore(store.getState().voteFloor())),
        hasUnknownVoters(),
        isSuspended(),
        isHistoryConfirmed.getAsBoolean(),
        !store.getOutline().getLastId().isBefore(findUndecidedId()));
  }

  /** See {@link AppliedLog#mayHaveUnknownMembers}. */
  private boolean isUnconfirmedCopy() {
    return mayHaveUnknownMembers && !store.isVerified() && voters.containsOnlyNode(selfNodeId);
  }

  private Answers classifyAnswers() {
    if (!voters.hasMajority(this::hasReported)) {
      return Answers.MINORITY;
    }
    if (voters.getPeers().stream().allMatch(peer -> hasReported(peer.nodeId()))) {
      return Answers.ALL;
    }
    return voters.hasMajority(this::hasVerifiedReport)
        ? Answers.VERIFIED_MAJORITY
        : Answers.MAJORITY;
  }

  /** A removed voter has released its entries. Its floor shows that there are later voters. */
  private boolean hasUnknownVoters() {
    return reports.values().stream()
        .map(Report::status)
        .anyMatch(status ->
            status.voters().getPeers().isEmpty() && votersLastId.isBefore(status.voteFloor()));
  }

  private boolean isSuspended() {
    return versions.hasClaim()
        ? versions.getAnnouncedVersion().equals(DiskVersion.NONE)
        : isMarkingUnverified || tickCount < earliestClaimTick;
  }

  private boolean hasReported(long nodeId) {
    Report report = reports.get(nodeId);
    return nodeId == selfNodeId || (report != null && answersClaim(report.status()));
  }

  /** Once there is a claim, only the answers to it count. */
  private boolean answersClaim(Message.Status status) {
    return !versions.hasClaim() || versions.isClaimedWith(status.claimToken());
  }

  private boolean hasVerifiedReport(long nodeId) {
    Report report = reports.get(nodeId);
    return report != null && answersClaim(report.status()) && report.status().isVerified();
  }

  private long findHighestTerm() {
    return reports.values().stream().mapToLong(Report::term).max().orElse(0);
  }

  /** Returns the last entry that may be committed although no voter knows that. */
  private EntryId findUndecidedId() {
    long highestTerm = findHighestTerm();
    EntryId lastId = EntryId.NONE;
    for (Peer voter : voters.getPeers()) {
      Report report = reports.get(voter.nodeId());
      if (report == null) {
        continue;
      }
      Message.Status status = report.status();
      if (status.isLeader()
          && report.term() == highestTerm
          && status.commitId().term() == highestTerm) {
        return status.commitId();
      }
      lastId = Comparators.max(lastId, status.lastId());
    }
    return lastId;
  }
}
