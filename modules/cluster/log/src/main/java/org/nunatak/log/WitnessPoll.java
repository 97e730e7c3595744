package org.nunatak.log;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.nunatak.rpc.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted member out of Raft while any reachable node knows a committed entry that no
 * reachable voter has. The member may have acknowledged and lost that entry, and would otherwise
 * complete a majority that overwrites it. See journal/witness-poll.md.
 *
 * <p>The member asks all nodes for their last committed entry. For each one that its log lacks, it
 * needs a voter that has it. That voter names the entry's term, which gives the member a vote floor
 * and a term that excludes earlier leaders.
 *
 * <p>A member that is rolled back with its memory does not restart. So the members that need it for
 * a majority repeat the poll when it returns, and ignore it until then.
 */
final class WitnessPoll {
  /** The member that polls. */
  interface Owner {
    /** Returns whether only this poll still keeps the member out of Raft. */
    boolean hasVoterReports();

    /** See {@link StatusPoll#getKnownVoters}. */
    Voters getKnownVoters();

    /** The poll has raised the term, which ends the member's role. */
    void onTermRaised();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessPoll.class);
  private static final Duration CALL_TIMEOUT = Timing.TICK.multipliedBy(Timing.STATUS_GRACE_TICKS);

  private enum Phase {
    /** The node has no part in the log, so it asks nobody. */
    IDLE,
    POLLING,
    COMPLETE
  }

  private final LogStore store;
  private final RaftTransport raftTransport;
  private final AppliedLog appliedLog;
  private final Witness localWitness;
  private final Executor eventExecutor;
  private final Owner owner;
  private final long selfNodeId;
  private final Map<Long, Peer> peersByNodeId = new TreeMap<>();
  private final Set<Long> reportedNodeIds = new HashSet<>();

  /** The nodes that have sent a Raft message, and so may be voters that this log does not name. */
  private final Set<Long> senderNodeIds = new HashSet<>();

  /** The members whose return has caused the current poll. */
  private final Set<Long> returnedNodeIds = new HashSet<>();

  /** By node ID, the reports whose last entry is in the log of no voter that has answered. */
  private final Map<Long, Witness.Report> unmatchedReports = new TreeMap<>();

  /** By node ID, the missing entries of the last request that the node has answered. */
  private final Map<Long, List<Witness.CommittedEntry>> queriedEntries = new HashMap<>();

  private volatile Phase phase = Phase.IDLE;
  private EntryId lastMatchedId = EntryId.NONE;
  private long tickCount;

  /** See {@link AppliedLog#mayHaveLaterMembers}. */
  private boolean awaitsLaterMembers;

  /** The ticks since a majority of the voters was heard. Others may return along with those. */
  private long graceTickCount;

  /**
   * Creates an idle poll.
   *
   * @param eventExecutor runs the answers on the event loop
   */
  WitnessPoll(
      LogStore store,
      RaftTransport raftTransport,
      AppliedLog appliedLog,
      Executor eventExecutor,
      Owner owner) {
    this.store = store;
    this.raftTransport = raftTransport;
    this.appliedLog = appliedLog;
    this.eventExecutor = eventExecutor;
    this.owner = owner;
    selfNodeId = raftTransport.getSelf().nodeId();
    awaitsLaterMembers = appliedLog.mayHaveLaterMembers();
    localWitness = new Witness(store, appliedLog, selfNodeId);
  }

  /** Thread-safe. */
  boolean isComplete() {
    return phase == Phase.COMPLETE;
  }

  boolean isPolling() {
    return phase == Phase.POLLING;
  }

  /** Includes the sender of a Raft message, and starts the poll if this node was passive. */
  void addSender(Peer sender) {
    if (!isComplete()) {
      senderNodeIds.add(sender.nodeId());
      peersByNodeId.replace(sender.nodeId(), sender);
      addPeer(sender);
      advancePhase();
    }
  }

  /** Asks all nodes again, because {@code sender} has returned and may have lost entries. */
  void repeatPoll(Peer sender) {
    if (returnedNodeIds.add(sender.nodeId())) {
      phase = Phase.IDLE;
      peersByNodeId.clear();
      reportedNodeIds.clear();
      queriedEntries.clear();
      tickCount = 0;
      graceTickCount = 0;
      addSender(sender);
    }
  }

  /** Returns whether the votes, entries and acknowledgements of a member must be ignored. */
  boolean isQuarantined(long nodeId) {
    return returnedNodeIds.contains(nodeId);
  }

  void handleTick() {
    if (isComplete()) {
      return;
    }
    Voters voters = store.getOutline().getVoters();
    if (owner.hasVoterReports()
        || voters.hasMajority(nodeId -> nodeId == selfNodeId || senderNodeIds.contains(nodeId))) {
      graceTickCount++;
    }
    advancePhase();
    if (isPolling() && ++tickCount % Timing.WITNESS_PERIOD_TICKS == 0) {
      sendRequests(nodeId -> !reportedNodeIds.contains(nodeId) || mayHaveMatch(nodeId));
    }
    if (tickCount % Timing.WAIT_WARNING_TICKS == Timing.STATUS_GRACE_TICKS) {
      logMissingEntry();
    }
  }

  private void advancePhase() {
    if (phase == Phase.IDLE) {
      phase = Phase.POLLING;
      peersByNodeId.put(selfNodeId, raftTransport.getSelf());
      addReport(selfNodeId, localWitness.createReport(createRequest()));
      appliedLog.listMembers().forEach(this::addPeer);
      store.getOutline().getVoters().getPeers().forEach(this::addPeer);
    }
    if (awaitsLaterMembers) {
      appliedLog.listMembers().forEach(this::addPeer);
    }
    // The leader judges a node whose positions have been used again. During a repeated poll,
    // this log may receive a missing entry from a leader that is not quarantined.
    unmatchedReports
        .values()
        .removeIf(report ->
            report.excludesSender()
                || appliedLog.isOverwritten(report.appliedEnd())
                || localWitness.findCoveringId(report.lastEntry()) != null);
    if (unmatchedReports.isEmpty()
        && owner.hasVoterReports()
        && (graceTickCount >= Timing.STATUS_GRACE_TICKS
            || (reportedNodeIds.containsAll(peersByNodeId.keySet()) && !awaitsLaterMembers)
            || (!returnedNodeIds.isEmpty() && hasRedundantMajority()))) {
      completePoll();
    }
  }

  /** Returns whether the voters that have answered are a majority without any one of them. */
  private boolean hasRedundantMajority() {
    Voters voters = store.getOutline().getVoters();
    return reportedNodeIds.stream()
        .allMatch(excludedId ->
            voters.hasMajority(nodeId -> nodeId != excludedId && reportedNodeIds.contains(nodeId)));
  }

  private void addPeer(Peer peer) {
    if (peersByNodeId.putIfAbsent(peer.nodeId(), peer) == null) {
      sendRequest(peer);
    }
  }

  private boolean mayHaveMatch(long nodeId) {
    return !unmatchedReports.isEmpty()
        && nodeId != selfNodeId
        && (senderNodeIds.contains(nodeId) || owner.getKnownVoters().containsNode(nodeId));
  }

  private void sendRequests(LongPredicate isReceiver) {
    peersByNodeId.values().stream()
        .filter(peer -> isReceiver.test(peer.nodeId()))
        .forEach(this::sendRequest);
  }

  private void sendRequest(Peer peer) {
    Witness.Request request = createRequest();
    raftTransport
        .callWitness(peer, request, CALL_TIMEOUT)
        .thenAccept(
            report -> eventExecutor.execute(() -> handleReport(peer.nodeId(), request, report)));
  }

  private Witness.Request createRequest() {
    return new Witness.Request(
        appliedLog.getEnd(),
        unmatchedReports.values().stream().map(Witness.Report::lastEntry).distinct().toList());
  }

  private void handleReport(long nodeId, Witness.Request request, Witness.Report report) {
    if (isPolling()) {
      queriedEntries.put(nodeId, request.missingEntries());
      report.matches().forEach(this::applyMatch);
      addReport(nodeId, report);
      advancePhase();
    }
  }

  /** Only a node's first report counts, since later commits do not depend on the previous run. */
  private void addReport(long nodeId, Witness.Report report) {
    if (reportedNodeIds.add(nodeId)) {
      if (localWitness.findCoveringId(report.lastEntry()) == null) {
        unmatchedReports.put(nodeId, report);
      }
      report.members().forEach(this::addPeer);
      if (reportedNodeIds.containsAll(peersByNodeId.keySet())) {
        sendRequests(this::mayHaveMatch);
      }
    }
  }

  private void applyMatch(Witness.Match match) {
    if (unmatchedReports.values().removeIf(report -> report.lastEntry().equals(match.entry()))) {
      lastMatchedId = Comparators.max(lastMatchedId, match.id());
    }
  }

  private void completePoll() {
    store.raiseVoteFloor(lastMatchedId);
    if (store.getTerm() < lastMatchedId.term()) {
      // A vote for itself, which it never counts, stands for the one it may have forgotten.
      store.setVote(lastMatchedId.term(), selfNodeId);
      owner.onTermRaised();
    }
    lastMatchedId = EntryId.NONE;
    returnedNodeIds.clear();
    senderNodeIds.clear();
    awaitsLaterMembers = false;
    phase = Phase.COMPLETE;
  }

  /** Returns whether each voter that has answered at all has answered for {@code entry} too. */
  private boolean isQueriedEverywhere(Voters voters, Witness.CommittedEntry entry) {
    return queriedEntries.entrySet().stream()
        .allMatch(
            query -> !voters.containsNode(query.getKey()) || query.getValue().contains(entry));
  }

  /** Until the voters have answered, nothing suggests that they lack an entry. */
  private void logMissingEntry() {
    Voters voters = owner.getKnownVoters();
    if (!voters.containsNode(selfNodeId) || !voters.hasMajority(reportedNodeIds::contains)) {
      return;
    }
    unmatchedReports.entrySet().stream()
        .filter(entry -> isQueriedEverywhere(voters, entry.getValue().lastEntry()))
        .max(Comparator.comparingLong(entry -> entry.getValue().lastEntry().position()))
        .ifPresent(entry ->
            LOGGER.error(
                "Not voting: {} knows that position {} is committed, but no reachable log voter has"
                    + " that entry, and this log ends at {}. Start all of the voters {}. If none of"
                    + " them has the entry, stop all nodes and run 'nunatak recover'",
                Objects.toString(peersByNodeId.get(entry.getKey()), "a former member"),
                entry.getValue().lastEntry().position(),
                store.getOutline().getLastPosition(),
                voters));
  }
}
