package org.nunatak.sparql;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.nunatak.protocol.PeerHealth;

/**
 * Chooses the nodes for forwarded queries by {@link PeerHealth#getReadCost}, and limits their
 * hedges. Thread-safe; a lost update does no harm.
 */
final class TargetSelector {
  /** The best of this many nodes gets a query. */
  private static final int CANDIDATE_COUNT = 4;

  /** Bounds the refusals of an overloaded holder to two per second and sender. */
  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(500);

  /** A median changes by this factor with each sample. */
  private static final double MEDIAN_STEP = 1.05;

  private static final int HEDGE_LATENCY_RATIO = 3;
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(10);
  private static final int QUERIES_PER_HEDGE = 8;
  private static final int MAX_HEDGE_CREDIT = 32 * QUERIES_PER_HEDGE;

  private final PeerHealth health;
  private final LongSupplier nanoClock;

  private final Map<Long, Long> retryNanosByNode = new ConcurrentHashMap<>();
  private final AtomicInteger hedgeCredit = new AtomicInteger(MAX_HEDGE_CREDIT);

  private volatile double medianLatencyNanos = (double) MIN_HEDGE_DELAY.toNanos();

  TargetSelector(PeerHealth health, LongSupplier nanoClock) {
    this.health = health;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns the best of the first usable {@code nodeIds} in a cyclic search from {@code
   * firstIndex}.
   */
  OptionalLong chooseNode(List<Long> nodeIds, int firstIndex, LongPredicate isEligible) {
    OptionalLong best = OptionalLong.empty();
    double bestCost = Double.MAX_VALUE;
    for (int offset = 0, candidateCount = 0;
        offset < nodeIds.size() && candidateCount < CANDIDATE_COUNT && bestCost > 0;
        offset++) {
      long nodeId = nodeIds.get((firstIndex + offset) % nodeIds.size());
      if (isEligible.test(nodeId) && !health.isUnresponsive(nodeId)) {
        candidateCount++;
        double cost = health.getReadCost(nodeId);
        if (cost < bestCost) {
          best = OptionalLong.of(nodeId);
          bestCost = cost;
        }
      }
    }
    return best;
  }

  boolean hasRefusedRecently(long nodeId) {
    Long retryNanos = retryNanosByNode.get(nodeId);
    return retryNanos != null && nanoClock.getAsLong() - retryNanos < 0;
  }

  void recordRefusal(long nodeId) {
    retryNanosByNode.put(nodeId, nanoClock.getAsLong() + REFUSAL_BACKOFF.toNanos());
  }

  void recordAnswer(long nodeId, long latencyNanos, long executionNanos) {
    medianLatencyNanos = updateMedian(medianLatencyNanos, latencyNanos);

    recordDelay(nodeId, latencyNanos - executionNanos);
    hedgeCredit.updateAndGet(credit -> Math.min(MAX_HEDGE_CREDIT, credit + 1));
  }

  /** Records the time that a query has spent in the network and in queues. */
  void recordDelay(long nodeId, long delayNanos) {
    health.recordPeerLatency(health.getPeer(nodeId), Math.max(0, delayNanos));
  }

  /** Returns the time after which a query that usually runs for {@code executionNanos} is late. */
  long getHedgeDelayNanos(long executionNanos) {
    return Math.max(
        MIN_HEDGE_DELAY.toNanos(),
        HEDGE_LATENCY_RATIO * Math.max((long) medianLatencyNanos, executionNanos));
  }

  boolean tryAcquireHedge() {
    return hedgeCredit.getAndUpdate(
            credit -> credit >= QUERIES_PER_HEDGE ? credit - QUERIES_PER_HEDGE : credit)
        >= QUERIES_PER_HEDGE;
  }

  private static double updateMedian(double median, long sample) {
    return Math.max(1, (double) sample > median ? median * MEDIAN_STEP : median / MEDIAN_STEP);
  }
}
