package org.nunatak.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Observes the short requests of one node, and tells its bulk work how far to yield to them: loads,
 * copies, exchanges, long queries, compaction and text indexing (journal/overload-control.md).
 * Latencies are end to end, so they include delays in the network and on other nodes. Every signal
 * expires without further requests. Thread-safe.
 */
public final class OverloadController {
  public static final Duration DEFAULT_LATENCY_TARGET = Duration.ofMillis(20);

  /** The signals change once per interval. */
  public static final Duration INTERVAL = Duration.ofMillis(200);

  private static final long INTERVAL_NANOS = INTERVAL.toNanos();
  private static final long SERVING_HOLD_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long LOAD_EFFECT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double MIN_SERVING_REQUESTS_PER_SECOND = 10;
  private static final double BUSY_REQUESTS_PER_CORE_SECOND = 10;

  /** One slow request among this many is less than 1%. */
  private static final int AVERAGED_REQUEST_COUNT = 128;

  /** The outcome of the interval that ended at {@code endNanos}. */
  private record Signals(
      long endNanos,
      double requestLoad,
      boolean isUnderPressure,
      double slowFraction,
      long servingEndNanos) {}

  private final LongSupplier nanoClock;
  private final int coreCount;
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder slowRequestCount = new LongAdder();
  private final List<LatencyBaseline> baselines =
      List.of(new LatencyBaseline(0.1), new LatencyBaseline(0.01));

  /** No lock guards it, because a request must not wait for a preempted background thread. */
  private final AtomicReference<Signals> signals;

  private volatile long latencyTargetNanos = DEFAULT_LATENCY_TARGET.toNanos();

  /** The time until which latencies may reflect a load above its guaranteed rate. */
  private volatile long loadEffectEndNanos;

  public OverloadController(LongSupplier nanoClock, int coreCount) {
    this.nanoClock = nanoClock;
    this.coreCount = coreCount;
    long nowNanos = nanoClock.getAsLong();
    loadEffectEndNanos = nowNanos;
    signals = new AtomicReference<>(new Signals(nowNanos, 0, false, 0, nowNanos));
  }

  /** Sets the p99 of short requests above which the node is under pressure. */
  public void setLatencyTarget(Duration latencyTarget) {
    latencyTargetNanos = latencyTarget.toNanos();
  }

  /** Records a completed short query or update. */
  public void recordRequest(long latencyNanos) {
    updateSignals();
    requestCount.increment();
    for (LatencyBaseline baseline : baselines) {
      baseline.recordRequest(latencyNanos);
    }
    if (latencyNanos > latencyTargetNanos) {
      slowRequestCount.increment();
    }
  }

  /** Returns whether the node has had more than occasional requests in the last 5 seconds. */
  public boolean isServingClients() {
    Signals current = updateSignals();
    return current.servingEndNanos - current.endNanos > 0;
  }

  /** Returns the request rate as a fraction, at most 1, of that at which the node is busy. */
  public double getRequestLoad() {
    return updateSignals().requestLoad;
  }

  /** Returns whether the request rate leaves long queries only their guaranteed share. */
  public boolean isBusy() {
    return getRequestLoad() >= 1;
  }

  /**
   * Returns whether more than 1% of the last interval's requests, and more than one, missed the
   * latency target.
   */
  public boolean isUnderPressure() {
    return updateSignals().isUnderPressure;
  }

  /**
   * Returns a moving average of the fraction of requests that missed the latency target. It spans
   * several intervals if each has too few requests for {@link #isUnderPressure}.
   */
  double getSlowFraction() {
    return updateSignals().slowFraction;
  }

  /** Returns whether the p90 or the p99 of requests is well above that without a load. */
  boolean isDelayedByLoad() {
    updateSignals();
    return baselines.stream().anyMatch(LatencyBaseline::isExceeded);
  }

  /** Keeps the next latencies out of the baseline of {@link #isDelayedByLoad}. */
  void recordFastLoad() {
    loadEffectEndNanos = nanoClock.getAsLong() + LOAD_EFFECT_NANOS;
  }

  private Signals updateSignals() {
    Signals previous = Objects.requireNonNull(signals.get());
    long nowNanos = nanoClock.getAsLong();
    long elapsedNanos = nowNanos - previous.endNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return previous;
    }
    long slowCount = slowRequestCount.sum();
    long totalCount = requestCount.sum();
    double requestsPerSecond = totalCount * 1e9 / elapsedNanos;
    // A request ends an interval that is due, so all counted ones are from its first INTERVAL.
    boolean areCountsRecent = elapsedNanos < 2 * INTERVAL_NANOS;
    long windowCount = Math.max(AVERAGED_REQUEST_COUNT, totalCount);
    double earlierSlowCount =
        previous.servingEndNanos - nowNanos > 0
            ? previous.slowFraction * (windowCount - totalCount)
            : 0;
    Signals next =
        new Signals(
            nowNanos,
            Math.min(1, requestsPerSecond / (BUSY_REQUESTS_PER_CORE_SECOND * coreCount)),
            areCountsRecent && slowCount > Math.max(1, totalCount / 100),
            (earlierSlowCount + slowCount) / windowCount,
            requestsPerSecond >= MIN_SERVING_REQUESTS_PER_SECOND
                ? nowNanos + SERVING_HOLD_NANOS
                : previous.servingEndNanos);
    if (signals.compareAndSet(previous, next)) {
      slowRequestCount.add(-slowCount);
      requestCount.add(-totalCount);
      baselines.forEach(baseline ->
          baseline.finishInterval(
              totalCount, nowNanos - loadEffectEndNanos >= 0, latencyTargetNanos));
    }
    return next;
  }
}
