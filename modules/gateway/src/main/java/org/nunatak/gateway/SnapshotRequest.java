package org.nunatak.gateway;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.TermProbe;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Cancellable;
import org.nunatak.runtime.Empty;

/**
 * Obtains one current snapshot in one round trip, by probing the leader and other voters at the
 * same time. It starts with the voters that answered first last time, and asks all of them if that
 * is slow.
 */
final class SnapshotRequest {
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(5);
  private static final Duration LAST_RETRY_DELAY = Duration.ofMillis(40);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * A current snapshot, the leader's voters and the majority of them that confirmed it, and the
   * time that took.
   */
  record Result(long snapshot, List<Peer> voters, List<Peer> quorum, Duration latency) {
    static final Result NONE = new Result(0, List.of(), List.of(), Duration.ZERO);
  }

  private final GatewayContext context;
  private final long startNanos;
  private final CompletableFuture<Result> future = new CompletableFuture<>();
  private volatile @Nullable Cancellable timer;

  // Guarded by this. Any answer counts, because every probe was sent after the request began.
  private final Map<Peer, Long> termsByPeer = new LinkedHashMap<>();
  private final Set<Peer> awaitedPeers = new HashSet<>();
  private List<Peer> voters;
  private TermProbe.@Nullable Leadership leadership;
  private long leaderTerm;
  private long leaderId;

  private SnapshotRequest(GatewayContext context, List<Peer> voters) {
    this.context = context;
    this.voters = voters;
    startNanos = context.loop().getNanoTime();
  }

  static CompletableFuture<Result> start(GatewayContext context, Result previous) {
    SnapshotRequest request = new SnapshotRequest(context, previous.voters());
    // On a slow network a fixed delay would send most requests to all voters.
    Duration retryDelay =
        Comparators.min(
            FIRST_RETRY_DELAY.plus(previous.latency().multipliedBy(2)),
            LAST_RETRY_DELAY.dividedBy(2));
    request.probe(previous.quorum(), retryDelay);
    return request.future;
  }

  private void probe(List<Peer> peers, Duration retryDelay) {
    Peer leader = context.leaderTracker().getLeader();
    if (context.leaderTracker().isCutOff()
        || context.loop().getNanoTime() - startNanos > TIMEOUT.toNanos()) {
      future.completeExceptionally(LeaderClient.createCutOffException());
      return;
    }
    List<Peer> targets = new ArrayList<>();
    synchronized (this) {
      if (leader != null && awaitedPeers.add(leader)) {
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
      probe(allVoters, retryDelay);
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
    termsByPeer.merge(peer, answer.term(), Math::min);
    TermProbe.Leadership answerLeadership = answer.leadership();
    if (answerLeadership != null && answer.term() > leaderTerm) {
      leadership = answerLeadership;
      leaderTerm = answer.term();
      leaderId = peer.nodeId();
      voters = answerLeadership.voters();
    }
    if (leadership == null) {
      return null;
    }
    int majority = voters.size() / 2 + 1;
    Set<Long> uncountedIds =
        voters.stream().map(Peer::nodeId).collect(Collectors.toCollection(HashSet::new));
    List<Peer> quorum = new ArrayList<>();
    for (Map.Entry<Peer, Long> entry : termsByPeer.entrySet()) {
      if (entry.getValue() <= leaderTerm && uncountedIds.remove(entry.getKey().nodeId())) {
        // The leader is always probed, so it goes first and survives the cut to a majority.
        quorum.add(entry.getKey().nodeId() == leaderId ? 0 : quorum.size(), entry.getKey());
      }
    }
    return quorum.size() < majority
        ? null
        : new Result(
            leadership.snapshot(),
            voters,
            quorum.subList(0, majority),
            Duration.ofNanos(context.loop().getNanoTime() - startNanos));
  }
}
