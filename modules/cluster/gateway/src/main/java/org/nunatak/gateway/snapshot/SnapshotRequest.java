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
import org.nunatak.gateway.context.LeaderClient;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Empty;

/**
 * Obtains one current snapshot in one round trip, by probing the leader or its delegate and other
 * voters at the same time. It starts with the voters that answered first last time, and asks all of
 * them if that is slow.
 */
final class SnapshotRequest {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(5);
  private static final Duration LAST_RETRY_DELAY = Duration.ofMillis(40);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * A current snapshot, all voters and those to probe first next time, and the time that the
   * request took.
   */
  record Result(long snapshot, List<Peer> voters, List<Peer> nextTargets, Duration latency) {
    static final Result NONE = new Result(0, List.of(), List.of(), Duration.ZERO);
  }

  private final GatewayContext context;
  private final List<Peer> firstTargets;
  private final long startNanos;
  private final CompletableFuture<Result> future = new CompletableFuture<>();
  private volatile @Nullable Cancellable timer;

  // Guarded by this. Any answer counts, because every probe was sent after the request began.
  private final ProbeAnswers answers = new ProbeAnswers();
  private final Set<Peer> awaitedPeers = new HashSet<>();
  private List<Peer> voters;

  private SnapshotRequest(GatewayContext context, Result previous) {
    this.context = context;
    voters = previous.voters();
    firstTargets = previous.nextTargets();
    startNanos = context.loop().getNanoTime();
  }

  static CompletableFuture<Result> start(GatewayContext context, Result previous) {
    SnapshotRequest request = new SnapshotRequest(context, previous);
    // On a slow network a fixed delay would send most requests to all voters.
    Duration retryDelay =
        Comparators.min(
            FIRST_RETRY_DELAY.plus(previous.latency().multipliedBy(2)),
            LAST_RETRY_DELAY.dividedBy(2));
    request.probe(previous.nextTargets(), previous.nextTargets().isEmpty(), retryDelay);
    return request.future;
  }

  private void probe(List<Peer> peers, boolean addsLeader, Duration retryDelay) {
    Peer leader = context.leaderTracker().getLeader();
    if (context.leaderTracker().isPartitioned()
        || context.loop().getNanoTime() - startNanos > TIMEOUT.toNanos()) {
      future.completeExceptionally(LeaderClient.createPartitionedException());
      return;
    }
    List<Peer> targets = new ArrayList<>();
    synchronized (this) {
      if (addsLeader && leader != null && awaitedPeers.add(leader)) {
        targets.add(leader);
      }
      peers.stream().filter(awaitedPeers::add).forEach(targets::add);
    }
    for (Peer peer : targets) {
      context
          .transport()
          .call(peer, TermProbe.METHOD, Empty.INSTANCE, PROBE_TIMEOUT)
          .whenComplete((answer, _) -> handleAnswer(peer, answer));
    }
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

  private void handleAnswer(Peer peer, @Nullable TermProbe answer) {
    Result result = recordAnswer(peer, answer);
    if (result != null) {
      Cancellable currentTimer = timer;
      if (currentTimer != null) {
        currentTimer.cancel();
      }
      future.complete(result);
    }
  }

  private synchronized @Nullable Result recordAnswer(Peer peer, @Nullable TermProbe answer) {
    awaitedPeers.remove(peer);
    if (answer == null) {
      return null;
    }
    TermProbe.Offer offer = answer.offer();
    if (offer != null && !voters.containsAll(offer.voters())) {
      voters = Stream.concat(voters.stream(), offer.voters().stream()).distinct().toList();
    }
    ProbeAnswers.Confirmation confirmation =
        answers.addAnswer(peer.nodeId(), answer, this::isUnresponsive);
    return confirmation == null
        ? null
        : new Result(
            confirmation.offer().snapshot(),
            confirmation.offer().voters(),
            confirmation.nextTargets(),
            Duration.ofNanos(context.loop().getNanoTime() - startNanos));
  }

  /** Returns whether a voter without an answer is suspected, or was probed before the others. */
  private boolean isUnresponsive(long nodeId) {
    return context.leaderTracker().isSuspected(nodeId)
        || firstTargets.stream().anyMatch(target -> target.nodeId() == nodeId);
  }
}
