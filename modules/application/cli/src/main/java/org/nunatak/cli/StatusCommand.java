package org.nunatak.cli;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.server.monitoring.StatusReport.RangeReport;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the status of a cluster. */
@Command(description = "Shows nodes, ranges, replica lag, loads and running queries.")
final class StatusCommand implements Callable<Integer> {
  private static final int TEXT_LENGTH_LIMIT = 80;

  @Mixin private EndpointOptions endpoint = new EndpointOptions();

  @Option(names = "--json", description = "Prints the JSON of /status, which lists every range.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    NodeClient.Request request =
        endpoint.createClient().createRequest("GET", "/status").addParameter("count", true);
    if (json) {
      System.out.writeBytes((request.sendForText() + "\n").getBytes(StandardCharsets.UTF_8));
      System.out.flush();
      return 0;
    }
    StatusReport status = request.sendForJson(StatusReport.class);
    System.out.print(
        formatSummary(status)
            + StandbyCommand.formatStatus(status.standby())
            + formatNodes(status)
            + formatKeyspaces(status)
            + formatLoads(status)
            + formatUsers(status)
            + formatRequests(status));
    return 0;
  }

  private static String formatSummary(StatusReport status) {
    if (status.leader() == null) {
      return "This node reaches no leader, so it refuses requests. Its last known state follows.\n";
    }
    return "%s; snapshot %d, oldest %d; replication factor %d; log %s; %s statements; cluster version %d\n"
        .formatted(
            status.settled() ? "Settled" : "Not settled",
            status.snapshot(),
            status.oldestSnapshot(),
            status.replicationFactor(),
            Units.formatSize(status.retainedLogBytes()),
            formatCount(status.statements()),
            status.clusterVersion());
  }

  private static String formatCount(StatusReport.@Nullable StatementCount statements) {
    return statements == null
        ? "?"
        : String.format(
            Locale.ROOT, "%s%,d", statements.exact() ? "" : "about ", statements.count());
  }

  private static String formatNodes(StatusReport status) {
    TextTable table =
        new TextTable(
            "NODE", "ZONE", "STATE", "LOG", "LAG", "DELAY", "RANGES", "STORED", "FREE", "READS/S",
            "ID", "RELEASE");
    for (StatusReport.NodeReport node : status.nodes()) {
      table.addRow(
          node.address(),
          node.zone(),
          node.reachable() ? node.state() : "unreachable",
          node.logRole(),
          Objects.toString(node.replicaLag(), "?"),
          node.delayMillis() == 0 ? "?" : String.format(Locale.ROOT, "%.1f ms", node.delayMillis()),
          node.rangeCount(),
          Units.formatSize(node.storedBytes()),
          node.diskFull() ? "disk full" : Units.formatSize(node.usableDiskBytes()),
          Math.round(node.readWorkPerSecond()),
          node.id(),
          Objects.toString(node.release(), "?"));
    }
    return table.formatRows();
  }

  private static String formatKeyspaces(StatusReport status) {
    TextTable table = new TextTable("KEYSPACE", "RANGES", "FILLING", "STORED", "READS/S");
    status.ranges().stream()
        .collect(
            Collectors.groupingBy(RangeReport::keyspace, LinkedHashMap::new, Collectors.toList()))
        .forEach((keyspace, ranges) ->
            table.addRow(
                keyspace,
                ranges.size(),
                ranges.stream().filter(range -> !range.learners().isEmpty()).count(),
                Units.formatSize(ranges.stream().mapToLong(RangeReport::storedBytes).sum()),
                Math.round(ranges.stream().mapToDouble(RangeReport::readWorkPerSecond).sum())));
    return table.formatRows();
  }

  private static String formatLoads(StatusReport status) {
    TextTable table = new TextTable("LOAD", "PHASE", "STATEMENTS", "SECONDS");
    status
        .loads()
        .forEach(load ->
            table.addRow(
                load.id() == 0 ? load.loader() : load.id(),
                load.phase(),
                load.phase().equals(StatusReport.LoadReport.UPLOADING)
                    ? "?"
                    : load.statementCount(),
                load.elapsedMillis() / 1000));
    return table.formatRows();
  }

  private static String formatUsers(StatusReport status) {
    TextTable table = new TextTable("USER", "REQUESTS", "LONG QUERIES", "MEMORY", "CORES");
    for (StatusReport.UserReport user : status.users()) {
      table.addRow(
          user.name(),
          user.requests(),
          user.longQueries(),
          Units.formatSize(user.memoryBytes()),
          String.format(Locale.ROOT, "%.1f", user.cores()));
    }
    return table.formatRows();
  }

  private static String formatRequests(StatusReport status) {
    TextTable table = new TextTable("REQUEST", "NODE", "USER", "MILLIS", "PROGRESS", "TEXT");
    for (StatusReport.RequestReport request : status.queries()) {
      table.addRow(
          request.id(),
          request.node(),
          request.user(),
          request.elapsedMillis(),
          Objects.requireNonNullElse(request.progress(), "-"),
          Ascii.truncate(request.text(), TEXT_LENGTH_LIMIT, "..."));
    }
    return table.formatRows();
  }
}
