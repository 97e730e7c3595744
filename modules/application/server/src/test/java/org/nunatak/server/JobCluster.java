package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.admin.job.JobReport;
import org.nunatak.admin.job.JobResult;
import org.nunatak.node.SoleMemberFile;
import org.nunatak.runtime.FileDisk;
import org.nunatak.server.http.Json;

/** A cluster with the requests that the tests of jobs need. */
final class JobCluster implements AutoCloseable {
  final EmbeddedCluster nodes;
  private final Path clusterDirectory;
  private TestClient client;
  private int endpointIndex;

  JobCluster(Path directory, int nodeCount, Map<String, String> settings) throws Exception {
    clusterDirectory = Files.createTempDirectory(directory, "cluster");
    nodes = EmbeddedCluster.start(clusterDirectory, nodeCount, settings);
    client = new TestClient(nodes.getUrl(0));
  }

  /** Returns a single node with a retention of one second, whose first snapshots have expired. */
  static JobCluster startOlderThanRetention(Path directory, Path backupRoot) throws Exception {
    JobCluster cluster =
        new JobCluster(
            directory, 1, Map.of("backup-roots", backupRoot.toString(), "retention", "1s"));
    while (cluster.nodes.getNode(0).getGateway().getClusterState().getWatermark() == 0) {
      Thread.sleep(20);
    }
    return cluster;
  }

  /** Starts the only node from a copy of its data directory, as an operator confirms it. */
  void startCopiedNode() throws Exception {
    SoleMemberFile.writeConfirmation(new FileDisk(clusterDirectory.resolve("node-0")));
    nodes.startNodes(0);
  }

  TestClient getClient() {
    return client;
  }

  void selectEndpoint(int nodeIndex) {
    endpointIndex = nodeIndex;
    client = new TestClient(nodes.getUrl(nodeIndex));
  }

  /** Replaces a graph by statements about the subjects [first, end), and returns the timestamp. */
  String putGraph(String graph, int first, int end) throws Exception {
    String text =
        IntStream.range(first, end)
            .mapToObj(index -> "<urn:s:%d> <urn:p> \"the value %d\" .\n".formatted(index, index))
            .collect(Collectors.joining());
    return getTimestamp(
        client.sendText("PUT", "/data?graph=" + graph, "application/n-triples", text));
  }

  String commitUpdate(String update) throws Exception {
    return getTimestamp(client.sendUpdate(update));
  }

  /** Returns the sorted lines of {@code /export} with {@code query}. */
  List<String> exportLines(String query) throws Exception {
    return sendRequest("GET", "/export" + query).lines().sorted().toList();
  }

  String sendRequest(String method, String target) throws Exception {
    HttpResponse<String> response = client.sendRequest(method, target);
    assertThat(response.statusCode()).as(response::body).isBetween(200, 299);
    return response.body();
  }

  long startJob(String kindAndQuery) throws Exception {
    return Json.MAPPER
        .readValue(sendRequest("POST", "/jobs/" + kindAndQuery), JobReport.class)
        .id();
  }

  JobResult runJob(String kindAndQuery) throws Exception {
    return awaitResult(startJob(kindAndQuery));
  }

  JobResult awaitResult(long jobId) throws Exception {
    JobReport job = awaitEnd(jobId);
    assertThat(job.status()).as(job.problem()).isEqualTo("succeeded");
    return job.result();
  }

  JobReport awaitEnd(long jobId) throws Exception {
    return awaitJob(jobId, _ -> false);
  }

  void awaitArchived(long jobId, String timestamp) throws Exception {
    JobReport job =
        awaitJob(
            jobId,
            report ->
                report.archivedTimestamp() != null
                    && report.archivedTimestamp() >= Long.parseLong(timestamp));
    assertThat(job.status()).as(job.problem()).isEqualTo("running");
  }

  /** Waits until the job has ended or meets {@code condition}. */
  JobReport awaitJob(long jobId, Predicate<JobReport> condition) throws Exception {
    while (true) {
      for (JobReport job : Json.MAPPER.readValue(sendRequest("GET", "/jobs"), JobReport[].class)) {
        if (job.id() == jobId && (!job.status().equals("running") || condition.test(job))) {
          return job;
        }
      }
      Thread.sleep(20);
    }
  }

  /** Waits until a job of {@code kind} is listed. */
  JobReport awaitJobOfKind(String kind) throws Exception {
    while (true) {
      for (JobReport job : Json.MAPPER.readValue(sendRequest("GET", "/jobs"), JobReport[].class)) {
        if (job.kind().equals(kind)) {
          return job;
        }
      }
      Thread.sleep(20);
    }
  }

  /** Waits until the watermark has passed {@code timestamp}. */
  void awaitCollected(String timestamp) throws InterruptedException {
    while (nodes
            .getNode(endpointIndex)
            .getGateway()
            .getClusterState()
            .getMetadata()
            .getOldestTimestamp()
        <= Long.parseLong(timestamp)) {
      Thread.sleep(20);
    }
  }

  void assertConsistent() throws Exception {
    assertThat(sendRequest("POST", "/check")).contains("\"problems\":[]");
  }

  @Override
  public void close() throws IOException {
    nodes.close();
  }

  private static String getTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return response.headers().firstValue("Nunatak-Snapshot").orElseThrow();
  }
}
