package org.nunatak.gateway.snapshot;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Empty;

/**
 * Obtains one current snapshot, normally in one round trip, by probing a majority of the voters at
 * the same time. It asks all of them if that is slow.
 */
final class SnapshotRequest {
  private static final Duration MAX_FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration LAST_RETRY_DELAY = Duration.ofMillis(40);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final GatewayContext context;
  private final ProbeTargets probeTargets;
  private final long startNanos;
  private final CompletableFuture<Long> future = new CompletableFuture<>();
  private volatile @Nullable Cancellable timer;

  // Guarded by this. Any answer counts, because every probe was sent after the request began.
  private final ProbeAnswers answers = new ProbeAnswers();
  private final Set<Peer> awaitedPeers = new HashSet<>();
  private List<Peer> voters;
  private boolean hasProbedLaggingFollowers;

  private SnapshotRequest(GatewayContext context, ProbeTargets probeTargets, List<Peer> voters) {
    this.context = context;
    this.probeTargets = probeTargets;
    this.voters = voters;
    startNanos = context.loop().getNanoTime();
  }

  static CompletableFuture<Long> start(GatewayContext context, ProbeTargets probeTargets) {
    ProbeTargets.Choice choice = probeTargets.chooseTargets();
    SnapshotRequest request = new SnapshotRequest(context, probeTargets, choice.voters());
    Duration retryDelay = Comparators.min(choice.retryDelay(), MAX_FIRST_RETRY_DELAY);
    request.probe(choice.targets(), choice.targets().isEmpty(), retryDelay);
    return request.future;
  }

  private void probe(List<Peer> peers, boolean addsLeader, Duration retryDelay) {
    Peer leader = context.leaderTracker().getLeader();
    if (context.leaderTracker().isPartitioned()
        || context.loop().getNanoTime() - startNanos > TIMEOUT.toNanos()) {
      future.completeExceptionally(context.leader().createPartitionedException());
      return;
    }
    List<Peer> targets = new ArrayList<>();
    synchronized (this) {
      if (addsLeader && leader != null && awaitedPeers.add(leader)) {
        targets.add(leader);
      }
      peers.stream().filter(awaitedPeers::add).forEach(targets::add);
    }
    targets.forEach(this::sendProbe);
    if (!future.isDone()) {
      Duration nextDelay = Comparators.min(retryDelay.multipliedBy(2), LAST_RETRY_DELAY);
      timer = context.loop().schedule(retryDelay, () -> retry(nextDelay));
    }
  }

  private void retry(Duration retryDelay) {
    List<Peer> allVoters;
    synchronized (this) {
      allVoters = voters;
      if (retryDelay.equals(LAST_RETRY_DELAY)) {
        // By now a probe may have been lost.
        awaitedPeers.clear();
      }
    }
    if (!future.isDone()) {
      probe(allVoters, true, retryDelay);
    }
  }

  private void sendProbe(Peer peer) {
    probeTargets
        .observeProbe(
            peer,
            () -> context.transport().call(peer, TermProbe.METHOD, Empty.INSTANCE, PROBE_TIMEOUT))
        .whenComplete((answer, _) -> handleAnswer(peer, answer));
  }

  private void handleAnswer(Peer peer, @Nullable TermProbe answer) {
    TermProbe.Offer offer = recordAnswer(peer, answer);
    if (future.isDone()) {
      return;
    }
    if (offer == null) {
      selectLaggingFollowers().forEach(this::sendProbe);
      return;
    }
    // Only a heartbeat of that term has the snapshot's timeline. The timer probes again.
    if (offer.term() > context.leaderTracker().getTerm()) {
      return;
    }
    Cancellable currentTimer = timer;
    if (currentTimer != null) {
      currentTimer.cancel();
    }
    probeTargets.recordConfirmation(offer);
    future.complete(offer.snapshot());
  }

  /** Returns a confirmed offer, if there is one now. */
  private synchronized TermProbe.@Nullable Offer recordAnswer(
      Peer peer, @Nullable TermProbe answer) {
    awaitedPeers.remove(peer);
    if (answer == null) {
      return null;
    }
    TermProbe.Offer offer = answer.offer();
    if (offer != null && !voters.containsAll(offer.voters())) {
      voters = Stream.concat(voters.stream(), offer.voters().stream()).distinct().toList();
    }
    return answers.addAnswer(peer.nodeId(), answer);
  }

  /** The leader's last update was on its way to them, so one more probe normally finds it. */
  private synchronized List<Peer> selectLaggingFollowers() {
    if (hasProbedLaggingFollowers) {
      return List.of();
    }
    List<Peer> followers = answers.listLaggingFollowers();
    hasProbedLaggingFollowers = !followers.isEmpty();
    return followers.stream().filter(awaitedPeers::add).toList();
  }
}
