package org.nunatak.verification.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.nunatak.bench.driver.Report;

/** Grows a cluster from 6 to 12 nodes and shrinks it again, under the mixed workload. */
final class GrowthScenario {
  private static final int SMALL_CLUSTER_SIZE = 6;
  private static final int LARGE_CLUSTER_SIZE = 12;
  private static final int PHASE_COUNT = 3;
  private static final int WINDOW_SECONDS = 10;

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
      targets.printProgress("growing to %d nodes", LARGE_CLUSTER_SIZE);
      cluster.startNodes(LARGE_CLUSTER_SIZE);
      targets.checkAtMost(
          "largest over smallest node after growing",
          observeUntil(startNanos + TimeUnit.SECONDS.toNanos(2L * phaseSeconds)),
          1.2);
      targets.printProgress("decommissioning %d nodes", LARGE_CLUSTER_SIZE - SMALL_CLUSTER_SIZE);
      cluster.shrinkTo(SMALL_CLUSTER_SIZE);
      targets.checkAtMost(
          "largest over smallest node after shrinking",
          observeUntil(startNanos + TimeUnit.SECONDS.toNanos(3L * phaseSeconds)),
          1.2);
      Report report = benchmark.awaitReport(targets);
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
          Duration.ofNanos(Math.min(remainingNanos, TimeUnit.SECONDS.toNanos(WINDOW_SECONDS))));
    }
  }

  /** Compares phases by their worst window, in which the p99 values of the seconds are averaged. */
  private void checkLatency(String stream, List<Double> p99BySecond) {
    double[] worstByPhase =
        Lists.partition(p99BySecond, options.durationSeconds).stream()
            .mapToDouble(phase ->
                Lists.partition(phase, WINDOW_SECONDS).stream()
                    .mapToDouble(
                        window -> window.stream().mapToDouble(p99 -> p99).average().orElseThrow())
                    .max()
                    .orElseThrow())
            .toArray();
    targets.printProgress("%s p99 when steady: %.1f ms", stream, worstByPhase[0]);
    targets.checkAtMost(stream + " p99 in ms while growing", worstByPhase[1], 2 * worstByPhase[0]);
    targets.checkAtMost(
        stream + " p99 in ms while shrinking", worstByPhase[2], 2 * worstByPhase[0]);
  }
}
