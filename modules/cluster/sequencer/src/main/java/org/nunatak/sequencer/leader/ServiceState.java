package org.nunatak.sequencer.leader;

import java.time.Duration;
import java.util.List;
import org.nunatak.log.ElectionCause;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leadership serves. It first polls all nodes, and serves nothing once one of
 * them has applied an entry that this log lacks.
 *
 * <p>Writes always wait for the reports of more than half of all nodes. Queries wait for them only
 * up to {@link #POLL_TIMEOUT}, unless this log comes from restored files. Unless the voters rule
 * out an incomplete predecessor, both first wait up to that timeout for all nodes.
 */
public final class ServiceState {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceState.class);

  /** After this time another voter gets its turn, and the node with more entries may be gone. */
  private static final Duration INCOMPLETE_HANDOVER_DELAY = Duration.ofSeconds(10);

  /** Longer than the silence after which a node no longer counts toward a write's majority. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private enum Phase {
    POLLING,
    /** Like {@link #POLLING}, but the timeout leads to {@link #AWAITING_MAJORITY}. */
    POLLING_AFTER_RESTORE,
    AWAITING_MAJORITY,
    ACTIVE,
    /** A node has applied an entry that this log lacks. */
    INCOMPLETE,
    ENDED
  }

  private final LeaderContext context;
  private final Transport transport;
  private final IncompleteLogPoll incompleteLogPoll;
  private final long term;
  private final long timelinePosition;
  private volatile Phase phase;
  private long phaseStartNanos;
  private int confirmingVoterCount;
  private boolean hasPollTimedOut;

  /**
   * Starts the poll.
   *
   * @param isLogRestored whether the log was unverified, and no leader has served since
   * @param timelinePosition the record of a new timeline, before whose commit the poll does not
   *     end, or 0
   */
  public ServiceState(
      Transport transport,
      LeaderContext context,
      boolean isLogRestored,
      IncompleteLogPoll incompleteLogPoll,
      long timelinePosition) {
    this.incompleteLogPoll = incompleteLogPoll;
    this.transport = transport;
    term = context.log().getTerm();
    this.timelinePosition = timelinePosition;
    this.context = context;
    phase = isLogRestored ? Phase.POLLING_AFTER_RESTORE : Phase.POLLING;
    phaseStartNanos = context.loop().getNanoTime();
  }

  /** Thread-safe. */
  public boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  public boolean isIncomplete() {
    return phase == Phase.INCOMPLETE;
  }

  public boolean hasEnded() {
    return phase == Phase.ENDED;
  }

  /** Throws unless the leadership serves requests. */
  public void checkActive() {
    if (phase == Phase.AWAITING_MAJORITY) {
      throw new StoreException(StoreException.Code.UNAVAILABLE, describePoll());
    } else if (!isActive() || !context.voterClocks().hasSampledMajority()) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the leader does not serve yet");
    }
  }

  /**
   * Throws unless {@code peer} may join now. The poll admits a member on a new address, and a new
   * node on a member's address: that member cannot report otherwise.
   */
  public void checkJoinable(Peer peer) {
    if (!isPolling()
        || context.getState().getNodes().stream()
            .map(NodeInfo::peer)
            .noneMatch(member ->
                member.nodeId() == peer.nodeId()
                    || member.withoutNodeId().equals(peer.withoutNodeId()))) {
      checkActive();
    }
  }

  /** Ends the poll if enough nodes have reported, and returns whether it did. */
  public boolean tryActivate() {
    if (!isPolling() || !isTimelineCommitted() || !hasEnoughReports()) {
      return false;
    }
    enterPhase(Phase.ACTIVE);
    return true;
  }

  /** Stops serving, because a node has applied an entry at {@code position} that the log lacks. */
  public void markIncomplete(long position) {
    if (!isIncomplete()) {
      enterPhase(Phase.INCOMPLETE);
      notifyVoters();
      context.log().getLatestVoters().forEach(voter -> probeVoter(voter, position));
    }
  }

  private void notifyVoters() {
    context
        .log()
        .getLatestVoters()
        .forEach(voter -> transport.send(voter, IncompleteLogNotices.METHOD, term));
  }

  /**
   * Reports the loss once a majority of the voters has no later term. Until then the node may have
   * applied the entries of a successor that this leader does not know of, as after a pause.
   */
  private void probeVoter(Peer voter, long position) {
    if (!isIncomplete()) {
      return;
    }
    Runnable retry =
        () -> context.loop().schedule(PROBE_INTERVAL, () -> probeVoter(voter, position));
    Futures.onCompletion(
        transport.call(voter, TermProbe.METHOD, Empty.INSTANCE, POLL_TIMEOUT),
        context.loop(),
        probe -> {
          if (!isIncomplete() || probe.term() > term) {
            retry.run();
          } else if (++confirmingVoterCount == context.log().getLatestVoters().size() / 2 + 1) {
            LOGGER.error(
                "serving nothing: a node has applied an entry at position {} that this log lacks. To continue"
                    + " from the replicas, stop all nodes and run 'nunatak recover'; to discard its"
                    + " commits, stop that node",
                position);
          }
        },
        _ -> retry.run());
  }

  public void markEnded() {
    enterPhase(Phase.ENDED);
  }

  public void handleTick() {
    long elapsedNanos = context.loop().getNanoTime() - phaseStartNanos;
    if (isIncomplete()) {
      // A voter may have missed the earlier notices, or restarted.
      notifyVoters();
    } else if (isPolling() && !hasPollTimedOut) {
      hasPollTimedOut = elapsedNanos > POLL_TIMEOUT.toNanos();
      if (hasPollTimedOut) {
        tryActivate();
      } else {
        incompleteLogPoll.requestNotices();
      }
    }
    if (phase == Phase.POLLING && isTimelineCommitted() && elapsedNanos > POLL_TIMEOUT.toNanos()) {
      LOGGER.warn("serving only queries: {}", describePoll());
      enterPhase(Phase.ACTIVE);
    } else if (phase == Phase.POLLING_AFTER_RESTORE && elapsedNanos > POLL_TIMEOUT.toNanos()) {
      LOGGER.warn("serving nothing, because the log was copied or restored: {}", describePoll());
      enterPhase(Phase.AWAITING_MAJORITY);
    } else if (isIncomplete() && elapsedNanos > INCOMPLETE_HANDOVER_DELAY.toNanos()) {
      context.log().transferLeadership(ElectionCause.INCOMPLETE_LOG);
    }
  }

  private void enterPhase(Phase newPhase) {
    phase = newPhase;
    phaseStartNanos = context.loop().getNanoTime();
  }

  private boolean isPolling() {
    return switch (phase) {
      case POLLING, POLLING_AFTER_RESTORE, AWAITING_MAJORITY -> true;
      case ACTIVE, INCOMPLETE, ENDED -> false;
    };
  }

  private boolean isTimelineCommitted() {
    return context.committedLog().getHead().position() >= timelinePosition;
  }

  private boolean hasEnoughReports() {
    return context.nodes().isMajority(this::hasReported)
        && (hasPollTimedOut
            || incompleteLogPoll.excludesNotice()
            || context.getState().getNodes().stream()
                .allMatch(node -> hasReported(node.getNodeId())));
  }

  private boolean hasReported(long nodeId) {
    return context.nodes().getProgress(nodeId) != null;
  }

  private String describePoll() {
    List<NodeInfo> members = context.getState().getNodes();
    return "the leader waits for more than half of all %d nodes, and has heard from %d"
        .formatted(
            members.size(), members.stream().filter(node -> hasReported(node.getNodeId())).count());
  }
}
