package org.nunatak.server.settings;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.NodeSettings;
import picocli.CommandLine;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** All settings of one node. */
public final class ServerSettings {
  /** The distance from a node's HTTP port to its internal port. */
  public static final int INTERNAL_PORT_OFFSET = NodeSettings.INTERNAL_PORT_OFFSET;

  /** The same for the port of {@code weight-agent}. */
  public static final int AGENT_PORT_OFFSET = 2000;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory of this node's data; created if missing. Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--copy-dir",
      paramLabel = "DIR",
      description =
          "Directory for this node's read copies, on another file system than data-dir; it may be a tmpfs. They take at most half of its free space. Default: they are in data-dir.")
  public @Nullable Path copyDirectory;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "7070",
      description = "HTTP port. Nodes talk to each other on this port plus 1000.")
  public int port;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Nodes to join through, by HTTP or internal port. An empty node waits for a member of a cluster, or for `nunatak cluster init`. A node on loopback without this setting is standalone: it creates its own cluster, and has no peers.")
  public List<String> joinAddresses = new ArrayList<>();

  @Mixin public SharedSettings shared = new SharedSettings();

  /** Parses and validates values by setting name, such as {@code data-dir}. */
  public static ServerSettings parseValues(Map<String, String> values) throws IOException {
    ServerSettings settings = new ServerSettings();
    try {
      new CommandLine(settings)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .parseArgs(SettingValues.toArguments(values).toArray(String[]::new));
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    checkArgument(settings.dataDirectory != null, "--data-dir is required");
    int maxPort =
        65535 - (settings.shared.weightAgentEnabled ? AGENT_PORT_OFFSET : INTERNAL_PORT_OFFSET);
    checkArgument(
        settings.port > 0 && settings.port <= maxPort,
        "port is %s, expected 1 to %s",
        settings.port,
        maxPort);
    settings.shared.validateValues();
    return settings;
  }

  public Path getDataDirectory() {
    return requireNonNull(dataDirectory);
  }

  public int getInternalPort() {
    return port + INTERNAL_PORT_OFFSET;
  }
}
