package org.nunatak.log;

import com.google.common.collect.Comparators;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.nunatak.rpc.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted member from acting on a disk that was rolled back, or beside a copy of it.
 *
 * <p>The member takes part in nothing until it has the status of all other voters. If its log is
 * verified (see {@link IntegrityFiles}), and no voter knows a later {@link DiskVersion} of it, a
 * majority suffices after a grace period. It then claims a new generation and asks again: a voter
 * that answers the claim ignores every other process with this node ID from then on. It then adopts
 * the highest term, without a vote in it. It supports no candidate, itself included, that lacks an
 * entry which it may once have acknowledged: one that any voter knows to be committed or, while
 * there is no leader to decide, any that a voter holds.
 */
final class RollbackGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackGuard.class);

  private record Report(long term, Message.Status status, long tick) {}

  private final LogStore store;
  private final VersionTable versions;
  private final RaftTransport raftTransport;
  private final RandomGenerator random;
  private final long selfNodeId;
  private final Map<Long, Report> reports = new TreeMap<>();
  private Voters voters;
  private EntryId votersLastId;
  private long incarnation;
  private long tickCount;
  private long earliestClaimTick;
  private boolean isMarkingUnverified;
  private volatile boolean isAdmitted;
  private boolean isCaughtUp;

  RollbackGuard(
      LogStore store,
      VersionTable versions,
      RaftTransport raftTransport,
      RandomGenerator random,
      long incarnation) {
    this.store = store;
    this.versions = versions;
    this.random = random;
    this.raftTransport = raftTransport;
    this.incarnation = incarnation;
    selfNodeId = raftTransport.getSelf().nodeId();
    voters = store.getOutline().getVoters();
    votersLastId = store.getOutline().getLastId();
  }

  /** Returns whether the member may handle Raft messages. */
  boolean isAdmitted() {
    return isAdmitted;
  }

  /** Returns whether the log again has every committed entry that the member acknowledged. */
  boolean hasRecoveredEntries() {
    return isCaughtUp && !store.getOutline().getLastId().isBefore(store.getState().voteFloor());
  }

  boolean isPolling() {
    return !isCaughtUp && !voters.getPeers().isEmpty();
  }

  /** Stops polling, once the vote floor covers all that the member ever acknowledged. */
  void stopPolling() {
    isCaughtUp = true;
    if (!store.isVerified()) {
      LOGGER.info("The log is verified against the other voters");
      store.markVerified();
    }
  }

  /** Starts over as after a restart, because another process has claimed this node ID. */
  void restartPolling(long newIncarnation) {
    isAdmitted = false;
    isCaughtUp = false;
    versions.dropClaim();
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
    return isAdmitted
        && !lastId.isBefore(store.getState().voteFloor())
        && (isCaughtUp || !lastId.isBefore(findUndecidedId()));
  }

  void requestStatuses() {
    raftTransport.sendToOthers(voters, createRequest());
    updateState();
  }

  /** Asks the sender of an ignored message, who may know voters that this member does not. */
  void requestStatus(Peer peer) {
    if (!hasReported(peer.nodeId())) {
      raftTransport.send(peer, createRequest());
    }
  }

  void handleTick() {
    if (!isCaughtUp && ++tickCount % Timing.STATUS_PERIOD_TICKS == 0) {
      if (store.isVerified()) {
        reports.values().removeIf(report -> tickCount - report.tick() > Timing.STATUS_EXPIRY_TICKS);
      } else if (!isAdmitted
          && tickCount % Timing.WAIT_WARNING_TICKS == Timing.STATUS_GRACE_TICKS) {
        LOGGER.warn(
            "Not voting until the voters {} have answered: the log may be outdated, because {}",
            voters.getPeers().stream().filter(peer -> !hasReported(peer.nodeId())).toList(),
            store.getUnverifiedReason());
      }
      requestStatuses();
    }
  }

  void handleStatus(long nodeId, long term, Message.Status status) {
    if (isCaughtUp || (hasReported(nodeId) && !answersClaim(status))) {
      return;
    }
    reports.put(nodeId, new Report(term, status, tickCount));
    if (!isAdmitted && store.getOutline().getLastId().isBefore(status.commitId())) {
      store.raiseVoteFloor(status.commitId());
    }
    boolean isNewer = votersLastId.isBefore(status.lastId()) || voters.getPeers().isEmpty();
    if (isNewer && !status.voters().getPeers().isEmpty() && !status.voters().equals(voters)) {
      voters = status.voters();
      raftTransport.sendToOthers(voters, createRequest());
    }
    votersLastId = Comparators.max(votersLastId, status.lastId());
    updateState();
  }

  private Message.StatusRequest createRequest() {
    return new Message.StatusRequest(incarnation, store.getKnownCommitId());
  }

  private void updateState() {
    if (!versions.hasClaim()) {
      if (!isMarkingUnverified && tickCount >= earliestClaimTick && hasRequiredReports()) {
        versions.claimGeneration(random.nextLong(1, Long.MAX_VALUE), this::requestStatuses);
      }
    } else if (!isAdmitted
        && !versions.getAnnouncedVersion().equals(DiskVersion.NONE)
        && hasRequiredReports()) {
      long term = findHighestTerm();
      if (term > store.getTerm()
          || (term == store.getTerm() && store.getState().votedNodeId() == DurableState.NO_VOTE)) {
        // A vote for itself, which it never counts, stands for the one it may have forgotten.
        store.setVote(term, selfNodeId);
      }
      isAdmitted = true;
    }
    if (isAdmitted
        && voters.hasMajority(this::hasReported)
        && !store.getOutline().getLastId().isBefore(findUndecidedId())) {
      stopPolling();
    }
  }

  private boolean hasRequiredReports() {
    if (!voters.hasMajority(this::hasReported)) {
      return false;
    }
    // A partial copy of the log may end before the other voters joined. They will call this member.
    if (voters.containsOnlyNode(selfNodeId)
        && votersLastId.isBefore(store.getState().voteFloor())) {
      return false;
    }
    boolean hasAllReports = voters.getPeers().stream().allMatch(peer -> hasReported(peer.nodeId()));
    if (store.isVerified()) {
      return hasAllReports || tickCount >= Timing.STATUS_GRACE_TICKS;
    }
    // A removed voter has released its entries. Its floor shows that there are later voters.
    if (reports.values().stream()
        .anyMatch(report ->
            report.status().voters().getPeers().isEmpty()
                && votersLastId.isBefore(report.status().voteFloor()))) {
      return false;
    }
    // A silent voter may be a leader or candidate that still counts this member's lost answer.
    return hasAllReports
        || (!voters.containsNode(selfNodeId) && voters.hasMajority(this::hasVerifiedReport));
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
