package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.snapshot.SnapshotDelegate;
import org.nunatak.sequencer.snapshot.SnapshotIssuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link SnapshotIssuer} to the log and the network, and starts delegations. */
public final class SnapshotCoordinator implements SnapshotIssuer.Host {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCoordinator.class);

  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration DELEGATION_INTERVAL = Duration.ofSeconds(1);

  /** The leader delegates once its entries would fill this many rounds per second. */
  private static final int DELEGATION_ROUND_RATE = 10;

  private final Transport transport;
  private final LeaderContext context;
  private final Runnable progressListener;
  private final long term;
  private final SnapshotIssuer issuer;
  private long lastCheckNanos;
  private long lastCheckPosition;

  public SnapshotCoordinator(
      Transport transport, LeaderContext context, Runnable progressListener) {
    this.transport = transport;
    this.context = context;
    this.progressListener = progressListener;
    term = context.log().getTerm();
    lastCheckNanos = context.loop().getNanoTime();
    lastCheckPosition = getCommittedPosition();
    issuer = new SnapshotIssuer(this);
  }

  public SnapshotIssuer getIssuer() {
    return issuer;
  }

  /** Returns the leader's own offer. Thread-safe, so that a query does not queue behind commits. */
  public CompletableFuture<TermProbe.Offer> createOffer() {
    return issuer
        .issueSnapshot()
        .thenApply(snapshot ->
            createOffer(
                snapshot,
                issuer.isDelegating() ? TermProbe.Role.DELEGATING_LEADER : TermProbe.Role.LEADER));
  }

  private TermProbe.Offer createOffer(long snapshot, TermProbe.Role role) {
    return new TermProbe.Offer(
        term, snapshot, context.log().getLatestVoters(), context.nodes().getLeaderId(), role);
  }

  public void tick() {
    issuer.sendUpdates();
    long elapsedNanos = context.loop().getNanoTime() - lastCheckNanos;
    if (elapsedNanos < DELEGATION_INTERVAL.toNanos()) {
      return;
    }

    double entryRate = (getCommittedPosition() - lastCheckPosition) * 1e9 / elapsedNanos;
    lastCheckNanos += elapsedNanos;
    lastCheckPosition = getCommittedPosition();
    List<Peer> followers =
        context.log().getLatestVoters().stream()
            .filter(peer -> peer.nodeId() != context.nodes().getLeaderId())
            .toList();
    // A single follower is no majority.
    if (!issuer.isDelegating()
        && followers.size() > 1
        && context.getState().getNodes().size() > context.settings().relayThreshold()
        && entryRate > DELEGATION_ROUND_RATE * context.settings().directRoundSize()
        && !context.log().hasJointVoters()) {
      LOGGER.info("delegating snapshots to {}", followers);
      issuer.startDelegation(followers);
    }
  }

  @Override
  public long getCommittedPosition() {
    return context.committedLog().getHead().position();
  }

  @Override
  public long getVoterChangeBound() {
    return context.log().getVoterChangeBound();
  }

  @Override
  public CompletableFuture<Long> sendUpdate(Peer delegate, long bootId, long snapshot) {
    SnapshotDelegate.Update update =
        new SnapshotDelegate.Update(bootId, createOffer(snapshot, TermProbe.Role.DELEGATE));
    return transport
        .call(delegate, SnapshotDelegate.UPDATE, update, UPDATE_TIMEOUT)
        .whenCompleteAsync((_, _) -> {}, context.loop());
  }

  @Override
  public void onProgress() {
    progressListener.run();
  }
}
