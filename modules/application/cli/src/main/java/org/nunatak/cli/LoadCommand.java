package org.nunatak.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.job.JobResult;
import org.nunatak.bench.graph.Shard;
import org.nunatak.cli.CommandOutcome.Statement;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.client.AbortOutcome;
import org.nunatak.load.client.BulkLoad;
import org.nunatak.load.client.LoadOptions;
import org.nunatak.load.client.LoadProgress;
import org.nunatak.load.parse.JsonLdContext;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.runtime.StoreException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "load", description = "Loads RDF files in one atomic commit.")
final class LoadCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL_MILLIS = 250;
  private static final String DEFAULT_REJECT_FILE = "rejected-lines.txt";
  static final String NOT_LOADED = "nothing was loaded";

  static final class GroupOptions {
    @Option(
        names = "--join",
        paramLabel = "NAME",
        required = true,
        description = "Commit together with the other load processes that give this name.")
    private String name = "";

    @Option(
        names = "--shard",
        paramLabel = "I/N",
        required = true,
        description = "This process is number I, from 0, of the N that join.")
    private String shard = "";
  }

  @Mixin private EndpointOptions endpoint = new EndpointOptions();
  @Mixin private MessageOption message = new MessageOption();
  @Mixin private JobOptions job = new JobOptions();
  @Mixin private ReleaseOptions release = new ReleaseOptions();

  @Option(
      names = "--counts",
      description = "Prints how many statements were new in each graph. A replacement always does.")
  private boolean printsCounts;

  @Option(
      names = "--graph",
      paramLabel = "IRI",
      description = "Graph of the statements that name none (default: the default graph).")
  private @Nullable String graphIri;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "ntriples, nquads, turtle, trig, rdfxml or jsonld (default: by extension or content).")
  private @Nullable String formatName;

  @Option(
      names = "--base",
      paramLabel = "IRI",
      description = "Base of relative IRIs (default: the URL of each file).")
  private @Nullable String baseIri;

  @Option(
      names = "--jsonld-context",
      paramLabel = "URL=FILE",
      description = "A local copy of a remote JSON-LD context; may be repeated.")
  private List<String> contextEntries = new ArrayList<>();

  @Option(
      names = "--replace",
      description = "Retract the earlier contents of that graph in the same commit.")
  private boolean replacesGraph;

  @Option(
      names = "--replace-named-graphs",
      description =
          "Retract the earlier contents of each named graph in which the input has statements.")
  private boolean replacesNamedGraphs;

  @Option(
      names = "--skip-invalid",
      description = "Skip invalid lines of N-Triples and N-Quads instead of failing.")
  private boolean skipsInvalidLines;

  @Option(
      names = "--reject-file",
      paramLabel = "FILE",
      defaultValue = DEFAULT_REJECT_FILE,
      description =
          "File to which --skip-invalid appends the lines with their errors (default: "
              + DEFAULT_REJECT_FILE
              + ").")
  private Path rejectFile = Path.of(DEFAULT_REJECT_FILE);

  @ArgGroup(exclusive = false)
  private @Nullable GroupOptions group;

  @Option(
      names = "--spool-dir",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description =
          "Where piped input is kept, compressed, in case a node fails (default: the temporary directory).")
  private Path spoolDirectory = Path.of("");

  @Option(
      names = "--no-spool",
      description = "Keep no copy of piped input; the failure of a node then fails the load.")
  private boolean isSpoolOff;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Files, directories, or - for standard input; plain, gz, bz2, zst or xz.")
  private List<String> inputs = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (inputs.stream().anyMatch(job::isShared)) {
      runJob();
      return 0;
    }
    long startNanos = System.nanoTime();
    try (OutputStream rejects = skipsInvalidLines ? new RejectFile(rejectFile) : null) {
      LoadOptions options = createOptions(rejects);
      BulkLoad.Result result = runLoad(options, startNanos);
      if (result.heldLoadId() != 0) {
        release.finishLoad(
            new HeldLoadClient(endpoint.createClient(), result.heldLoadId()),
            result.statementCount(),
            options.membership() == null || options.membership().index() == 0);
      }
      if (result.invalidLineCount() > 0) {
        (options.policy().isDryRun() ? System.err : System.out)
            .printf(
                Locale.ROOT,
                "Skipped %,d invalid line(s); see %s%n",
                result.invalidLineCount(),
                rejectFile);
      }
    } catch (IOException failure) {
      if (!CommandOutcome.hasChange()) {
        throw failure;
      }
      System.err.println(
          "nunatak: the load is committed, but cannot close a file: " + failure.getMessage());
    }
    return 0;
  }

  private void runJob() throws IOException {
    if (inputs.size() > 1 || skipsInvalidLines || group != null || !contextEntries.isEmpty()) {
      throw new CommandException(
          "a load from shared storage takes one file or directory, and none of --skip-invalid, --join and --jsonld-context");
    }
    NodeClient client = endpoint.createClient();
    LoadPolicy policy = release.createPolicy(client);
    if (printsCounts || (release.needsClient() && job.detaches())) {
      throw new CommandException(
          "a load from shared storage takes no --counts, and with --detach neither --dry-run, nor --assert without --hold");
    }
    JobResult result =
        job.runJob(
            client,
            HeldLoadClient.setAssertions(
                    message.addHeader(JobOptions.createRequest(client, "load", inputs.getFirst())),
                    policy.assertions())
                .addParameter("graph", graphIri)
                .addParameter("format", formatName)
                .addParameter("base", baseIri)
                .addParameter("replace", replacesGraph)
                .addParameter("replace-named-graphs", replacesNamedGraphs)
                .addParameter("max-retracted", policy.retractionLimit())
                .addParameter("hold", policy.isHeld() ? policy.holdMillis() / 1e3 : null)
                .addParameter("dry-run", policy.isDryRun() ? true : null),
            /* printsResult= */ !release.needsClient());
    if (result != null && release.needsClient()) {
      release.finishLoad(
          new HeldLoadClient(client, result.heldLoadId()),
          result.statementCount(),
          /* isFirstShard= */ true);
    }
  }

  private void printResult(
      BulkLoad.Result result, @Nullable ChangeReport changes, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    // One write keeps the lines of loaders that share a terminal apart.
    System.out.print(
        String.format(
            Locale.ROOT,
            "Loaded %,d statements from %,d file(s) in %.1f s (%,.0f/s) at snapshot %d%n",
            result.statementCount(),
            result.documentCount(),
            seconds,
            result.statementCount() / seconds,
            result.timestamp()));
    if (result.replacedGraphCount() > 0) {
      System.out.printf(
          Locale.ROOT,
          "Replaced %,d graph(s) that had %,d statements%n",
          result.replacedGraphCount(),
          result.earlierStatementCount());
      if (changes != null || (group == null && result.earlierStatementCount() == 0)) {
        System.out.printf(
            Locale.ROOT,
            "Retracted %,d statements that the input lacks%n",
            changes == null ? 0 : changes.retracted());
      }
    }
    if (changes != null) {
      System.out.println(ChangeOutput.formatCounts("Net changes", changes));
    }
  }

  private LoadOptions createOptions(@Nullable OutputStream rejects) throws IOException {
    RdfFormat format = formatName == null ? null : RdfFormat.findByName(formatName);
    if (formatName != null && format == null) {
      throw new CommandException(
          "--format is '%s', expected one of %s"
              .formatted(
                  formatName, Arrays.stream(RdfFormat.values()).map(RdfFormat::getName).toList()));
    }
    if (!isSpoolOff && inputs.contains("-") && !Files.isDirectory(spoolDirectory)) {
      throw new CommandException(
          "--spool-dir is '%s', expected a directory".formatted(spoolDirectory));
    }
    for (String input : inputs) {
      if (skipsInvalidLines && isSameFile(Path.of(input), rejectFile)) {
        throw new CommandException(
            "--reject-file is the input '%s', expected another file".formatted(input));
      }
    }
    Membership membership = null;
    if (group != null) {
      if (group.name.isBlank()) {
        throw new CommandException("--join is empty, expected a name for the load");
      }
      Shard shard = Shard.parse(group.shard);
      membership = new Membership(group.name, shard.index(), shard.count());
    }
    List<JsonLdContext> contexts = new ArrayList<>();
    for (String entry : contextEntries) {
      contexts.add(JsonLdContext.readEntry(entry, Path.of("")));
    }
    return new LoadOptions(
        format,
        graphIri,
        baseIri,
        contexts,
        replacesGraph,
        replacesNamedGraphs,
        rejects,
        membership,
        isSpoolOff ? null : spoolDirectory,
        LoadOptions.DEFAULT_PART_BYTE_COUNT,
        message.getMessage(),
        release.createPolicy(endpoint.createClient()));
  }

  private static boolean isSameFile(Path first, Path second) throws IOException {
    return Files.isRegularFile(first) && Files.exists(second) && Files.isSameFile(first, second);
  }

  private BulkLoad.Result runLoad(LoadOptions options, long startNanos)
      throws IOException, InterruptedException {
    ProgressLine progressLine = new ProgressLine();
    Consumer<String> warningListener =
        warning -> {
          progressLine.showText("");
          System.err.println("nunatak: " + warning);
        };
    try (progressLine;
        BulkLoad load =
            new BulkLoad(
                new HttpLoadConnection(endpoint.createClient(), warningListener),
                inputs,
                PipedInput.openStandardInput(),
                PipedInput::new,
                options,
                warningListener);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      timer.scheduleWithFixedDelay(
          () -> progressLine.showText(describeProgress(load.getProgress())),
          0,
          PROGRESS_INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
      CommandOutcome.setSignalHandler(() -> abortLoad(load));
      CommandOutcome.checkNotStopping();
      BulkLoad.Result result = load.run();
      if (result.heldLoadId() == 0) {
        CommandOutcome.recordChange();
        timer.close();
        progressLine.showText("");
        printResult(
            result, printsCounts ? load.countChanges(result) : result.changes(), startNanos);
      }
      return result;
    } catch (StoreException failure) {
      String message = String.valueOf(failure.getMessage());
      if (failure.getCode() == StoreException.Code.TIMEOUT || message.endsWith(NOT_LOADED)) {
        throw failure;
      }
      throw new StoreException(failure.getCode(), message + "; " + NOT_LOADED);
    }
  }

  private static Statement abortLoad(BulkLoad load) {
    return switch (load.abort("the loader was stopped")) {
      case AbortOutcome.Aborted _ -> new Statement("Nothing was loaded.", false);
      case AbortOutcome.Committed(long timestamp) ->
          new Statement("The load was committed at snapshot " + timestamp + ".", true);
      case AbortOutcome.Held(long loadId) ->
          new Statement(
              "Nothing was loaded. The load is held; see 'nunatak held abort %d'."
                  .formatted(loadId),
              false);
      case AbortOutcome.Unknown _ ->
          Statement.createUnknown("Query the data once load-timeout has passed.");
    };
  }

  private static String describeProgress(LoadProgress progress) {
    String percentage =
        Double.isFinite(progress.fraction())
            ? " %d%%".formatted((int) (100 * progress.fraction()))
            : "";
    return String.format(
        Locale.ROOT,
        "%s%s, %,d statements",
        progress.phase().name().toLowerCase(Locale.ROOT),
        percentage,
        progress.statementCount());
  }
}
