package org.nunatak.bench.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.workload.EntitySampler;

/** Runs a workload against a store that holds a generated graph. */
public final class WorkloadDriver {
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);

  private WorkloadDriver() {}

  /**
   * Runs all streams of {@code workload} at once, checks the answers, and returns the figures.
   *
   * @param stopSignal ends the run before its duration has passed
   */
  public static Report runWorkload(WorkloadSettings workload, CompletableFuture<?> stopSignal)
      throws IOException, InterruptedException {
    DriverContext context = createContext(workload);
    stopSignal.thenRun(context.schedule()::finishEarly);
    Map<String, RequestStream> streams = new LinkedHashMap<>();
    if (workload.interactive() != null) {
      streams.put("interactive", new InteractiveStream(context, workload.interactive()));
    }
    if (workload.analytic() != null) {
      streams.put("analytic", new AnalyticStream(context, workload.analytic()));
    }
    if (workload.commits() != null) {
      streams.put("commits", new CommitStream(context, workload.commits()));
    }
    if (workload.network() != null) {
      streams.put("network", new NetworkStream(context, workload.network()));
    }
    CompletableFuture<Report.@Nullable Traffic> traffic =
        workload.metricsUrls().isEmpty()
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.supplyAsync(
                new TrafficReader(context, workload.metricsUrls())::measureTraffic,
                Thread::startVirtualThread);
    long startCpuNanos = getProcessCpuNanos();
    Report.LoadSummary loadSummary = runStreams(workload, context, streams.values());
    context.schedule().finishEarly();
    double driverCoreCount =
        (double) (getProcessCpuNanos() - startCpuNanos)
            / (System.nanoTime() - context.schedule().startNanos());

    Map<String, Report.StreamSummary> summaries = new LinkedHashMap<>();
    streams.forEach((name, stream) -> summaries.put(name, stream.summarize()));
    long uncheckedAnswerCount = 0;
    for (RequestStream stream : streams.values()) {
      uncheckedAnswerCount += stream.runDeferredChecks(workload.checkTimeLimit());
    }
    ProblemLog problems = context.problems();
    if (workload.commits() != null) {
      checkDurability(workload, context);
    }
    return new Report(
        context.timeline().getGraph(0).getBaseRelease().getTripleCount(),
        Schedule.toEpochSeconds(context.schedule().measurementStartNanos()),
        context.schedule().getMeasuredSeconds(),
        driverCoreCount,
        summaries,
        loadSummary,
        traffic.join(),
        problems.getWrongAnswerCount(),
        uncheckedAnswerCount,
        problems.getErrorCount(),
        problems.getExamples());
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private static DriverContext createContext(WorkloadSettings workload) throws IOException {
    RevisionTracker revisions = new RevisionTracker(workload.shard());
    LifeScienceGraph graph;
    try (HttpConnection connection = openScanConnection(workload)) {
      graph = ReleaseTimeline.fetchGraph(connection);
      if (workload.interactive() != null || workload.commits() != null) {
        revisions.initialize(connection);
      }
    }
    long deltaTripleCount =
        workload.deltaTripleCount() == 0
            ? graph.getDefaultDeltaTripleCount()
            : workload.deltaTripleCount();
    return new DriverContext(
        workload,
        Schedule.startNow(workload.warmup(), workload.duration()),
        new ReleaseTimeline(graph, deltaTripleCount, workload.externalLoadCount()),
        revisions,
        new EntitySampler(graph, workload.keyDistribution()),
        new ProblemLog());
  }

  private static Report.@Nullable LoadSummary runStreams(
      WorkloadSettings workload, DriverContext context, Collection<RequestStream> streams)
      throws InterruptedException {
    SplittableRandom seeds = new SplittableRandom(workload.seed());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      LoadSettings loadSettings = workload.load();
      Future<Report.LoadSummary> load =
          loadSettings == null
              ? null
              : executor.submit(new LoadStream(context, loadSettings)::runLoads);
      for (Future<?> client :
          executor.invokeAll(
              streams.stream().flatMap(stream -> stream.createClients(seeds).stream()).toList())) {
        client.get();
      }
      return load == null ? null : load.get();
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** Tries each query URL until one answers. */
  private static void checkDurability(WorkloadSettings workload, DriverContext context) {
    try (HttpConnection connection = openScanConnection(workload)) {
      for (int attempt = 0; attempt < workload.queryUrls().size(); attempt++) {
        try {
          context.revisions().checkDurability(connection, context.problems());
          return;
        } catch (IOException e) {
          context.problems().addError("final state", String.valueOf(e.getMessage()));
        }
      }
    }
  }

  private static HttpConnection openScanConnection(WorkloadSettings workload) {
    return new HttpConnection(
        workload.queryUrls(), 0, workload.connectionSettings().withTimeout(SCAN_TIMEOUT));
  }
}
