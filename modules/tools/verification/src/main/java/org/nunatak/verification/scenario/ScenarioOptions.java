package org.nunatak.verification.scenario;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all scenarios share. */
final class ScenarioOptions {
  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "HTTP port of the first node. Default: 7200.")
  int basePort = 7200;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description =
          "For 'growth': a node of an empty cluster of 6 nodes to use instead of a local one. Start 6 more nodes when the scenario asks for them.")
  @Nullable URI endpoint;

  @Option(
      names = "--triples",
      paramLabel = "N",
      description = "Size of the graph or of each load. Default: 3000000.")
  long tripleCount = 3_000_000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Length of the workload, or of each of its phases. Default: 60.")
  int durationSeconds = 60;

  @Option(
      names = "--query-rate",
      paramLabel = "N",
      description = "Queries per second. Default: 1000.")
  int queryRate = 1000;

  @Option(
      names = "--commit-rate",
      paramLabel = "N",
      description = "Commits per second. Default: 2000.")
  int commitRate = 2000;

  @Option(
      names = "--load-rate",
      paramLabel = "N",
      description = "Loaded triples per second in 'growth'. Default: 300000.")
  int loadRate = 300_000;

  @Option(
      names = "--analytic-clients",
      paramLabel = "N",
      description = "Clients of analytic queries in 'growth'. Default: 4.")
  int analyticClientCount = 4;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "Retention of old snapshots. Default: 30.")
  int retentionSeconds = 30;

  @Option(
      names = "--memory",
      paramLabel = "MEBIBYTES",
      description = "Memory of each node. Default: 2048.")
  int memoryMebibytes = 2048;

  @Option(
      names = "--balancing",
      arity = "1",
      paramLabel = "BOOLEAN",
      description = "Whether the balancer runs. Default: true.")
  boolean isBalancingEnabled = true;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "A further option of the local nodes, such as --max-copy-rate=0. Repeatable.")
  List<String> serverOptions = new ArrayList<>();

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Parent of the temporary directory, which is kept after a failure.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
}
