package org.nunatak.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.driver.LoadSettings;
import org.nunatak.bench.driver.Report;
import org.nunatak.bench.driver.StreamSettings;
import org.nunatak.bench.driver.WorkloadDriver;
import org.nunatak.bench.driver.WorkloadSettings;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.ConnectionOptions;
import org.nunatak.bench.workload.KeyDistribution;
import org.nunatak.bench.workload.Shape;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description = {
      "Runs interactive queries, analytic queries, commits and bulk loads at once against any SPARQL"
          + " endpoint that holds the output of 'generate', and checks every answer.",
      "Commits and loads change the store. The exit status is 1 after a wrong answer or an error."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  private static final ImmutableList<String> STREAM_NAMES =
      ImmutableList.of("interactive", "analytic", "commits", "load");

  private static final ImmutableList<String> MIX_NAMES = ImmutableList.of("varied", "fixed");

  private static final double NETWORK_REQUESTS_PER_SECOND = 200;
  private static final long STOP_POLL_MILLIS = 100;
  private static final int MIN_NETWORK_CLIENT_COUNT = 16;

  @Spec private @Nullable CommandSpec specification;

  @Option(
      names = "--query-url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "Query endpoints. Clients are spread over them.")
  private List<URI> queryUrls = new ArrayList<>();

  @Option(
      names = "--update-url",
      split = ",",
      paramLabel = "URL",
      description = "Update endpoints.")
  private List<URI> updateUrls = new ArrayList<>();

  @Option(
      names = "--load-url",
      split = ",",
      paramLabel = "URL",
      description = "Graph Store URLs that nightly deltas are posted to, such as /data?default.")
  private List<URI> loadUrls = new ArrayList<>();

  @Option(
      names = "--load-command",
      paramLabel = "COMMAND",
      description =
          "Instead of --load-url, a shell command that loads the output of 'generate $GENERATE_OPTIONS', the delta of night $NIGHT.")
  private @Nullable String loadCommand;

  @Option(
      names = "--streams",
      split = ",",
      paramLabel = "NAME",
      description = "Any of interactive, analytic, commits, load. Default: all that have a URL.")
  private List<String> streamNames = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time. Default: 60.")
  private int durationSeconds = 60;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "Ends the measured time early, once FILE exists.")
  private @Nullable Path stopFile;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Unmeasured time before it. Default: 10.")
  private int warmupSeconds = 10;

  @Option(
      names = "--query-rate",
      paramLabel = "N",
      description = "Interactive queries per second; 0 is a closed loop. Default: 4000.")
  private double queryRate = 4_000;

  @Option(names = "--query-clients", paramLabel = "N", description = "Default: 400.")
  private int queryClientCount = 400;

  @Option(
      names = "--analytic-clients",
      paramLabel = "N",
      description = "Closed-loop clients. Default: 4.")
  private int analyticClientCount = 4;

  @Option(
      names = "--analytic-rounds",
      paramLabel = "N",
      description = "Ends the analytic stream after N queries of each shape. Default: no limit.")
  private int analyticRoundCount = Integer.MAX_VALUE;

  @Option(
      names = "--commit-rate",
      paramLabel = "N",
      description = "Commits per second; 0 is a closed loop. Default: 2000.")
  private double commitRate = 2_000;

  @Option(names = "--commit-clients", paramLabel = "N", description = "Default: 150.")
  private int commitClientCount = 150;

  @Option(
      names = "--load-rate",
      paramLabel = "N",
      description = "Offered triples per second; 0 is no limit. Default: 300000.")
  private double loadRate = 300_000;

  @Option(
      names = "--delta-triples",
      paramLabel = "N",
      description = "Size of each load. Default: 5%% of the base graph.")
  private long deltaTripleCount;

  @Option(
      names = "--external-loads",
      arity = "0..1",
      paramLabel = "N",
      fallbackValue = "" + Integer.MAX_VALUE,
      description =
          "Expects another process to load the following deltas during the run, or at most N of them.")
  private int externalLoadCount;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Identifies driver I (from 0) of N that run at once.")
  private String shard = "0/1";

  @Option(
      names = "--mix",
      paramLabel = "MIX",
      description =
          "'varied' (default) has random join shapes, large joins, and commits that change all predicates. 'fixed' has 25 interactive and 13 analytic shapes, and commits that change only annotations.")
  private String mixName = "varied";

  @Option(
      names = "--random-shapes",
      paramLabel = "N",
      description = "Random join shapes of the varied mix. Default: 4000.")
  private int randomShapeCount = 4_000;

  @Option(
      names = "--annotation-commits",
      description = "Commits change only annotations, also in the varied mix.")
  private boolean commitsOnlyAnnotations;

  @Option(
      names = "--shapes",
      paramLabel = "REGEX",
      description = "Uses only the query shapes whose whole name matches.")
  private String shapePattern = ".*";

  @Option(
      names = "--zipf",
      paramLabel = "EXPONENT",
      description = "Skew of the keys, in [0, 1). Default: 0.9.")
  private double zipfExponent = 0.9;

  @Option(
      names = "--uniform-share",
      paramLabel = "FRACTION",
      description = "Keys of random shapes that are uniform instead. Default: 0.5.")
  private double uniformShare = 0.5;

  @Option(
      names = "--hub-share",
      paramLabel = "FRACTION",
      description = "Keys of random shapes that are drawn by their degree. Default: 0.01.")
  private double hubShare = 0.01;

  @Option(
      names = "--random-routing",
      description = "Sends each request to a random URL. Default: each client keeps to one.")
  private boolean routesRandomly;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seed of the parameters. Default: random.")
  private long seed = new SplittableRandom().nextLong();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "Longest wait for a response, and the latency that an error counts as. Default: 60.")
  private int timeoutSeconds = 60;

  @Option(
      names = "--check-time",
      paramLabel = "SECONDS",
      description =
          "How long the analytic answers are checked after the run. Default: until all are checked.")
  private long checkSeconds = Long.MAX_VALUE;

  @Option(
      names = "--answers",
      paramLabel = "FILE",
      description =
          "Reads expected analytic answers from FILE, and adds those that it has to compute.")
  private @Nullable Path answerFile;

  @Option(
      names = "--analytic-variants",
      paramLabel = "COUNT",
      description =
          "Different queries per analytic shape. Each needs one expected answer. Default: all.")
  private long analyticVariantCount = Long.MAX_VALUE;

  @Option(
      names = "--allow-errors",
      description = "Exits with 0 despite failed requests, as during fault injection.")
  private boolean allowsErrors;

  @Option(names = "--brief", description = "Omits the figures of each shape.")
  private boolean brief;

  @Option(
      names = "--timeline",
      description =
          "Prints each second's latencies, beside those of 200 empty requests per second, which show the network's own.")
  private boolean printsTimeline;

  @Option(
      names = "--traffic",
      description =
          "Reports the rounds and calls between nodes, from /metrics of the query endpoints.")
  private boolean reportsTraffic;

  @Option(names = "--json", paramLabel = "FILE", description = "Also writes the figures as JSON.")
  private @Nullable Path jsonFile;

  @Mixin private ConnectionOptions connectionOptions = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    CommandSpec command = requireNonNull(specification);
    Report report;
    CompletableFuture<Boolean> stopSignal = new CompletableFuture<>();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      Path file = stopFile;
      if (file != null) {
        var _ =
            timer.scheduleWithFixedDelay(
                () -> {
                  if (Files.exists(file)) {
                    stopSignal.complete(true);
                  }
                },
                0,
                STOP_POLL_MILLIS,
                TimeUnit.MILLISECONDS);
      }
      report = WorkloadDriver.runWorkload(createWorkload(), stopSignal);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    if (printsTimeline) {
      report.printTimeline(command.commandLine().getOut());
    }
    report.printText(command.commandLine().getOut(), !brief);
    if (jsonFile != null) {
      report.writeJson(jsonFile);
    }
    return report.wrongAnswerCount() > 0 || (report.errorCount() > 0 && !allowsErrors) ? 1 : 0;
  }

  private WorkloadSettings createWorkload() throws IOException, GeneralSecurityException {
    checkArgument(
        STREAM_NAMES.containsAll(streamNames),
        "--streams=%s must be among %s",
        streamNames,
        STREAM_NAMES);
    checkArgument(
        durationSeconds > 0 && timeoutSeconds > 0 && warmupSeconds >= 0,
        "--duration and --timeout must be positive, and --warmup not negative");
    checkArgument(MIX_NAMES.contains(mixName), "--mix=%s must be among %s", mixName, MIX_NAMES);
    boolean isVaried = mixName.equals("varied");
    checkArgument(
        analyticRoundCount > 0, "--analytic-rounds=%s must be positive", analyticRoundCount);
    return new WorkloadSettings(
        queryUrls,
        connectionOptions.createSettings(Duration.ofSeconds(timeoutSeconds)),
        Duration.ofSeconds(warmupSeconds),
        Duration.ofSeconds(durationSeconds),
        analyticRoundCount,
        Duration.ofSeconds(checkSeconds),
        answerFile,
        seed,
        new KeyDistribution(zipfExponent, uniformShare, hubShare),
        Shard.parse(shard),
        deltaTripleCount,
        externalLoadCount,
        isVaried && !commitsOnlyAnnotations,
        routesRandomly,
        createQueryStream(
            "interactive",
            Iterables.concat(
                Shape.createInteractiveShapes(),
                Shape.createRandomShapes(isVaried ? randomShapeCount : 0)),
            queryClientCount,
            queryRate),
        createQueryStream(
            "analytic",
            Stream.concat(
                    Shape.createAnalyticShapes().stream(),
                    isVaried ? Shape.createLargeJoinShapes().stream() : Stream.empty())
                .map(shape -> shape.limitVariants(analyticVariantCount))
                .toList(),
            analyticClientCount,
            0),
        isSelected("commits", !updateUrls.isEmpty())
            ? new StreamSettings(updateUrls, commitClientCount, commitRate, List.of())
            : null,
        isSelected("load", !loadUrls.isEmpty() || loadCommand != null)
            ? new LoadSettings(loadUrls, loadCommand, loadRate)
            : null,
        printsTimeline
            ? new StreamSettings(
                resolveOnEndpoints("/health"),
                Math.max(MIN_NETWORK_CLIENT_COUNT, queryUrls.size()),
                NETWORK_REQUESTS_PER_SECOND,
                List.of())
            : null,
        reportsTraffic ? resolveOnEndpoints("/metrics") : List.of());
  }

  private List<URI> resolveOnEndpoints(String path) {
    return queryUrls.stream().map(url -> url.resolve(path)).distinct().toList();
  }

  private @Nullable StreamSettings createQueryStream(
      String name, Iterable<Shape> allShapes, int clientCount, double rate) {
    List<Shape> shapes =
        Streams.stream(allShapes).filter(shape -> shape.getName().matches(shapePattern)).toList();
    if (!isSelected(name, !shapes.isEmpty())) {
      return null;
    }
    checkArgument(!shapes.isEmpty(), "--shapes=%s matches no %s shape", shapePattern, name);
    return new StreamSettings(queryUrls, clientCount, rate, shapes);
  }

  private boolean isSelected(String streamName, boolean isDefault) {
    return streamNames.isEmpty() ? isDefault : streamNames.contains(streamName);
  }
}
