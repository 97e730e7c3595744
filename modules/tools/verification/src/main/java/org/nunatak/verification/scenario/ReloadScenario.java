package org.nunatak.verification.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.nunatak.bench.driver.Report;

/** Runs 10 loads that each re-add 90% of the previous one, beside commits and one long query. */
final class ReloadScenario {
  private static final int CLUSTER_SIZE = 5;
  private static final int LOAD_COUNT = 10;
  private static final long CURATED_TRIPLE_COUNT = 500_000;
  private static final int COMPACTION_POLL_SECONDS = 20;

  private static final String QUERY = "SELECT ?s ?o { ?s " + ItemGraph.LABEL + " ?o }";

  private final ScenarioCluster cluster;
  private final ScenarioOptions options;
  private final Targets targets;
  private final double[] peakMemoryByLoad = new double[LOAD_COUNT];
  private final long itemCount;

  ReloadScenario(ScenarioCluster cluster, ScenarioOptions options, Targets targets) {
    this.cluster = cluster;
    this.options = options;
    this.targets = targets;
    itemCount = options.tripleCount / ItemGraph.TRIPLES_PER_ITEM;
  }

  void runScenario() throws Exception {
    cluster.startNodes(CLUSTER_SIZE);
    cluster.loadGeneratedGraph(CURATED_TRIPLE_COUNT);
    ItemGraph.loadItems(cluster, 0, itemCount);
    try (ScenarioCluster.Benchmark benchmark =
            cluster.startBenchmark("commits", 0, options.durationSeconds);
        SlowQuery longQuery =
            new SlowQuery(
                cluster.getUrl(1, "/sparql"), QUERY, "&timeout=" + 2 * options.durationSeconds);
        SlowQuery reference =
            new SlowQuery(
                cluster.getUrl(2, "/sparql"), QUERY, "&snapshot=" + longQuery.getSnapshot())) {
      SlowQuery.Digest expected = reference.readRows(Long.MAX_VALUE);
      for (int loadIndex = 0; loadIndex < LOAD_COUNT; loadIndex++) {
        runLoad(loadIndex, longQuery);
      }
      boolean isRight =
          longQuery.readRows(Long.MAX_VALUE).equals(expected)
              && expected.rowCount() == itemCount + 1;
      targets.checkAtMost("wrong answers of the long query", isRight ? 0 : 1, 0);
      Report.StreamSummary commits =
          requireNonNull(benchmark.awaitReport(targets).streams().get("commits"));
      targets.printProgress(
          "%.0f commits/s, p99 %.1f ms", commits.requestsPerSecond(), commits.latency().p99());
      targets.printProgress(
          "commit p99 by window, from the nodes' start: %s",
          LatencyWindows.formatMillis(LatencyWindows.computeMeans(commits.p99BySecond())));
    }
    targets.checkAtMost(
        "peak memory of a node in MiB",
        Arrays.stream(peakMemoryByLoad).max().orElseThrow(),
        options.memoryMebibytes);
    targets.checkAtMost(
        "memory of the last load over that of the fifth",
        peakMemoryByLoad[LOAD_COUNT - 1] / peakMemoryByLoad[LOAD_COUNT / 2 - 1],
        1.1);
    compareWithFreshLoad();
  }

  private void runLoad(int loadIndex, SlowQuery longQuery) throws Exception {
    long endNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(options.durationSeconds) / LOAD_COUNT;
    FutureTask<Boolean> load =
        new FutureTask<>(() -> {
          ItemGraph.loadItems(cluster, (loadIndex + 1) * itemCount / 10, itemCount);
          return true;
        });
    Thread.startVirtualThread(load);
    while (!load.isDone() || System.nanoTime() < endNanos) {
      Thread.sleep(1000);
      peakMemoryByLoad[loadIndex] =
          Math.max(peakMemoryByLoad[loadIndex], cluster.measureMemoryMebibytes());
      longQuery.readRows(itemCount / 2 / options.durationSeconds);
    }
    load.get();
    targets.printProgress(
        "load %d: peak memory %.0f MiB, disk %.0f MB",
        loadIndex + 1, peakMemoryByLoad[loadIndex], cluster.measureDiskBytes() / 1e6);
  }

  private void compareWithFreshLoad()
      throws IOException, InterruptedException, GeneralSecurityException {
    DiskUsage usage = measureAfterCompaction(cluster);
    Path export = cluster.resolveFile("export.nq");
    cluster.runCommand("export", "--endpoint=" + cluster.getUrl(0, ""), "--output=" + export);
    cluster.close();
    try (ScenarioCluster fresh = new ScenarioCluster(cluster.resolveFile("fresh"), options)) {
      fresh.startNodes(CLUSTER_SIZE);
      fresh.loadFile(export);
      DiskUsage freshUsage = measureAfterCompaction(fresh);
      printComparison("statements", usage.statementBytes(), freshUsage.statementBytes());
      printComparison("lexicon", usage.lexiconBytes(), freshUsage.lexiconBytes());
      printComparison("logs and other files", usage.getOtherBytes(), freshUsage.getOtherBytes());
      targets.checkAtMost(
          "disk use over that of a fresh load",
          (double) usage.totalBytes() / freshUsage.totalBytes(),
          1.5);
    }
  }

  /** Waits for the retention, and then until the disk use has stopped falling. */
  private DiskUsage measureAfterCompaction(ScenarioCluster measured)
      throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(options.retentionSeconds));
    long previousBytes = Long.MAX_VALUE;
    for (int seconds = COMPACTION_POLL_SECONDS; ; seconds += COMPACTION_POLL_SECONDS) {
      Thread.sleep(Duration.ofSeconds(COMPACTION_POLL_SECONDS));
      DiskUsage usage = DiskUsage.measureCluster(measured);

      targets.printProgress(
          "%d s after the retention: disk %.0f MB, of which statements %.0f MB",
          seconds, usage.totalBytes() / 1e6, usage.statementBytes() / 1e6);
      if (usage.totalBytes() > 0.999 * previousBytes) {
        return usage;
      }
      previousBytes = usage.totalBytes();
    }
  }

  private void printComparison(String part, long byteCount, long freshByteCount) {
    targets.printProgress(
        "%s: %.1f MB, after a fresh load %.1f MB", part, byteCount / 1e6, freshByteCount / 1e6);
  }

  private record DiskUsage(long totalBytes, long statementBytes, long lexiconBytes) {
    static DiskUsage measureCluster(ScenarioCluster cluster) {
      return new DiskUsage(
          cluster.measureDiskBytes(),
          cluster.measureStoreBytes("statements"),
          cluster.measureStoreBytes("lexicon"));
    }

    long getOtherBytes() {
      return totalBytes - statementBytes - lexiconBytes;
    }
  }
}
