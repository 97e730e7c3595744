package org.nunatak.log;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.VerifiableFiles;

/**
 * This node's part in the replicated log of opaque payloads. Every node has one; it is passive
 * until the leader makes the node a member. Methods run on the log's event loop unless noted.
 *
 * <p>The log adds entries of its own, at the start of a leadership and for each change of voters.
 * They take a position and have an empty payload.
 */
public interface ReplicatedLog extends AutoCloseable, VerifiableFiles {
  /** Receives events on the log's event loop, never from inside a call to the log. */
  interface Listener {
    /**
     * Delivers committed entries in order, starting after each restart with the first retained one.
     * Delivery skips entries only by jumping to a position passed to {@link #truncateBefore}.
     */
    void onCommitted(List<LogEntry> entries);

    /** This node now leads, and every entry of earlier leaders has been delivered or is lost. */
    void onLeadershipGained();

    /**
     * This node no longer leads. Precedes the delivery of any entry of a later leader. Its
     * undelivered appends may or may not be committed.
     */
    void onLeadershipLost();

    /** {@link #getSyncedPosition} may have advanced without a delivery. */
    void onSynced();

    /** {@link #readUndeliveredEntries} may have a new result without a delivery. */
    default void onWritten() {}

    /** Returns whether a follower whose disk is full refuses {@code payload}. */
    default boolean hasData(byte[] payload) {
      return true;
    }

    /** Returns what this node has stored of the committed entries outside the log. Called once. */
    default AppliedLog getAppliedLog() {
      return AppliedLog.EMPTY;
    }
  }

  /**
   * Appends {@code payload} on the leader and returns its position. An entry is committed at that
   * position, after all earlier appends of this leadership, or not at all. Appends are batched.
   */
  long append(byte[] payload);

  /**
   * Returns the size of the entries that are in memory because they are not yet both committed and
   * locally durable. The caller of {@link #append} bounds it.
   */
  long getPendingBytes();

  /**
   * Returns the position through which this node has both delivered the entries and synced them to
   * its own log, or 0 if it holds none. Thread-safe.
   */
  long getSyncedPosition();

  /** Returns whether the scrub has found damaged entries that are still retained. Thread-safe. */
  boolean hasDamagedSegment();

  /**
   * Returns a term that is at least every term in which this node has voted, which is {@code
   * Long.MAX_VALUE} until a restarted node has ruled out a rollback. Thread-safe.
   */
  long getTerm();

  /**
   * Returns, by node ID, the latest generation that this node knows of each member, itself
   * included. A process with an earlier one has been replaced, and no longer speaks for its ID.
   * Thread-safe.
   */
  Map<Long, Long> getGenerations();

  /**
   * Returns the voters that are in effect, which may come from an uncommitted change. Of a joint
   * configuration, returns the old set: the next leader needs a majority of it. Thread-safe.
   */
  List<Peer> getLatestVoters();

  /**
   * Returns whether a joint configuration is in effect. The entry that ends it may commit without a
   * majority of {@link #getLatestVoters}.
   */
  boolean hasJointVoters();

  /** Returns a position after which this log has no entry that names voters. Thread-safe. */
  long getVoterChangeBound();

  /**
   * Returns false while this log may lack a committed entry that it had before a restart.
   * Thread-safe.
   */
  boolean hasRecoveredEntries();

  /**
   * Returns the position through which the files showed the log as committed when it was opened.
   */
  long getRecoveredCommitPosition();

  /**
   * Returns whether this run or an earlier one has found the log copied, restored, rolled back or
   * damaged.
   */
  boolean hasBeenUnverified();

  /** Returns whether {@link #hasBeenUnverified} held for a voter that this run has polled. */
  boolean hasUnverifiedPeer();

  /** Durably resets {@link #hasBeenUnverified}, unless the log is still unverified. */
  void clearUnverifiedHistory();

  /** Returns the first retained position. Thread-safe. */
  long getFirstPosition();

  /** Returns whether the entry before the first retained one has these values. Thread-safe. */
  boolean isLastReleased(long position, long hash);

  /**
   * Reads delivered entries from {@code position}: at least one if there is one, then up to {@code
   * byteLimit}. Returns none if {@code position} is not retained. Recent entries come from memory.
   * Thread-safe.
   */
  List<LogEntry> read(long position, int byteLimit);

  /**
   * Returns at most one batch of the entries after the delivered ones, from the rounds that have
   * started. A later leader may replace them.
   */
  List<LogEntry> readUndeliveredEntries();

  /** Returns whether this node leads and has appended entries that wait for their round. */
  boolean hasPendingRound();

  /**
   * Releases the local entries before {@code position}, which must have been delivered. Every
   * member calls this.
   */
  void truncateBefore(long position);

  /**
   * Returns the committed voters as far as this member knows: the old ones until a change is
   * complete.
   */
  List<Peer> getVoters();

  /**
   * Makes the leader converge on {@code voters}, one safe step at a time. A new voter first copies
   * all retained entries. A leader that is not among them transfers its leadership. The target
   * lasts for the current leadership; other nodes ignore it.
   */
  void setTargetVoters(List<Peer> voters);

  /**
   * Makes concurrent appends of the current leadership share rounds that are at least {@code
   * interval} apart. Above the default, a round also announces the previous ones' commit.
   */
  void setRoundInterval(Duration interval);

  /** Hands the leadership, if this node has it, to another voter. */
  CompletableFuture<Void> transferLeadership(ElectionCause cause);

  /** Names the voters that start an election first, and that a leader prefers as its successor. */
  void setPreferredLeaders(Set<Long> nodeIds);

  /** On the leader, returns the cause of the election that it won. */
  ElectionCause getElectionCause();

  @Override
  void close();
}
