package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.HedgeDelay;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.protocol.PeerState;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

/** Chooses the majority of the voters that is likely to answer probes first. Thread-safe. */
final class ProbeTargets {
  /** The leader is spared unless the next follower costs this much more than the one before it. */
  private static final double LEADER_COST = 2;

  /** Sorts a voter after all that answer. */
  private static final double OVERDUE_PROBE_COST = 1000;

  /** The voters to probe first, and all voters, to probe if those take over {@code retryDelay}. */
  record Choice(List<Peer> targets, List<Peer> voters, Duration retryDelay) {}

  private record Candidate(Peer voter, double cost) {}

  private final PeerHealth health;
  private final long selfId;
  private final LongSupplier nanoClock;
  private final HedgeDelay retryDelay = new HedgeDelay();

  /** The time of each voter's first probe since one last ended. */
  private final Map<Long, Long> pendingProbeNanosByNode = new ConcurrentHashMap<>();

  private volatile TermProbe.@Nullable Offer lastOffer;

  ProbeTargets(PeerHealth health, long selfId, LongSupplier nanoClock) {
    this.health = health;
    this.selfId = selfId;
    this.nanoClock = nanoClock;
  }

  /** Returns no voters until an offer has been confirmed. */
  Choice chooseTargets() {
    TermProbe.Offer offer = lastOffer;
    if (offer == null) {
      return new Choice(List.of(), List.of(), Duration.ofMillis(5));
    }
    List<Candidate> candidates =
        offer.voters().stream()
            .map(voter -> new Candidate(voter, getCost(voter.nodeId(), offer)))
            .sorted(Comparator.comparingDouble(Candidate::cost))
            .toList();
    // A majority is the fastest followers, and either the leader or one more follower.
    int majoritySize = offer.getMajoritySize();
    boolean sparesLeader =
        offer.role() != TermProbe.Role.LEADER
            && majoritySize < candidates.size()
            && candidates.get(majoritySize).cost() - candidates.get(majoritySize - 1).cost()
                < LEADER_COST;
    return new Choice(
        candidates.stream()
            .skip(sparesLeader ? 1 : 0)
            .limit(majoritySize)
            .map(Candidate::voter)
            .toList(),
        offer.voters(),
        retryDelay.getDelay());
  }

  /** Sorts the leader first, and then this node, whose answer needs no message. */
  private double getCost(long nodeId, TermProbe.Offer offer) {
    if (nodeId == offer.leaderId()) {
      return Double.NEGATIVE_INFINITY;
    }
    if (nodeId == selfId) {
      return -Double.MIN_NORMAL;
    }
    return health.getReadCost(nodeId) + (hasOverdueProbe(nodeId) ? OVERDUE_PROBE_COST : 0);
  }

  private boolean hasOverdueProbe(long nodeId) {
    Long sendNanos = pendingProbeNanosByNode.get(nodeId);
    return sendNanos != null && nanoClock.getAsLong() - sendNanos > retryDelay.getDelay().toNanos();
  }

  /** Returns the result of {@code probe}, and counts it like a read from {@code voter}. */
  <T> CompletableFuture<T> observeProbe(Peer voter, Supplier<CompletableFuture<T>> probe) {
    if (voter.nodeId() == selfId) {
      return probe.get();
    }
    PeerState state = health.getPeer(voter.nodeId());
    long sendNanos = nanoClock.getAsLong();
    state.recordRequest();
    pendingProbeNanosByNode.putIfAbsent(voter.nodeId(), sendNanos);
    return probe
        .get()
        .whenComplete((_, failure) -> {
          pendingProbeNanosByNode.remove(voter.nodeId());
          if (failure == null) {
            long latencyNanos = nanoClock.getAsLong() - sendNanos;
            state.recordResponse();
            health.recordPeerLatency(state, latencyNanos);
            retryDelay.recordLatency(latencyNanos);
          } else {
            state.recordFailure(/* isCausedByPeer= */ true);
          }
        });
  }

  void recordConfirmation(TermProbe.Offer offer) {
    lastOffer = offer;
  }
}
