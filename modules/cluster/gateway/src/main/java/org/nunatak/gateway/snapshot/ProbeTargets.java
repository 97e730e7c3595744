package org.nunatak.gateway.snapshot;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.Peer;

/** Chooses the majority of the voters that is likely to answer probes first. Thread-safe. */
final class ProbeTargets {
  /** One of this many requests probes all followers, and so notices one that is fast again. */
  private static final int SAMPLING_PERIOD = 16;

  private static final int AVERAGE_LENGTH = 4;

  /** An answer is late after twice the usual latency plus this margin. */
  private static final long LATENESS_MARGIN_NANOS = Duration.ofMillis(5).toNanos();

  /** The voters to probe first, and all voters, to probe if those take over {@code retryDelay}. */
  record Choice(List<Peer> targets, List<Peer> voters, Duration retryDelay) {}

  private static final class VoterLatency {
    long averageNanos;
    boolean isAwaited;

    /** The time of the first probe since the last answer. */
    long sendNanos;

    long lastSendNanos;

    long estimateNanos(long nowNanos) {
      return isAwaited ? Math.max(averageNanos, nowNanos - sendNanos) : averageNanos;
    }
  }

  private final Map<Long, VoterLatency> latenciesByNode = new HashMap<>();
  private TermProbe.@Nullable Offer lastOffer;
  private long requestCount;

  /** Returns no voters until an offer has been confirmed. */
  synchronized Choice chooseTargets(long nowNanos) {
    TermProbe.Offer offer = lastOffer;
    if (offer == null) {
      return new Choice(List.of(), List.of(), Duration.ofNanos(LATENESS_MARGIN_NANOS));
    }
    List<Peer> voters = new ArrayList<>(offer.voters());
    voters.sort(
        Comparator.comparingLong(voter ->
            voter.nodeId() == offer.leaderId()
                ? Long.MIN_VALUE
                : getLatency(voter).estimateNanos(nowNanos)));
    // A majority is the fastest followers, and either the leader or one more follower.
    int majoritySize = offer.getMajoritySize();
    long usualNanos = getLatency(voters.get(majoritySize - 1)).averageNanos;
    // The limit is below the retry delay, so that a follower which has caused a retry exceeds it.
    boolean sparesLeader =
        offer.role() != TermProbe.Role.LEADER
            && majoritySize < voters.size()
            && getLatency(voters.get(majoritySize)).estimateNanos(nowNanos)
                <= getLatenessNanos(usualNanos) - LATENESS_MARGIN_NANOS / 2;
    int startIndex = sparesLeader ? 1 : 0;
    int endIndex =
        ++requestCount % SAMPLING_PERIOD == 0 ? voters.size() : startIndex + majoritySize;
    long lastNanos = getLatency(voters.get(sparesLeader ? majoritySize : 0)).averageNanos;
    return new Choice(
        voters.subList(startIndex, endIndex),
        offer.voters(),
        Duration.ofNanos(getLatenessNanos(Math.max(usualNanos, lastNanos))));
  }

  synchronized void recordProbe(Peer voter, long nowNanos) {
    VoterLatency latency = getLatency(voter);
    latency.lastSendNanos = nowNanos;
    if (!latency.isAwaited) {
      latency.isAwaited = true;
      latency.sendNanos = nowNanos;
    }
  }

  synchronized void recordAnswer(Peer voter, long sendNanos, long nowNanos) {
    long latencyNanos = nowNanos - sendNanos;
    VoterLatency latency = getLatency(voter);
    // A later probe may never be answered.
    latency.isAwaited &= sendNanos != latency.lastSendNanos;
    latency.sendNanos = latency.lastSendNanos;
    latency.averageNanos +=
        (latencyNanos - latency.averageNanos) / (latency.averageNanos == 0 ? 1 : AVERAGE_LENGTH);
  }

  synchronized void recordConfirmation(TermProbe.Offer offer) {
    lastOffer = offer;
  }

  private VoterLatency getLatency(Peer voter) {
    return latenciesByNode.computeIfAbsent(voter.nodeId(), _ -> new VoterLatency());
  }

  private static long getLatenessNanos(long usualNanos) {
    return 2 * usualNanos + LATENESS_MARGIN_NANOS;
  }
}
