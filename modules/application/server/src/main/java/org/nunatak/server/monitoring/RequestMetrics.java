package org.nunatak.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.monitoring.StatusReport.LatencyHistogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and times requests, and logs the slow ones. Thread-safe. */
public final class RequestMetrics {
  public static final String QUERY = "query";
  public static final String UPDATE = "update";
  public static final String GRAPH_STORE = "graph-store";

  private static final Logger SLOW_QUERY_LOGGER = LoggerFactory.getLogger("org.nunatak.slow-query");
  private static final int LOGGED_TEXT_LENGTH_LIMIT = 8000;
  private static final double[] BOUNDS_MILLIS = {
    0.25, 0.5, 1, 2, 3, 5, 10, 15, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 20_000, 30_000,
    60_000, 120_000, 180_000, 300_000, 600_000, 1_200_000, 3_600_000
  };

  private record Outcome(String operation, int status) {}

  private final MeterRegistry registry;
  private final long slowThresholdNanos;
  private final Map<String, Timer> timers = new ConcurrentHashMap<>();
  private final Map<Outcome, Counter> counters = new ConcurrentHashMap<>();

  public RequestMetrics(MeterRegistry registry, Duration slowThreshold) {
    this.registry = registry;
    this.slowThresholdNanos = slowThreshold.toNanos();
    List.of(QUERY, UPDATE).forEach(operation -> timers.put(operation, createTimer(operation)));
  }

  public void recordRequest(HttpExchange exchange, int status) {
    long elapsedNanos = exchange.getElapsedNanos();
    String operation = exchange.getOperation();
    timers.computeIfAbsent(operation, this::createTimer).record(elapsedNanos, TimeUnit.NANOSECONDS);
    counters.computeIfAbsent(new Outcome(operation, status), this::createCounter).increment();
    if (elapsedNanos >= slowThresholdNanos
        && (operation.equals(QUERY) || operation.equals(UPDATE))) {
      SLOW_QUERY_LOGGER
          .atInfo()
          .addKeyValue("operation", operation)
          .addKeyValue("user", exchange.getPrincipal().name())
          .addKeyValue("status", status)
          .addKeyValue("duration_ms", elapsedNanos / 1_000_000)
          .addKeyValue(
              "text", Ascii.truncate(exchange.getDescription(), LOGGED_TEXT_LENGTH_LIMIT, "..."))
          .log("Slow request");
    }
  }

  Map<String, LatencyHistogram> getLatencies() {
    return Map.of(QUERY, getLatency(QUERY), UPDATE, getLatency(UPDATE));
  }

  private LatencyHistogram getLatency(String operation) {
    CountAtBucket[] buckets =
        requireNonNull(timers.get(operation)).takeSnapshot().histogramCounts();
    long[] counts = Stream.of(buckets).mapToLong(bucket -> (long) bucket.count()).toArray();
    return new LatencyHistogram(BOUNDS_MILLIS, counts, 1);
  }

  private Timer createTimer(String operation) {
    return Timer.builder("nunatak.request.duration")
        .description("Time from the request's headers to the end of its response")
        .tag("operation", operation)
        .serviceLevelObjectives(
            Arrays.stream(BOUNDS_MILLIS)
                .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
                .toArray(Duration[]::new))
        .register(registry);
  }

  private Counter createCounter(Outcome outcome) {
    return Counter.builder("nunatak.requests")
        .description("Completed requests")
        .tags("operation", outcome.operation, "status", Integer.toString(outcome.status))
        .register(registry);
  }
}
