package org.nunatak.verification;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.http.ConnectionOptions;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.verification.fault.ChildProcessCluster;
import org.nunatak.verification.fault.Fault;
import org.nunatak.verification.fault.FaultInjector;
import org.nunatak.verification.fault.FaultKind;
import org.nunatak.verification.fault.FileSweep;
import org.nunatak.verification.fault.PrivateNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
    name = "verify",
    description = {
      "Records what clients send and receive while nodes fail, and checks the record against the guarantees.",
      "With --data-dir it starts a cluster and injects the faults. With --endpoint it only runs the"
          + " clients, which leave test data in the store. The exit status is 1 after a violation."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {
  private static final String NAMESPACE_OPTION = "--in-network-namespace";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  @Spec private @Nullable CommandSpec specification;

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URL",
      description = "The nodes of a running cluster.")
  private List<URI> endpoints = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "A new or empty directory for the data and logs of the cluster.")
  private @Nullable Path directory;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: 60.")
  private int durationSeconds = 60;

  @Option(names = "--nodes", paramLabel = "N", description = "From 3 to 200. Default: 5.")
  private int nodeCount = 5;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "HTTP port of each node; node i has address 127.0.0.(10+i). Default: 7070.")
  private int port = 7070;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Any of kill, pause, partition, one_way, wipe, rollback, damage, damage_live, damage_paused. Default: all. Partitions need Linux with unshare and ip.")
  private List<String> faultNames = new ArrayList<>();

  @Option(
      names = "--stall-trials",
      paramLabel = "N",
      description =
          "Instead of random faults, N trials of each kind on the leader and N on another node.")
  private int trialCount;

  @Option(
      names = "--sweep-files",
      paramLabel = "N",
      description =
          "Instead of random faults, deletes, truncates, flips and replaces N files of every kind, with each of the damage faults.")
  private int sweepCount;

  @Option(
      names = "--file-filter",
      paramLabel = "REGEX",
      description =
          "Damages only the paths that contain a match, with N for each number, as in wal/N.wal. Default: all.")
  private Pattern fileFilter = Pattern.compile("");

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description =
          "Time under load before the first fault, in which the nodes compile their code. Default: 0.")
  private int warmupSeconds;

  @Option(
      names = "--triples",
      paramLabel = "N",
      description =
          "Loads a generated graph of this size and runs the workload of 'bench' on it too.")
  private long tripleCount;

  @Option(
      names = "--intensity",
      paramLabel = "FRACTION",
      description = "Scales that workload's query and commit rates. Default: 0.25.")
  private double intensity = 0.25;

  @Option(
      names = "--load-rate",
      paramLabel = "N",
      description = "That workload's loaded triples per second; 0 for none. Default: 10000.")
  private double loadRate = 10_000;

  @Option(
      names = "--server-option",
      paramLabel = "OPTION",
      description = "Passed to each node, as in --server-option=--memory=2g. Repeatable.")
  private List<String> serverOptions = new ArrayList<>();

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seed of the faults and operations. Default: random.")
  private long seed = new SplittableRandom().nextLong(1_000_000);

  @Option(names = NAMESPACE_OPTION, hidden = true)
  private boolean isInNamespace;

  @Mixin private ConnectionOptions connectionOptions = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    CommandSpec command = requireNonNull(specification);
    try {
      checkArgument(
          endpoints.isEmpty() != (directory == null), "give either --endpoint or --data-dir");
      if (directory != null) {
        return verifyNewCluster(command, directory);
      }
      Verification verification =
          new Verification(
              endpoints,
              connectionOptions.createSettings(REQUEST_TIMEOUT),
              seed,
              command.commandLine().getOut());
      verification.observeCluster(Duration.ofSeconds(durationSeconds));
      return verification.printResult() ? 0 : 1;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }

  private int verifyNewCluster(CommandSpec command, Path clusterDirectory)
      throws IOException, InterruptedException {
    checkArgument(nodeCount >= 3 && nodeCount <= 200, "--nodes=%s is outside [3, 200]", nodeCount);
    List<FaultKind> kinds = parseFaultKinds();
    checkArgument(
        !kinds.isEmpty(), "--sweep-files needs a damage fault, but --faults=%s", faultNames);
    String launcher = System.getProperty("nunatak.launcher");
    checkArgument(
        launcher != null, "--data-dir requires starting this command through bin/nunatak");
    try (Stream<Path> files = Files.list(Files.createDirectories(clusterDirectory))) {
      checkArgument(files.findAny().isEmpty(), "--data-dir=%s is not empty", clusterDirectory);
    }
    if (!isInNamespace && kinds.stream().anyMatch(FaultKind::needsPacketFilter)) {
      return PrivateNetwork.runInNamespace(
          Stream.of(
                  List.of(launcher),
                  command.root().commandLine().getParseResult().originalArgs(),
                  List.of(NAMESPACE_OPTION))
              .flatMap(List::stream)
              .toList());
    }
    PrivateNetwork network = isInNamespace ? PrivateNetwork.configureNamespace() : null;
    List<String> options = new ArrayList<>(serverOptions);
    addDefaultOption(options, "--memory", "1g");
    addDefaultOption(
        options,
        "--cores",
        Integer.toString(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), nodeCount)));
    // Some faults then last long enough to start repairs.
    addDefaultOption(options, "--repair-delay", "8s");
    if (kinds.stream().anyMatch(FaultKind::damagesFile)) {
      addDefaultOption(options, "--scrub-interval", "5s");
    }
    ConnectionSettings settings = new ConnectionSettings(REQUEST_TIMEOUT, null, null);
    try (ChildProcessCluster cluster =
        new ChildProcessCluster(Path.of(launcher), clusterDirectory, nodeCount, port, options)) {
      cluster.startNodes();
      cluster.initializeCluster(FaultInjector.RECOVERY_TIMEOUT);
      cluster.awaitHealth(true, FaultInjector.RECOVERY_TIMEOUT);
      BackgroundWorkload workload =
          tripleCount == 0
              ? null
              : BackgroundWorkload.start(
                  cluster.getUrls(), settings, tripleCount, intensity, loadRate, seed);
      Verification verification =
          new Verification(cluster.getUrls(), settings, seed, command.commandLine().getOut());
      FileSweep sweep =
          new FileSweep(
              clusterDirectory.resolve("samples"), fileFilter, new SplittableRandom(seed));
      Iterator<Fault> faults =
          trialCount > 0 ? Fault.createTrials(kinds, trialCount).iterator() : drawFaults(kinds);
      verification.injectFaults(
          cluster,
          network,
          Duration.ofSeconds(warmupSeconds),
          sweepCount > 0 ? createSweepFaults(kinds, sweep, cluster) : faults,
          sweep,
          workload);
      return verification.printResult() ? 0 : 1;
    }
  }

  private List<FaultKind> parseFaultKinds() {
    List<String> knownNames =
        Stream.of(FaultKind.values()).map(kind -> kind.name().toLowerCase(Locale.ROOT)).toList();
    checkArgument(
        knownNames.containsAll(faultNames), "--faults=%s must be among %s", faultNames, knownNames);
    return (faultNames.isEmpty() ? knownNames : faultNames)
        .stream()
            .map(name -> FaultKind.values()[knownNames.indexOf(name)])
            .filter(kind -> sweepCount == 0 || kind.damagesFile())
            .toList();
  }

  /** Returns faults until every kind of file that node 0 has at that moment is covered. */
  private Iterator<Fault> createSweepFaults(
      List<FaultKind> kinds, FileSweep sweep, ChildProcessCluster cluster) {
    SplittableRandom random = new SplittableRandom(seed);
    return Stream.generate(() ->
            kinds.stream()
                .filter(kind -> sweep.hasOpenCase(kind, cluster.getDataDirectory(0), sweepCount))
                .toList())
        .takeWhile(openKinds -> !openKinds.isEmpty())
        .map(openKinds ->
            Fault.createSweepStep(openKinds.get(random.nextInt(openKinds.size())), random))
        .iterator();
  }

  /**
   * Returns faults of each kind in turn, until the duration has passed and every kind has occurred.
   */
  private Iterator<Fault> drawFaults(List<FaultKind> kinds) {
    long endNanos =
        System.nanoTime()
            + Duration.ofSeconds(warmupSeconds).plusSeconds(durationSeconds).toNanos();
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.iterate(
            0, index -> index < kinds.size() || System.nanoTime() < endNanos, index -> index + 1)
        .mapToObj(index ->
            Fault.createRandom(
                kinds.get(index < kinds.size() ? index : random.nextInt(kinds.size())), random))
        .iterator();
  }

  private static void addDefaultOption(List<String> options, String name, String value) {
    if (options.stream().noneMatch(option -> option.startsWith(name))) {
      options.add(name + "=" + value);
    }
  }
}
