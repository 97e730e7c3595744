package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.rpc.TrafficCounters;
import org.nunatak.rpc.TrafficCounters.Durations;
import org.nunatak.sparql.QueryPhases;

/** Publishes the requests between nodes, and what queries wait for. Thread-safe. */
public final class TrafficMetrics {
  private static final double[] ROUND_BOUNDS = {0.5, 1, 2, 3, 4, 6, 10};

  private record CauseCounters(Counter rounds, Counter calls) {}

  private final MeterRegistry registry;
  private final DistributionSummary roundsPerQuery;
  private final Counter repeatedQueries;
  private final Timer executionTimer;
  private final Timer voterTimer;
  private final Timer logTimer;
  private final Map<String, CauseCounters> countersByCause = new ConcurrentHashMap<>();

  public TrafficMetrics(MeterRegistry registry) {
    this.registry = registry;
    executionTimer = createPhaseTimer("execution", registry);
    voterTimer = createPhaseTimer("voters", registry);
    logTimer = createPhaseTimer("log", registry);
    repeatedQueries =
        Counter.builder("nunatak.query.repeated")
            .description("Queries that ran again because a commit had changed what they read")
            .register(registry);
    roundsPerQuery =
        DistributionSummary.builder("nunatak.query.rounds")
            .description("Rounds of reads from other nodes per query, its snapshot aside")
            .serviceLevelObjectives(ROUND_BOUNDS)
            .register(registry);
  }

  /** Returns counters for a transport, which appear in {@code registry} as they are used. */
  public static TrafficCounters createCounters(MeterRegistry registry) {
    return new TrafficCounters((method, counters) -> {
      FunctionCounter.builder("nunatak.rpc.requests", counters.requestCount(), LongAdder::sum)
          .description("Calls and one-way messages sent to other nodes")
          .tag("method", method)
          .register(registry);
      FunctionCounter.builder("nunatak.rpc.request.bytes", counters.byteCount(), LongAdder::sum)
          .description("Payload of those requests")
          .tag("method", method)
          .register(registry);
      registerDurations("nunatak.rpc.call", "Answered calls", method, counters.calls(), registry);
      registerDurations(
          "nunatak.rpc.handler",
          "Handled calls of other nodes",
          method,
          counters.handlers(),
          registry);
    });
  }

  private static void registerDurations(
      String name, String description, String method, Durations durations, MeterRegistry registry) {
    FunctionTimer.builder(
            name,
            durations,
            value -> value.count().sum(),
            value -> value.totalNanos().doubleValue(),
            TimeUnit.NANOSECONDS)
        .description(description)
        .tag("method", method)
        .register(registry);
    FunctionCounter.builder(name + ".slow", durations.slowCount(), LongAdder::sum)
        .description(
            "%s that took over %d ms"
                .formatted(description, TrafficCounters.SLOW_CALL_THRESHOLD.toMillis()))
        .tag("method", method)
        .register(registry);
  }

  public void recordQuery(RoundTrace trace) {
    roundsPerQuery.record(trace.getRoundCount());
    if (trace.isRepeated()) {
      repeatedQueries.increment();
    }
    trace
        .getRoundsByCause()
        .forEach((cause, rounds) -> {
          CauseCounters counters =
              countersByCause.computeIfAbsent(cause, this::createCauseCounters);
          counters.rounds().increment(rounds.roundCount());
          counters.calls().increment(rounds.callCount());
        });
  }

  public void recordPhases(QueryPhases phases) {
    executionTimer.record(phases.executionNanos(), TimeUnit.NANOSECONDS);
    voterTimer.record(phases.voterNanos(), TimeUnit.NANOSECONDS);
    logTimer.record(phases.logNanos(), TimeUnit.NANOSECONDS);
  }

  private static Timer createPhaseTimer(String phase, MeterRegistry registry) {
    return Timer.builder("nunatak.query.phase")
        .description("Duration of a phase of queries")
        .tag("phase", phase)
        .serviceLevelObjectives(CommitMetrics.BOUNDS)
        .register(registry);
  }

  private CauseCounters createCauseCounters(String cause) {
    return new CauseCounters(
        Counter.builder("nunatak.query.read.rounds")
            .description("Rounds of reads that queries waited for")
            .tag("method", cause)
            .register(registry),
        Counter.builder("nunatak.query.read.calls")
            .description("Calls of those rounds, without hedges")
            .tag("method", cause)
            .register(registry));
  }
}
