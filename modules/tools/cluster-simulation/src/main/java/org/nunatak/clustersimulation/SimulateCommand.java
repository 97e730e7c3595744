package org.nunatak.clustersimulation;

import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.jena.sys.JenaSystem;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs many seeds of the cluster simulation in parallel. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs whole clusters in a deterministic simulation with faults, and checks every promise.")
public class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 500;
  private static final int MAX_NODE_COUNT = 1000;

  @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of runs.")
  private int seedCount = 100;

  @Option(names = "--first-seed", paramLabel = "SEED", description = "The seed of the first run.")
  private long firstSeed;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "Runs the large-cluster scenario with N nodes. With 0, the seed chooses a small cluster.")
  private int nodeCount;

  @Option(
      names = "--catch-up",
      description = "Runs the scenario in which catching up outlasts the retention.")
  private boolean delaysCopies;

  @Option(names = "--threads", paramLabel = "COUNT", description = "The number of parallel runs.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Prints each fault, the stack trace of a violation, and the messages by type.")
  private boolean isTracing;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec specification;

  private final Map<String, Long> totalCounts = new TreeMap<>();
  private final List<Long> failedSeeds = new ArrayList<>();
  private int finishedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1 || nodeCount < 0 || nodeCount > MAX_NODE_COUNT) {
      throw new CommandLine.ParameterException(
          specification.commandLine(),
          "--seeds and --threads must be positive, and --nodes between 0 and " + MAX_NODE_COUNT);
    }
    if (delaysCopies && nodeCount > 0) {
      throw new CommandLine.ParameterException(
          specification.commandLine(), "--catch-up and --nodes exclude each other");
    }
    // Jena's classes deadlock if several threads initialize them at once.
    JenaSystem.init();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      LongStream.range(0, seedCount)
          .forEach(index -> executor.execute(() -> runSeed(firstSeed + index)));
    }
    totalCounts.forEach((name, count) -> getOutput().printf("%,14d  %s%n", count, name));
    getOutput().printf("%d of %d seeds passed%n", seedCount - failedSeeds.size(), seedCount);
    if (!failedSeeds.isEmpty()) {
      Collections.sort(failedSeeds);
      getOutput()
          .printf(
              "Failed seeds: %s. Repeat one with --first-seed SEED --seeds 1 --trace.%n",
              failedSeeds);
    }
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private void runSeed(long seed) {
    Scenario scenario = createScenario(seed);
    try {
      addSummary(ClusterSimulation.run(scenario, isTracing ? getOutput()::println : _ -> {}));
    } catch (RuntimeException | Error failure) {
      addFailure(seed, failure);
    }
  }

  private Scenario createScenario(long seed) {
    if (delaysCopies) {
      return Scenario.createCatchUp(seed);
    }
    return nodeCount == 0 ? Scenario.createSmall(seed) : Scenario.createLarge(seed, nodeCount);
  }

  private synchronized void addSummary(ClusterSimulation.Summary summary) {
    summary.counts().forEach((name, count) -> totalCounts.merge(name, count, Long::sum));
    totalCounts.merge("virtual seconds", summary.virtualTime().toSeconds(), Long::sum);
    if (isTracing) {
      summary
          .messageCounts()
          .forEach((name, count) ->
              getOutput()
                  .printf(
                      "%,14d messages %,16d bytes  %s%n",
                      count, summary.byteCounts().get(name), name));
    }
    reportProgress();
  }

  private synchronized void addFailure(long seed, Throwable failure) {
    failedSeeds.add(seed);
    String description =
        isTracing
            ? Throwables.getStackTraceAsString(failure)
            : Throwables.getCausalChain(failure).stream()
                .map(cause -> cause.toString().lines().findFirst().orElse(""))
                .collect(Collectors.joining("; caused by "));
    getOutput().printf("Seed %d failed: %s%n", seed, description);
    reportProgress();
  }

  private void reportProgress() {
    if (++finishedCount % PROGRESS_INTERVAL == 0) {
      getOutput().printf("%d seeds done, %d failed%n", finishedCount, failedSeeds.size());
    }
  }

  private PrintWriter getOutput() {
    return specification.commandLine().getOut();
  }
}
