package org.nunatak.verification.scenario;

import static org.nunatak.verification.scenario.ScenarioCluster.countReadReplicas;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;

/** Sends 80% of the lookups of a 12-node cluster to Zipf-skewed classes or to one subject. */
final class HotKeyScenario {
  private static final int CLUSTER_SIZE = 12;
  private static final int CLIENT_COUNT = 4 * CLUSTER_SIZE;
  private static final double HOT_FRACTION = 0.8;
  private static final int MEMBER_LIMIT = 100;
  private static final int WINDOW_SECONDS = 10;
  private static final Pattern ITEM_PATTERN = Pattern.compile("item\\\\?/(\\d+)");

  private final ScenarioCluster cluster;
  private final ScenarioOptions options;
  private final Targets targets;
  private final boolean isSubjectHot;
  private final long itemCount;
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private volatile boolean isRunning = true;

  HotKeyScenario(
      ScenarioCluster cluster, ScenarioOptions options, Targets targets, boolean isSubjectHot) {
    this.cluster = cluster;
    this.options = options;
    this.targets = targets;
    this.isSubjectHot = isSubjectHot;
    itemCount = options.tripleCount / ItemGraph.TRIPLES_PER_ITEM;
  }

  void runScenario() throws IOException, InterruptedException {
    // Read copies would take all reads off the replicas, and leave no read work to compare.
    options.serverOptions.add("--max-local-copy-size=0");
    cluster.startNodes(CLUSTER_SIZE);
    ItemGraph.loadItems(cluster, 0, itemCount);
    double busiestShare = Double.NaN;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, CLIENT_COUNT).forEach(index -> clients.execute(() -> runClient(index)));
      try {
        for (int second = 0; second < options.durationSeconds; second += WINDOW_SECONDS) {
          busiestShare = measureBusiestShare();
        }
      } finally {
        isRunning = false;
      }
    }
    targets.checkAtMost("busiest node's read work over the mean, last 10 s", busiestShare, 1.5);
    targets.checkAtMost("wrong answers and failed requests", failureCount.doubleValue(), 0);
    for (int second = 0;
        second < options.durationSeconds && countReadReplicas(cluster.fetchStatus()) > 0;
        second++) {
      Thread.sleep(1000);
    }
    targets.checkAtMost(
        "read replicas after the lookups ended", countReadReplicas(cluster.fetchStatus()), 0);
  }

  private double measureBusiestShare() throws IOException, InterruptedException {
    Map<String, Double> workByNode = new HashMap<>();
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      Thread.sleep(1000);
      cluster
          .fetchStatus()
          .get("nodes")
          .forEach(node ->
              workByNode.merge(
                  node.get("id").asText(), node.get("readWorkPerSecond").asDouble(), Double::sum));
    }
    DoubleSummaryStatistics work =
        workByNode.values().stream().mapToDouble(total -> total).summaryStatistics();
    JsonNode status = cluster.fetchStatus();
    targets.printProgress(
        "busiest node %.2f x mean, %d lookups/s, %d ranges, %d read replicas",
        work.getMax() / work.getAverage(),
        answerCount.sumThenReset() / WINDOW_SECONDS,
        status.get("ranges").size(),
        countReadReplicas(status));
    return work.getMax() / work.getAverage();
  }

  private void runClient(int clientIndex) {
    SplittableRandom random = new SplittableRandom(clientIndex);
    long intervalNanos = 1_000_000_000L * CLIENT_COUNT / options.queryRate;
    long sendNanos = System.nanoTime() + random.nextLong(intervalNanos);
    try (HttpConnection connection = cluster.connect(clientIndex, "/sparql")) {
      for (; isRunning; sendNanos += intervalNanos) {
        LockSupport.parkNanos(sendNanos - System.nanoTime());
        try {
          if (random.nextDouble() >= HOT_FRACTION) {
            lookUpSubject(connection, random.nextLong(itemCount));
          } else if (isSubjectHot) {
            lookUpSubject(connection, itemCount / 3);
          } else {
            // A log-uniform rank follows Zipf's law with exponent 1.
            lookUpClass(connection, (int) Math.pow(ItemGraph.CLASS_COUNT, random.nextDouble()));
          }
          answerCount.increment();
        } catch (IOException failure) {
          failureCount.increment();
          targets.printProgress("%s", failure);
        }
      }
    }
  }

  private static void lookUpSubject(HttpConnection connection, long item) throws IOException {
    List<Long> successors =
        fetchItems(connection, "SELECT ?o { " + ItemGraph.formatItem(item) + " ?p ?o }");
    if (!successors.equals(List.of(item + 1))) {
      throw new IOException("item %d has the successors %s".formatted(item, successors));
    }
  }

  private void lookUpClass(HttpConnection connection, int classIndex) throws IOException {
    List<Long> members =
        fetchItems(
            connection,
            "SELECT ?s { ?s a " + ItemGraph.formatClass(classIndex) + " } LIMIT " + MEMBER_LIMIT);
    long expectedCount =
        Math.min(MEMBER_LIMIT, Math.ceilDiv(itemCount - classIndex, ItemGraph.CLASS_COUNT));
    if (members.size() != expectedCount
        || members.stream()
                .filter(item -> item % ItemGraph.CLASS_COUNT == classIndex)
                .distinct()
                .count()
            != expectedCount) {
      throw new IOException("class %d has the members %s".formatted(classIndex, members));
    }
  }

  private static List<Long> fetchItems(HttpConnection connection, String query) throws IOException {
    HttpResponse response = connection.sendQuery(query, "");
    if (!response.isSuccessful()) {
      throw new IOException(response.describe());
    }
    return ITEM_PATTERN
        .matcher(new String(response.body(), StandardCharsets.UTF_8))
        .results()
        .map(match -> Long.valueOf(match.group(1)))
        .toList();
  }
}
