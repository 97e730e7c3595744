package org.nunatak.verification.scenario;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;

/** Adds and retracts the same 10,000 triples 1,000 times, and then reads a collected snapshot. */
final class ChurnScenario {
  private static final int CLUSTER_SIZE = 3;
  private static final int TRIPLE_COUNT = 10_000;
  private static final int CYCLE_COUNT = 1_000;
  private static final int LOOKUP_COUNT = 300;
  private static final int COMPACTION_SECONDS = 60;
  private static final int GONE_STATUS = 410;
  private static final String PREDICATE = "<" + ItemGraph.NAMESPACE + "flag>";
  private static final String QUERY = "SELECT (SUM(?o) AS ?sum) { ?s " + PREDICATE + " ?o }";

  private final ScenarioCluster cluster;
  private final ScenarioOptions options;
  private final Targets targets;

  ChurnScenario(ScenarioCluster cluster, ScenarioOptions options, Targets targets) {
    this.cluster = cluster;
    this.options = options;
    this.targets = targets;
  }

  void runScenario() throws IOException, InterruptedException {
    cluster.startNodes(CLUSTER_SIZE);
    ItemGraph.loadItems(cluster, 0, options.tripleCount / ItemGraph.TRIPLES_PER_ITEM);
    String triples =
        IntStream.range(0, TRIPLE_COUNT)
            .mapToObj(item -> ItemGraph.formatItem(item) + " " + PREDICATE + " " + item + " .\n")
            .collect(Collectors.joining("", "{\n", "}"));
    try (HttpConnection connection = cluster.connect(0, "/sparql")) {
      String firstSnapshot =
          checkSuccess(connection.sendUpdate("INSERT DATA " + triples, "", null))
              .findHeader("Nunatak-Snapshot");
      awaitCollection();
      long initialBytes = cluster.measureDiskBytes();
      measureLookupMillis(connection);
      double initialMillis = measureLookupMillis(connection);
      targets.printProgress(
          "before: disk %.1f MB, lookup %.2f ms", initialBytes / 1e6, initialMillis);
      for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
        checkSuccess(connection.sendUpdate("DELETE DATA " + triples, "", null));
        checkSuccess(connection.sendUpdate("INSERT DATA " + triples, "", null));
      }
      targets.printProgress(
          "after the last cycle: disk %.1f MB, lookup %.2f ms",
          cluster.measureDiskBytes() / 1e6, measureLookupMillis(connection));
      awaitCollection();
      targets.checkAtMost(
          "disk in MB after the retention",
          cluster.measureDiskBytes() / 1e6,
          1.1 * initialBytes / 1e6);
      targets.checkAtMost(
          "lookup in ms after the retention", measureLookupMillis(connection), 1.5 * initialMillis);
      HttpResponse collected = connection.sendQuery(QUERY, "snapshot=" + firstSnapshot);
      targets.printProgress("%s", collected.describe());
      targets.checkAtMost(
          "reads at a collected snapshot without status 410",
          collected.status() == GONE_STATUS ? 0 : 1,
          0);
    }
  }

  private void awaitCollection() throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(options.retentionSeconds + COMPACTION_SECONDS));
  }

  /** Returns the median time of reading all of the triples. */
  private static double measureLookupMillis(HttpConnection connection) throws IOException {
    String expectedValue = "\"" + TRIPLE_COUNT * (TRIPLE_COUNT - 1) / 2 + "\"";
    double[] millis = new double[LOOKUP_COUNT];
    for (int index = 0; index < LOOKUP_COUNT; index++) {
      long startNanos = System.nanoTime();
      HttpResponse response = checkSuccess(connection.sendQuery(QUERY, ""));
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
      if (!new String(response.body(), StandardCharsets.UTF_8).contains(expectedValue)) {
        throw new IOException(
            "expected the sum %s: %s".formatted(expectedValue, response.describe()));
      }
    }
    Arrays.sort(millis);
    return millis[LOOKUP_COUNT / 2];
  }

  private static HttpResponse checkSuccess(HttpResponse response) throws IOException {
    if (!response.isSuccessful()) {
      throw new IOException(response.describe());
    }
    return response;
  }
}
