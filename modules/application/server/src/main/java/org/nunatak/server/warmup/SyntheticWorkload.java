package org.nunatak.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.server.EmbeddedCluster;
import org.nunatak.server.http.Role;
import org.nunatak.server.security.ClusterCredentials;
import org.nunatak.server.security.TrustedCertificates;
import org.nunatak.server.settings.SharedSettings;

/**
 * Runs a load, queries and commits on a temporary cluster inside this JVM. That cluster shares only
 * compiled code with the node of this process.
 */
final class SyntheticWorkload {
  /** One more than there are replicas and voters, so some reads are remote and a relay exists. */
  private static final int NODE_COUNT = 4;

  /** Divides all its queries into stages, so it gets no short ones. */
  private static final int STAGE_NODE = 1;

  /** The compilers limit the warm-up, and the node beside it needs cores too. */
  private static final int QUERY_CLIENT_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** Commits pause in every other period, because queries take another path while they are rare. */
  private static final Duration COMMIT_PERIOD = Duration.ofMillis(500);

  private final EmbeddedCluster cluster;
  private final WarmUpClient client;
  private final long endNanos;
  private final AtomicInteger queryCount;
  private final AtomicInteger nextEntity = new AtomicInteger(SyntheticGraph.ENTITY_COUNT);

  private SyntheticWorkload(
      EmbeddedCluster cluster, WarmUpClient client, long endNanos, AtomicInteger queryCount) {
    this.queryCount = queryCount;
    this.cluster = cluster;
    this.client = client;
    this.endNanos = endNanos;
  }

  /**
   * Runs the workload for about {@code duration}, but each query shape at least once.
   *
   * @param scratchDirectory an empty directory, which is deleted afterwards
   * @param nodeSettings determines whether the workload uses TLS, with credentials of its own
   * @param queryCount counts the queries that have started
   */
  static void runWorkload(
      Path scratchDirectory,
      SharedSettings nodeSettings,
      Duration duration,
      AtomicInteger queryCount)
      throws IOException, GeneralSecurityException, InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    try {
      Map<String, String> values =
          new HashMap<>(
              Map.of("balancing", "false", "shutdown-timeout", "1ms", "relay-threshold", "3"));
      WarmUpClient client = new WarmUpClient(null, null);
      if (nodeSettings.credentialsDirectory != null) {
        ClusterCredentials credentials =
            new ClusterCredentials(scratchDirectory.resolve("credentials"));
        credentials.createCredentials(List.of());
        values.put("credentials", credentials.getNodeCredentials().directory().toString());
        values.put("https", Boolean.toString(nodeSettings.httpsEnabled));
        client =
            new WarmUpClient(
                TrustedCertificates.createSslContext(credentials.getCaFile()).getSocketFactory(),
                Files.readString(credentials.getTokenFile(Role.ADMIN.toString())).strip());
      }
      try (EmbeddedCluster cluster = EmbeddedCluster.start(scratchDirectory, NODE_COUNT, values)) {
        new SyntheticWorkload(cluster, client, endNanos, queryCount).runClients();
      }
    } finally {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void runClients() throws IOException, InterruptedException {
    client.sendRequest(
        cluster.getUrl(0) + "/data?default",
        "application/n-triples",
        "*/*",
        SyntheticGraph.formatGraph());
    // A restarted node reads its terms from files, and the others from memory.
    cluster.stopNode(STAGE_NODE);
    cluster.startNodes(Map.of("distributed-queries", "always"), STAGE_NODE);

    List<Callable<Boolean>> clients = new ArrayList<>();
    clients.addAll(Collections.nCopies(QUERY_CLIENT_COUNT, this::sendQueries));
    clients.add(this::sendUpdates);
    clients.add(this::sendLargeJoins);
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(ThreadClass.REQUEST.createDaemonFactory("warm-up-"))) {
      for (Future<Boolean> outcome : executor.invokeAll(clients)) {
        outcome.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("a warm-up request failed", e);
    }
  }

  private boolean sendQueries() throws IOException {
    RandomGenerator random = new SplittableRandom();
    while (isRunning()) {
      String query =
          SyntheticRequests.generateQuery(
              queryCount.getAndIncrement() % SyntheticRequests.SHAPE_COUNT, random);
      String url = chooseUrl(random.nextInt(NODE_COUNT - 1)) + "/sparql";
      String accept =
          query.contains("CONSTRUCT") || random.nextInt(8) == 0
              ? "text/tab-separated-values, text/turtle;q=0.9"
              : "application/sparql-results+json";
      if (random.nextBoolean()) {
        client.sendRequest(url, "application/sparql-query", accept, query);
      } else {
        client.sendRequest(
            url,
            "application/x-www-form-urlencoded",
            accept,
            "query=" + URLEncoder.encode(query, StandardCharsets.UTF_8));
      }
    }
    return true;
  }

  private String chooseUrl(int number) {
    return cluster.getUrl((STAGE_NODE + 1 + number % (NODE_COUNT - 1)) % NODE_COUNT);
  }

  /** Short queries have the compilers to themselves for the first half of the remaining time. */
  private boolean sendLargeJoins() throws IOException, InterruptedException {
    TimeUnit.NANOSECONDS.sleep(getRemainingNanos() / 2);
    for (int index = 0;
        getRemainingNanos() > 0 || index < SyntheticRequests.LARGE_JOIN_COUNT;
        index++) {
      client.sendRequest(
          cluster.getUrl(STAGE_NODE) + "/sparql",
          "application/sparql-query",
          "application/sparql-results+json",
          SyntheticRequests.getLargeJoin(index));
    }
    return true;
  }

  private boolean sendUpdates() throws IOException, InterruptedException {
    while (isRunning()) {
      if (getRemainingNanos() / COMMIT_PERIOD.toNanos() % 2 == 1) {
        Thread.sleep(COMMIT_PERIOD);
      }
      int entity = nextEntity.getAndIncrement();
      for (String update : SyntheticRequests.generateUpdates(entity)) {
        client.sendRequest(
            chooseUrl(entity) + "/sparql", "application/sparql-update", "*/*", update);
      }
    }
    return true;
  }

  private boolean isRunning() {
    return getRemainingNanos() > 0 || queryCount.get() < SyntheticRequests.SHAPE_COUNT;
  }

  private long getRemainingNanos() {
    return endNanos - System.nanoTime();
  }
}
