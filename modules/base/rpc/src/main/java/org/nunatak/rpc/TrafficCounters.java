package org.nunatak.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** Counts and times the requests between a transport and other nodes, by method. Thread-safe. */
public final class TrafficCounters {
  public static final Duration SLOW_CALL_THRESHOLD = Duration.ofMillis(20);

  /** {@code slowCount} counts the durations above {@link #SLOW_CALL_THRESHOLD}. */
  public record Durations(LongAdder count, LongAdder totalNanos, LongAdder slowCount) {
    private Durations() {
      this(new LongAdder(), new LongAdder(), new LongAdder());
    }

    void addDuration(long nanos) {
      count.increment();
      totalNanos.add(nanos);
      if (nanos > SLOW_CALL_THRESHOLD.toNanos()) {
        slowCount.increment();
      }
    }
  }

  /**
   * The counters of one method.
   *
   * @param requestCount the sent requests, whether they expect a response or not
   * @param calls the times from sending a call until its response
   * @param handlers the times from reading another node's call until its response is queued
   */
  public record Counters(
      LongAdder requestCount, LongAdder byteCount, Durations calls, Durations handlers) {}

  private final Map<String, Counters> countersByMethod = new ConcurrentHashMap<>();
  private final BiConsumer<String, Counters> methodListener;

  /** {@code methodListener} receives the counters of each method before its first request. */
  public TrafficCounters(BiConsumer<String, Counters> methodListener) {
    this.methodListener = methodListener;
  }

  static TrafficCounters createUnpublished() {
    return new TrafficCounters((_, _) -> {});
  }

  Counters getCounters(RpcMethod<?, ?> method) {
    Counters counters = countersByMethod.get(method.name());
    return counters != null
        ? counters
        : countersByMethod.computeIfAbsent(method.name(), this::createCounters);
  }

  void recordRequest(RpcMethod<?, ?> method, int byteCount) {
    Counters counters = getCounters(method);
    counters.requestCount().increment();
    counters.byteCount().add(byteCount);
  }

  private Counters createCounters(String methodName) {
    Counters counters =
        new Counters(new LongAdder(), new LongAdder(), new Durations(), new Durations());
    methodListener.accept(methodName, counters);
    return counters;
  }
}
