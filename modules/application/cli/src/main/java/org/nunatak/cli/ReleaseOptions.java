package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options with which a load is checked before it is published, and the steps after its hold.
 */
final class ReleaseOptions {
  @Option(
      names = "--max-retracted",
      paramLabel = "LIMIT",
      description =
          "Refuses a replacement that retracts more: a count, or a percentage of any one graph. 100%% allows anything (default: a graph of 100,000 statements must keep half its size).")
  private @Nullable String retractionLimit;

  @Option(
      names = "--assert",
      paramLabel = "FILE",
      description = "Commits only if each ASK query of the file is true with the load.")
  private @Nullable Path assertionFile;

  @Option(
      names = "--hold",
      description = "Stages the load for 'query --held' and 'held publish', and commits nothing.")
  private boolean isHeld;

  @Option(
      names = "--hold-for",
      paramLabel = "DURATION",
      converter = Units.DurationConverter.class,
      description =
          "The time after which a load that is held or being checked is aborted (default: 1h; at most 24h).")
  private @Nullable Duration holdDuration;

  @Mixin private DryRunOptions dryRun = new DryRunOptions();

  LoadPolicy createPolicy(NodeClient client) throws IOException {
    if (isHeld && dryRun.isDryRun()) {
      throw new CommandException("expected only one of --hold and --dry-run");
    }
    boolean needsHold = isHeld || needsClient();
    if (holdDuration != null && !needsHold) {
      throw new CommandException("--hold-for needs --hold, --assert or --dry-run");
    }
    return new LoadPolicy(
        retractionLimit == null ? null : RetractionLimit.parseLimit(retractionLimit),
        needsHold
            ? Objects.requireNonNullElse(holdDuration, LoadPolicy.DEFAULT_HOLD_DURATION).toMillis()
            : 0,
        dryRun.isDryRun(),
        HeldLoadClient.readAssertions(client, assertionFile));
  }

  /** Returns whether this process must act once the load is held. */
  boolean needsClient() {
    return dryRun.isDryRun() || (assertionFile != null && !isHeld);
  }

  /** Only the first of joined loaders reads the changes of a dry run. */
  void finishLoad(HeldLoadClient load, long statementCount, boolean isFirstShard) {
    if (!needsClient()) {
      CommandOutcome.recordChange();
      System.out.printf(
          Locale.ROOT, "Held %,d statements as load %d%n", statementCount, load.loadId());
      return;
    }
    if (dryRun.isDryRun() && !isFirstShard) {
      System.err.println("Shard 0 reports the dry run");
      return;
    }
    if (dryRun.isDryRun()) {
      finishDryRun(load);
      return;
    }
    try {
      System.out.println(load.publishLoad("", /* mayRebase= */ true, new MessageOption()));
    } catch (CommandException failure) {
      // The abort also settles an unknown outcome.
      String outcome = load.discardLoad();
      if (outcome != null) {
        throw addOutcome(failure, outcome);
      }
      System.out.println(load.publishLoad("", /* mayRebase= */ false, new MessageOption()));
    }
  }

  private static CommandException addOutcome(Exception failure, @Nullable String outcome) {
    String reason = String.valueOf(failure.getMessage()).strip();
    return new CommandException(reason + (reason.contains("\n") ? "\n" : "; ") + outcome);
  }

  private void finishDryRun(HeldLoadClient load) {
    CommandOutcome.setSignalHandler(() ->
        new CommandOutcome.Statement(
            "The dry run was stopped; " + load.discardLoad() + ".", false));
    try {
      load.printChanges("Dry run", dryRun.printsPatch());
      load.checkLoad("", /* mayRebase= */ true);
    } catch (IOException | CommandException failure) {
      throw addOutcome(failure, load.discardLoad());
    }
    String outcome = load.discardLoad();
    if (!LoadCommand.NOT_LOADED.equals(outcome)) {
      System.err.println("nunatak: " + outcome);
    }
  }
}
