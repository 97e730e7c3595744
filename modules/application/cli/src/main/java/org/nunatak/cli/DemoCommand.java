package org.nunatak.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.nunatak.runtime.memory.ProcessMemory;
import org.nunatak.server.settings.Ports;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows the main job on a temporary cluster, by running the same commands as a user would. */
@Command(
    description =
        "Starts a local 3-node cluster, loads a generated graph, runs a mixed workload with checked answers and stops.")
final class DemoCommand implements Callable<Integer> {
  private static final int CLUSTER_SIZE = 3;
  private static final long NODE_MEMORY_LIMIT_BYTES = 2L << 30;
  private static final int QUERY_RATE_PER_CORE = 30;
  private static final int COMMIT_RATE_PER_CORE = 15;

  @Option(
      names = "--triples",
      paramLabel = "N",
      description = "Size of the graph (default: ${DEFAULT-VALUE}).")
  private long tripleCount = 1_000_000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Length of the warm-up and of the measurement (default: ${DEFAULT-VALUE}).")
  private int durationSeconds = 10;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("nunatak-demo-");
    ProcessCluster cluster = new ProcessCluster(directory);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> removeCluster(cluster, directory), "shutdown"));

    System.out.println("Starting " + CLUSTER_SIZE + " nodes");
    long memoryBytes =
        Math.clamp(
            JvmOptions.getDefaultMemoryBytes() / CLUSTER_SIZE,
            ProcessMemory.MIN_TOTAL_BYTES,
            NODE_MEMORY_LIMIT_BYTES);
    List<String> urls =
        cluster.startNodes(
            CLUSTER_SIZE,
            Map.of(
                "port",
                Integer.toString(Ports.findFreeBasePort(CLUSTER_SIZE)),
                "memory",
                Long.toString(memoryBytes)),
            Duration.ofMinutes(5));

    System.out.printf(Locale.ROOT, "Generating and loading %,d triples%n", tripleCount);
    String graphFile = directory.resolve("graph.nt").toString();
    runCommand("generate", "--triples=" + tripleCount, "--output", graphFile);
    runCommand("load", "--endpoint", urls.getFirst(), graphFile);

    System.out.println("Running queries and commits together; every answer is checked");
    int coreCount = Runtime.getRuntime().availableProcessors();
    runCommand(
        "bench",
        "--mix=fixed",
        "--query-url=" + joinUrls(urls, "/sparql"),
        "--update-url=" + joinUrls(urls, "/update"),
        "--streams=interactive,commits",
        "--query-rate=" + QUERY_RATE_PER_CORE * coreCount,
        "--commit-rate=" + COMMIT_RATE_PER_CORE * coreCount,
        "--warmup=" + durationSeconds,
        "--duration=" + durationSeconds,
        "--brief");
    return 0;
  }

  private static String joinUrls(List<String> urls, String path) {
    return urls.stream().map(url -> url + path).collect(Collectors.joining(","));
  }

  private static void runCommand(String... arguments) {
    int exitStatus = Main.createCommandLine(arguments).execute(arguments);
    CommandOutcome.reset();
    if (exitStatus != 0) {
      throw new CommandException("the demo stopped, because " + arguments[0] + " failed");
    }
  }

  private static void removeCluster(ProcessCluster cluster, Path directory) {
    try {
      cluster.stopNodes();
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | InterruptedException e) {
      System.err.println("nunatak: cannot remove " + directory + ": " + e);
    }
  }
}
