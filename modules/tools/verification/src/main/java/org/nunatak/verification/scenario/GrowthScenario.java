package org.nunatak.verification.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.nunatak.bench.driver.Report;

/** Grows a cluster from 6 to 12 nodes and shrinks it again, under the mixed workload. */
final class GrowthScenario {
  private static final int SMALL_CLUSTER_SIZE = 6;
  private static final int LARGE_CLUSTER_SIZE = 12;
  private static final int PHASE_COUNT = 3;
  private static final int STATUS_INTERVAL_SECONDS = 5;

  private final ScenarioCluster cluster;
  private final ScenarioOptions options;
  private final Targets targets;

  GrowthScenario(ScenarioCluster cluster, ScenarioOptions options, Targets targets) {
    this.cluster = cluster;
    this.options = options;
    this.targets = targets;
  }

  void runScenario() throws IOException, InterruptedException {
    cluster.startNodes(SMALL_CLUSTER_SIZE);
    cluster.loadGeneratedGraph(options.tripleCount);
    int phaseSeconds = options.durationSeconds;
    try (ScenarioCluster.Benchmark benchmark =
        cluster.startBenchmark(
            "interactive,analytic,commits,load", phaseSeconds, PHASE_COUNT * phaseSeconds)) {
      long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(phaseSeconds);
      observeUntil(startNanos + TimeUnit.SECONDS.toNanos(phaseSeconds));
      targets.printProgress(
          options.endpoint == null ? "growing to %d nodes" : "start nodes now until there are %d",
          LARGE_CLUSTER_SIZE);
      cluster.startNodes(LARGE_CLUSTER_SIZE);
      targets.checkAtMost(
          "largest over smallest node after growing",
          observeUntil(startNanos + TimeUnit.SECONDS.toNanos(2L * phaseSeconds)),
          1.2);
      targets.printProgress("decommissioning %d nodes", LARGE_CLUSTER_SIZE - SMALL_CLUSTER_SIZE);
      cluster.shrinkTo(SMALL_CLUSTER_SIZE);
      targets.printProgress("the nodes have left");
      targets.checkAtMost(
          "largest over smallest node after shrinking",
          observeUntil(startNanos + TimeUnit.SECONDS.toNanos(3L * phaseSeconds)),
          1.2);
      Report report = benchmark.awaitReport(targets);
      targets.printProgress(
          "loaded %.0f triples/s", requireNonNull(report.load()).triplesPerSecond());
      for (String stream : List.of("interactive", "commits")) {
        checkLatency(stream, requireNonNull(report.streams().get(stream)).p99BySecond());
      }
    }
    cluster.runCommand("check", "--endpoint=" + cluster.getUrl(0, ""));
  }

  /** Prints the balance until {@code endNanos} and returns the last ratio of stored bytes. */
  private double observeUntil(long endNanos) throws IOException, InterruptedException {
    while (true) {
      JsonNode status = cluster.fetchStatus();
      DoubleSummaryStatistics bytes = ScenarioCluster.summarizeNodes(status, "storedBytes");
      targets.printProgress(
          "%d nodes store %.1f to %.1f MB in %d ranges, %s",
          bytes.getCount(),
          bytes.getMin() / 1e6,
          bytes.getMax() / 1e6,
          status.get("ranges").size(),
          status.get("settled").asBoolean() ? "settled" : "moving");
      long remainingNanos = endNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return bytes.getMax() / bytes.getMin();
      }
      Thread.sleep(
          Duration.ofNanos(
              Math.min(remainingNanos, TimeUnit.SECONDS.toNanos(STATUS_INTERVAL_SECONDS))));
    }
  }

  /** Compares phases by their worst window. */
  private void checkLatency(String stream, List<Double> p99BySecond) {
    double[] worstByPhase = new double[PHASE_COUNT];
    List<List<Double>> phases = Lists.partition(p99BySecond, options.durationSeconds);
    for (int index = 0; index < PHASE_COUNT; index++) {
      List<Double> windows = LatencyWindows.computeMeans(phases.get(index));
      targets.printProgress(
          "%s p99 in phase %d: %s", stream, index + 1, LatencyWindows.formatMillis(windows));
      worstByPhase[index] = Collections.max(windows);
    }
    targets.printProgress("%s p99 when steady: %.1f ms", stream, worstByPhase[0]);
    targets.checkAtMost(stream + " p99 in ms while growing", worstByPhase[1], 2 * worstByPhase[0]);
    targets.checkAtMost(
        stream + " p99 in ms while shrinking", worstByPhase[2], 2 * worstByPhase[0]);
  }
}
