package org.nunatak.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;
import org.nunatak.server.settings.ServerSettings;
import org.nunatak.server.settings.SettingValues;
import org.nunatak.server.settings.SharedSettings;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Initializes a cluster, or starts and stops node processes on this machine. */
@Command(
    description = "Initializes a cluster, or starts and stops one on this machine.",
    subcommands = {ClusterInitCommand.class, ClusterCommand.Start.class, ClusterCommand.Stop.class})
final class ClusterCommand {
  @Command(
      name = "start",
      description = {
        "Starts the nodes that are down, adds nodes up to N, and returns when all serve at full replication.",
        "Settings are kept in DIR/nunatak.conf for later starts."
      })
  static final class Start implements Callable<Integer> {
    @Spec private @Nullable CommandSpec specification;

    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "Number of nodes (default: as before, or 3).")
    private @Nullable Integer nodeCount;

    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        required = true,
        description = "Holds node-i/, node-i.pid and node-i.log for each node i.")
    private Path directory = Path.of("");

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description =
            "Node i has HTTP port P+i and internal port P+1000+i (default: as before, or 7070).")
    private @Nullable Integer basePort;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "10m",
        converter = Units.DurationConverter.class,
        description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
    private Duration waitDuration = Duration.ZERO;

    @SuppressWarnings("unused") // Declares the options, whose values come from the parse result.
    @Mixin
    private SharedSettings declaredOptions = new SharedSettings();

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkArgument(
          nodeCount == null || (nodeCount >= 1 && nodeCount <= ServerSettings.INTERNAL_PORT_OFFSET),
          "--nodes is %s, expected 1 to %s",
          nodeCount,
          ServerSettings.INTERNAL_PORT_OFFSET);
      Map<String, String> values =
          SettingValues.collectValues(requireNonNull(specification).commandLine().getParseResult());
      values.remove("data-dir");
      if (basePort != null) {
        values.put("port", basePort.toString());
      }
      ProcessCluster cluster = new ProcessCluster(DurableFiles.createDirectories(directory));
      int existingCount = cluster.listNodes(0).size();
      List<String> urls =
          cluster.startNodes(
              Objects.requireNonNullElse(nodeCount, existingCount == 0 ? 3 : existingCount),
              values,
              waitDuration);
      CommandOutcome.recordChange();
      System.out.println("Serving at " + String.join(" ", urls));
      return 0;
    }
  }

  @Command(name = "stop", description = "Stops the nodes. Their data stays.")
  static final class Stop implements Callable<Integer> {
    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        required = true,
        description = "The directory given to cluster start.")
    private Path directory = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
      CommandOutcome.recordChange();
      System.out.println("Nodes stopped: " + new ProcessCluster(directory).stopNodes());
      return 0;
    }
  }
}
