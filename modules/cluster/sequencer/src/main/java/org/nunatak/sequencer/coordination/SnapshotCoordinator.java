package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.NodeTracker;
import org.nunatak.sequencer.snapshot.SnapshotDelegate;
import org.nunatak.sequencer.snapshot.SnapshotIssuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link SnapshotIssuer} to the log and the network, and chooses its delegate. */
public final class SnapshotCoordinator implements SnapshotIssuer.Host {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCoordinator.class);

  /** Commits wait for the delegate, so this bounds the stall that its failure causes. */
  private static final Duration UPDATE_TIMEOUT = Duration.ofMillis(100);

  private static final Duration DELEGATION_INTERVAL = Duration.ofSeconds(1);

  /** The leader delegates once its entries would fill this many rounds per second. */
  private static final int DELEGATION_ROUND_RATE = 10;

  private final Transport transport;
  private final LeaderContext context;
  private final Runnable progressListener;
  private final SlowNodeDetector slowNodes;
  private final long term;
  private final SnapshotIssuer issuer;
  private @Nullable Peer lastDelegate;
  private long lastCheckNanos;
  private long lastCheckPosition;

  public SnapshotCoordinator(
      Transport transport,
      LeaderContext context,
      SlowNodeDetector slowNodes,
      Runnable progressListener) {
    this.slowNodes = slowNodes;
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
        .thenApply(snapshot -> createOffer(snapshot, issuer.getDelegate(), false));
  }

  private TermProbe.Offer createOffer(long snapshot, @Nullable Peer delegate, boolean isDelegated) {
    return new TermProbe.Offer(
        term,
        snapshot,
        context.log().getLatestVoters(),
        context.nodes().getLeaderId(),
        delegate,
        isDelegated);
  }

  public void tick() {
    issuer.sendUpdate();
    long elapsedNanos = context.loop().getNanoTime() - lastCheckNanos;
    if (elapsedNanos < DELEGATION_INTERVAL.toNanos()) {
      return;
    }

    double entryRate = (getCommittedPosition() - lastCheckPosition) * 1e9 / elapsedNanos;
    lastCheckNanos += elapsedNanos;
    lastCheckPosition = getCommittedPosition();
    Peer delegate = issuer.getDelegate();
    if (delegate != null) {
      if (slowNodes.isSlow(delegate.nodeId())
          || (slowNodes.isContended(delegate.nodeId())
              && chooseDelegate()
                  .filter(peer -> !slowNodes.isContended(peer.nodeId()))
                  .isPresent())) {
        issuer.revokeDelegation();
      }
    } else if (context.getState().getNodes().size() > context.settings().relayThreshold()
        && entryRate > DELEGATION_ROUND_RATE * context.settings().directRoundSize()
        && !context.log().hasJointVoters()) {
      chooseDelegate()
          .ifPresent(peer -> {
            LOGGER.info("delegating snapshots to {}", peer);
            lastDelegate = peer;
            issuer.startDelegation(peer);
          });
    }
  }

  private Optional<Peer> chooseDelegate() {
    NodeTracker nodes = context.nodes();
    List<Long> suspectedIds = nodes.getSuspectedNodeIds();
    return context.log().getLatestVoters().stream()
        .filter(
            peer -> peer.nodeId() != nodes.getLeaderId() && !suspectedIds.contains(peer.nodeId()))
        .filter(peer -> !slowNodes.isSlow(peer.nodeId()))
        .min(
            Comparator.comparing((Peer peer) -> peer.equals(lastDelegate))
                .thenComparingDouble(peer -> slowNodes.getStolenFraction(peer.nodeId())));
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
  public void repeatVoters() {
    context.log().repeatVoters();
  }

  @Override
  public CompletableFuture<Long> sendUpdate(Peer delegate, long bootId, long snapshot) {
    SnapshotDelegate.Update update =
        new SnapshotDelegate.Update(bootId, createOffer(snapshot, delegate, true));
    return transport
        .call(delegate, SnapshotDelegate.UPDATE, update, UPDATE_TIMEOUT)
        .whenCompleteAsync((_, _) -> {}, context.loop());
  }

  @Override
  public void onProgress() {
    progressListener.run();
  }
}
