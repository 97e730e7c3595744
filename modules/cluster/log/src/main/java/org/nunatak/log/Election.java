package org.nunatak.log;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.nunatak.rpc.Peer;

/** A member's part in elections, as candidate and as voter. A pre-vote precedes each election. */
final class Election {
  /** Receives the role changes that elections cause. */
  interface Listener {
    /** The member has entered a new term as a candidate. */
    void onCandidacy();

    void onElected();

    /** Returns whether the member may support a candidate whose log ends at {@code lastId}. */
    boolean allowsCandidate(EntryId lastId);

    /** Returns the ticks since the leader's last message, or the maximum if none is expected. */
    long getLeaderSilentTicks();
  }

  private enum Phase {
    IDLE,
    PRE_VOTE,
    /** The member's vote, for itself or another, is not durable yet. */
    SYNCING,
    VOTE
  }

  private final LogStore store;
  private final RaftTransport raftTransport;
  private final RandomGenerator random;
  private final Listener listener;
  private final long selfNodeId;
  private final Set<Long> grantingNodeIds = new HashSet<>();
  private Set<Long> preferredIds = Set.of();
  private Phase phase = Phase.IDLE;
  private int remainingTicks;
  private long requestAgeTicks;
  private int retryTicks = Timing.ELECTION_RETRY_TICKS;

  Election(LogStore store, RaftTransport raftTransport, RandomGenerator random, Listener listener) {
    this.store = store;
    this.raftTransport = raftTransport;
    this.random = random;
    this.listener = listener;
    selfNodeId = raftTransport.getSelf().nodeId();
  }

  /** Ends any candidacy, and starts none for {@code tickCount} plus a random part. */
  void postpone(int tickCount) {
    phase = Phase.IDLE;
    setTimer(tickCount);
  }

  /** Ends any candidacy. Only a leader or a vote, also an unfinished one, resets the timer. */
  void abandonCandidacy() {
    if (phase == Phase.SYNCING) {
      // The others have begun a later term within one sync, and would do so again and again.
      prolongElections();
    }
    phase = Phase.IDLE;
  }

  void handleLeaderContact() {
    retryTicks = Timing.ELECTION_RETRY_TICKS;
    scheduleCandidacy(Timing.ELECTION_TICKS);
  }

  /** Ends any candidacy, and starts one after {@code tickCount}, or later unless preferred. */
  void scheduleCandidacy(int tickCount) {
    phase = Phase.IDLE;
    int jitterTicks =
        preferredIds.isEmpty() ? Timing.ELECTION_JITTER_TICKS : Timing.PREFERRED_JITTER_TICKS;
    int delayTicks =
        preferredIds.contains(selfNodeId) ? 0 : Timing.ELECTION_JITTER_TICKS - jitterTicks;
    setTimer(tickCount + delayTicks, jitterTicks);
  }

  Set<Long> getPreferredLeaders() {
    return preferredIds;
  }

  void setPreferredLeaders(Set<Long> nodeIds) {
    preferredIds = nodeIds;
  }

  void handleTick() {
    requestAgeTicks++;
    remainingTicks = Math.max(0, remainingTicks - 1);
    if (remainingTicks == 0 && phase != Phase.SYNCING && isEligible()) {
      setTimer(Timing.ELECTION_RETRY_TICKS);
      requestVotes(Phase.PRE_VOTE);
    }
  }

  /** Starts an election in the next term, if this member is eligible. */
  void startElection() {
    if (!isEligible()) {
      return;
    }
    store.setVote(store.getTerm() + 1, selfNodeId);
    listener.onCandidacy();
    runAfterVoteSync(() -> {
      // Voters sync before they answer, so slow disks need longer elections.
      prolongElections();
      requestVotes(Phase.VOTE);
    });
  }

  private void prolongElections() {
    retryTicks = Math.min(retryTicks * 2, Timing.MAX_RETRY_TICKS);
    setTimer(retryTicks);
  }

  /** Handles a request from the current term. */
  void handleVoteRequest(Peer candidate, Message.VoteRequest request) {
    if (request.lastId().isBefore(store.getOutline().getLastId())
        || !listener.allowsCandidate(request.lastId())) {
      return;
    }
    long term = store.getTerm();
    Message.Vote vote = new Message.Vote(request.isPreVote(), term);
    long votedNodeId = store.getState().votedNodeId();
    if (request.isPreVote()) {
      // An election that is under way gets the time to finish.
      if (phase == Phase.IDLE || phase == Phase.PRE_VOTE) {
        // Of two simultaneous candidates one withdraws, so that they do not split the vote.
        if (store.getOutline().getLastId().isBefore(request.lastId())
            || selfNodeId < candidate.nodeId()) {
          abandonCandidacy();
        }
        // A grant could overtake the request of this tick, which makes the other one withdraw.
        if (phase == Phase.IDLE || requestAgeTicks > 0) {
          raftTransport.send(candidate, vote);
        }
      }
    } else if (votedNodeId == DurableState.NO_VOTE || votedNodeId == candidate.nodeId()) {
      store.setVote(term, candidate.nodeId());
      runAfterVoteSync(() -> {
        postpone(Timing.ELECTION_TICKS);
        raftTransport.send(candidate, vote);
      });
    }
  }

  void handleVote(long nodeId, Message.Vote vote) {
    if (vote.requestTerm() == store.getTerm()
        && phase == (vote.isPreVote() ? Phase.PRE_VOTE : Phase.VOTE)) {
      addGrantedVote(nodeId);
    }
  }

  /** Runs {@code action} once the vote is durable, unless the election has ended by then. */
  private void runAfterVoteSync(Runnable action) {
    long term = store.getTerm();
    phase = Phase.SYNCING;
    store.runAfterSync(() -> {
      if (phase == Phase.SYNCING && store.getTerm() == term) {
        action.run();
      }
    });
  }

  private boolean isEligible() {
    LogOutline outline = store.getOutline();
    return outline.getVoters().containsNode(selfNodeId)
        && listener.allowsCandidate(outline.getLastId());
  }

  private void setTimer(int tickCount) {
    setTimer(tickCount, Timing.ELECTION_JITTER_TICKS);
  }

  private void setTimer(int tickCount, int jitterTicks) {
    // A member that is replaying its log after a restart lets the others go first.
    remainingTicks =
        tickCount
            + (store.isReplaying() ? Timing.ELECTION_TICKS : 0)
            + random.nextInt(jitterTicks + 1);
  }

  private void requestVotes(Phase newPhase) {
    phase = newPhase;
    requestAgeTicks = 0;
    grantingNodeIds.clear();
    LogOutline outline = store.getOutline();
    raftTransport.sendToOthers(
        outline.getVoters(),
        new Message.VoteRequest(
            phase == Phase.PRE_VOTE, outline.getLastId(), listener.getLeaderSilentTicks()));
    addGrantedVote(selfNodeId);
  }

  private void addGrantedVote(long nodeId) {
    grantingNodeIds.add(nodeId);
    if (!store.getOutline().getVoters().hasMajority(grantingNodeIds::contains)) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      startElection();
    } else {
      handleLeaderContact();
      listener.onElected();
    }
  }
}
