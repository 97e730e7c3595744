package org.nunatak.verification.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.bench.driver.Report;
import org.nunatak.bench.http.ConnectionOptions;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.HttpResponse;
import picocli.CommandLine;

/** A cluster that is operated as a user would: by the command line and over HTTP. */
final class ScenarioCluster implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final ScenarioOptions options;
  private final ConnectionSettings connectionSettings;

  /** The base URLs of the nodes, in the order in which they were added. */
  private List<URI> nodeUrls = List.of();

  ScenarioCluster(Path directory, ScenarioOptions options)
      throws IOException, GeneralSecurityException {
    this.directory = Files.createDirectories(directory);
    this.options = options;
    // Credentials come from the environment, which the commands that are started here inherit.
    connectionSettings =
        CommandLine.populateCommand(new ConnectionOptions()).createSettings(REQUEST_TIMEOUT);
  }

  /**
   * Starts local nodes until there are {@code count}, and waits until the cluster has settled. With
   * {@code --endpoint}, waits until the operator has started them.
   */
  void startNodes(int count) throws IOException, InterruptedException {
    if (options.endpoint != null) {
      waitForNodes(options.endpoint, count);
      return;
    }
    List<String> arguments =
        Lists.newArrayList(
            "cluster",
            "start",
            "--nodes=" + count,
            "--data-dir=" + directory,
            "--base-port=" + options.basePort,
            "--memory=" + options.memoryMebibytes + "m",
            "--retention=" + options.retentionSeconds + "s",
            "--balancing=" + options.isBalancingEnabled);
    arguments.addAll(options.serverOptions);
    runCommand(arguments.toArray(String[]::new));
    nodeUrls =
        IntStream.range(0, count)
            .mapToObj(index -> URI.create("http://127.0.0.1:" + (options.basePort + index)))
            .toList();
  }

  private void waitForNodes(URI endpoint, int count) throws IOException, InterruptedException {
    Set<URI> urls = new LinkedHashSet<>(nodeUrls);
    for (int second = 0; second < options.durationSeconds && urls.size() < count; second++) {
      Thread.sleep(1000);
      fetchStatus(endpoint)
          .get("nodes")
          .forEach(node -> urls.add(URI.create(node.get("url").asText())));
    }
    if (urls.size() != count) {
      throw new IOException(
          "the cluster at %s has %d nodes, expected %d".formatted(endpoint, urls.size(), count));
    }
    nodeUrls = List.copyOf(urls);
  }

  /** Decommissions the nodes from index {@code count} on. */
  void shrinkTo(int count) throws IOException, InterruptedException {
    runCommand(
        Stream.concat(
                Stream.of("node", "decommission", "--endpoint=" + getUrl(0, "")),
                nodeUrls.stream().skip(count).map(URI::getAuthority))
            .toArray(String[]::new));
    nodeUrls = nodeUrls.subList(0, count);
  }

  Path resolveFile(String name) {
    return directory.resolve(name);
  }

  URI getUrl(int nodeIndex, String path) {
    return nodeUrls.get(nodeIndex).resolve(path);
  }

  /** Returns a connection to one of the nodes, which {@code clientIndex} selects. */
  HttpConnection connect(int clientIndex, String path) {
    return new HttpConnection(
        List.of(getUrl(clientIndex % nodeUrls.size(), path)), 0, connectionSettings);
  }

  /** Loads {@code file} and deletes it. */
  void loadFile(Path file) throws IOException, InterruptedException {
    runCommand("load", "--endpoint=" + getUrl(0, ""), file.toString());
    Files.delete(file);
  }

  void loadGeneratedGraph(long tripleCount) throws IOException, InterruptedException {
    runCommand("generate", "--triples=" + tripleCount, "--output=" + resolveFile("graph.nt"));
    loadFile(resolveFile("graph.nt"));
  }

  /** Starts {@code bench} against the current nodes. */
  Benchmark startBenchmark(String streams, int warmupSeconds, int durationSeconds)
      throws IOException {
    Path reportFile = resolveFile("report.json");
    Files.deleteIfExists(reportFile);
    return new Benchmark(
        startCommand(
            "bench",
            "--mix=fixed",
            "--streams=" + streams,
            "--query-url=" + joinUrls("/sparql"),
            "--update-url=" + joinUrls("/update"),
            "--load-url=" + joinUrls("/data?default"),
            "--query-rate=" + options.queryRate,
            "--commit-rate=" + options.commitRate,
            "--load-rate=" + options.loadRate,
            "--analytic-clients=" + options.analyticClientCount,
            "--warmup=" + warmupSeconds,
            "--duration=" + durationSeconds,
            "--json=" + reportFile),
        reportFile);
  }

  JsonNode fetchStatus() throws IOException {
    return fetchStatus(nodeUrls.getFirst());
  }

  private JsonNode fetchStatus(URI nodeUrl) throws IOException {
    try (HttpConnection connection =
        new HttpConnection(List.of(nodeUrl.resolve("/status")), 0, connectionSettings)) {
      HttpResponse response = connection.sendGet();
      if (!response.isSuccessful()) {
        throw new IOException(response.describe());
      }
      return JSON.readTree(response.body());
    }
  }

  /** Summarizes the numeric {@code field} of all nodes in {@code status}. */
  static DoubleSummaryStatistics summarizeNodes(JsonNode status, String field) {
    return status
        .get("nodes")
        .valueStream()
        .mapToDouble(node -> node.get(field).asDouble())
        .summaryStatistics();
  }

  static int countReadReplicas(JsonNode status) {
    return status
        .get("ranges")
        .valueStream()
        .mapToInt(range -> range.get("readReplicas").size())
        .sum();
  }

  /** Returns the size of the files of all nodes. */
  long measureDiskBytes() {
    return listNodeDirectories().mapToLong(ScenarioCluster::measureFileBytes).sum();
  }

  /** Returns the size of the directory {@code name}, such as "lexicon", in all nodes' stores. */
  long measureStoreBytes(String name) {
    return listNodeDirectories()
        .flatMap(node -> Arrays.stream(requireNonNull(node.listFiles())))
        .mapToLong(store -> measureFileBytes(new File(store, name)))
        .sum();
  }

  private Stream<File> listNodeDirectories() {
    return IntStream.range(0, nodeUrls.size())
        .mapToObj(index -> resolveFile("node-" + index).toFile());
  }

  /** Returns the highest resident memory of a node, apart from the page cache. Requires Linux. */
  double measureMemoryMebibytes() throws IOException {
    double highest = 0;
    for (int index = 0; index < nodeUrls.size(); index++) {
      String processId = Files.readString(resolveFile("node-" + index + ".pid")).strip();
      // The heap of ZGC counts as shared memory.
      long kibibytes =
          Files.readAllLines(Path.of("/proc", processId, "status")).stream()
              .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
              .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
              .sum();
      highest = Math.max(highest, kibibytes / 1024.0);
    }
    return highest;
  }

  void runCommand(String... arguments) throws IOException, InterruptedException {
    int exitStatus = startCommand(arguments).waitFor();
    if (exitStatus != 0) {
      throw new IOException(
          "'%s' exited with status %d; see %s"
              .formatted(String.join(" ", arguments), exitStatus, resolveFile("commands.log")));
    }
  }

  @Override
  public void close() throws IOException {
    if (options.endpoint == null) {
      startCommand("cluster", "stop", "--data-dir=" + directory).onExit().join();
    }
  }

  private Process startCommand(String... arguments) throws IOException {
    String launcher =
        requireNonNull(System.getProperty("nunatak.launcher"), "run this through bin/nunatak");
    return new ProcessBuilder(Lists.asList(launcher, arguments))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(resolveFile("commands.log").toFile()))
        .start();
  }

  private String joinUrls(String path) {
    return nodeUrls.stream()
        .map(url -> url.resolve(path).toString())
        .collect(Collectors.joining(","));
  }

  /** Uses {@link File}, for which a file that compaction has just deleted is no error. */
  private static long measureFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ScenarioCluster::measureFileBytes).sum();
  }

  /** A running {@code bench} command. */
  record Benchmark(Process process, Path reportFile) implements AutoCloseable {
    /** Waits for the end, checks that every request had a right answer and returns the report. */
    Report awaitReport(Targets targets) throws IOException, InterruptedException {
      process.waitFor();
      Report report = JSON.readValue(reportFile.toFile(), Report.class);
      report.problems().forEach(problem -> targets.printProgress("%s", problem));
      targets.checkAtMost("wrong answers", (double) report.wrongAnswerCount(), 0);
      targets.checkAtMost("failed requests", (double) report.errorCount(), 0);
      targets.checkAtMost(
          "requests that no client was free to send",
          report.streams().values().stream().mapToDouble(Report.StreamSummary::unsentCount).sum(),
          0);
      return report;
    }

    @Override
    public void close() {
      process.destroy();
    }
  }
}
