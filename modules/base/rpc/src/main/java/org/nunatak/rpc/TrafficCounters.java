package org.nunatak.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** Counts the requests that a transport sends to other nodes, by method. Thread-safe. */
public final class TrafficCounters {
  /** The requests of one method, whether they expect a response or not, and their payloads. */
  public record Counters(LongAdder requestCount, LongAdder byteCount) {}

  private final Map<String, Counters> countersByMethod = new ConcurrentHashMap<>();
  private final BiConsumer<String, Counters> methodListener;

  /** {@code methodListener} receives the counters of each method before its first request. */
  public TrafficCounters(BiConsumer<String, Counters> methodListener) {
    this.methodListener = methodListener;
  }

  void recordRequest(RpcMethod<?, ?> method, int byteCount) {
    Counters counters = countersByMethod.get(method.name());
    if (counters == null) {
      counters = countersByMethod.computeIfAbsent(method.name(), this::createCounters);
    }
    counters.requestCount().increment();
    counters.byteCount().add(byteCount);
  }

  private Counters createCounters(String methodName) {
    Counters counters = new Counters(new LongAdder(), new LongAdder());
    methodListener.accept(methodName, counters);
    return counters;
  }
}
