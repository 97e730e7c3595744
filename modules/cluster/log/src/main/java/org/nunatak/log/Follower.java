package org.nunatak.log;

import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DivergenceException;

/** A member's side of replication from one leader in one term. */
final class Follower {
  private final LogStore store;
  private final RaftTransport raftTransport;
  private final Peer leader;
  private final long incarnation;
  private long epoch;

  private long leaderCommitPosition;

  /** The position through which the log is known to equal the leader's. */
  private long receivedPosition;

  private long acknowledgedPosition;

  Follower(LogStore store, RaftTransport raftTransport, Peer leader, long incarnation) {
    this.store = store;
    this.raftTransport = raftTransport;
    this.leader = leader;
    this.incarnation = incarnation;
  }

  Peer getLeader() {
    return leader;
  }

  void handleAppend(Message.Append append) {
    epoch = Math.max(epoch, append.epoch());
    LogOutline outline = store.getOutline();
    EntryId previousId = append.previousId();
    // Released entries are committed, and so equal the leader's.
    boolean isAttached =
        previousId.position() < outline.getBasePosition() || outline.containsId(previousId);
    boolean lacksVoters = outline.getVoters().getPeers().isEmpty();
    if (append.base() != null && (!isAttached || lacksVoters)) {
      if (!lacksVoters) {
        store.checkReplaceable(previousId);
      }
      forbidSoleLeadership(append.base().voters(), append);
      store.resetEntries(append.base());
    } else if (!isAttached) {
      raftTransport.send(
          leader, new Message.Rejection(append.epoch(), suggestNextPosition(previousId)));
      return;
    }
    forbidSoleLeadership(
        outline.getVotersAt(Math.max(previousId.position(), outline.getBasePosition())), append);
    append.entries().forEach(this::addEntry);
    receivedPosition = Math.max(receivedPosition, previousId.position() + append.entries().size());
    advanceCommitPosition(append.commitPosition());
    if (receivedPosition <= store.getSyncedPosition()) {
      sendAcknowledgement();
    }
  }

  void handleHeartbeat(Message.Heartbeat heartbeat) {
    epoch = Math.max(epoch, heartbeat.epoch());

    advanceCommitPosition(heartbeat.commitPosition());
    if (heartbeat.needsAcknowledgement()) {
      sendAcknowledgement();
    }
  }

  void handleSync() {
    if (getDurablePosition() > acknowledgedPosition) {
      sendAcknowledgement();
    }
  }

  /**
   * Raises the vote floor past each part of {@code append} in which this member is the only voter.
   * The leader's log has later voters, but a copy that a crash ends there would not show that.
   */
  private void forbidSoleLeadership(Voters previousVoters, Message.Append append) {
    long selfNodeId = raftTransport.getSelf().nodeId();
    boolean isSoleVoter = previousVoters.containsOnlyNode(selfNodeId);
    EntryId lastSoleId = isSoleVoter ? append.previousId() : null;
    for (Entry entry : append.entries()) {
      if (entry.voters() != null) {
        isSoleVoter = entry.voters().containsOnlyNode(selfNodeId);
      }
      if (isSoleVoter) {
        lastSoleId = new EntryId(entry.term(), entry.position());
      }
    }
    if (lastSoleId != null) {
      store.raiseVoteFloor(new EntryId(lastSoleId.term(), lastSoleId.position() + 1));
    }
  }

  private void addEntry(Entry entry) {
    LogOutline outline = store.getOutline();
    if (entry.position() > outline.getLastPosition()) {
      if (!entry.followsHash(outline.getLastHash())) {
        throw new DivergenceException(
            "the leader's entry %d does not continue this log's hash chain"
                .formatted(entry.position()));
      }
      store.addEntry(entry);
    } else if (entry.position() > outline.getBasePosition()
        && outline.getId(entry.position()).term() != entry.term()) {
      store.addEntry(entry);
    }
  }

  /** Skips back to the end of the log, or over the whole conflicting term. */
  private long suggestNextPosition(EntryId previousId) {
    LogOutline outline = store.getOutline();
    if (previousId.position() > outline.getLastPosition()) {
      return outline.getLastPosition() + 1;
    }
    store.checkReplaceable(previousId);
    return Math.max(store.getCommitPosition() + 1, outline.findTermStart(previousId.position()));
  }

  private void advanceCommitPosition(long position) {
    leaderCommitPosition = Math.max(leaderCommitPosition, position);
    store.advanceCommitPosition(Math.min(leaderCommitPosition, receivedPosition));
  }

  private long getDurablePosition() {
    return Math.min(receivedPosition, store.getSyncedPosition());
  }

  private void sendAcknowledgement() {
    acknowledgedPosition = getDurablePosition();
    raftTransport.send(
        leader,
        new Message.Acknowledgement(
            epoch, incarnation, receivedPosition, acknowledgedPosition, store.isReplaying()));
  }
}
