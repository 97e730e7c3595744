package org.nunatak.load.protocol;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.runtime.AuditLog;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * What the audit log says about a load, or the share of one session in that.
 *
 * @param clearedGraphs up to {@link #GRAPH_NAME_LIMIT} names
 * @param unnamedGraphCount the cleared graphs beyond that limit
 */
public record LoadSummary(
    long statementCount,
    long invalidLineCount,
    List<String> clearedGraphs,
    long unnamedGraphCount) {
  public static final int GRAPH_NAME_LIMIT = 100;
  public static final String DEFAULT_GRAPH_NAME = "default";
  public static final LoadSummary EMPTY = new LoadSummary(0, 0, List.of(), 0);

  /** Returns what a loader claims. No node has checked it. */
  public static LoadSummary describeClaim(InputSummary input) {
    Stream<String> target =
        Stream.ofNullable(input.replacedGraph())
            .map(graph -> Objects.requireNonNullElse(graph.graphIri(), DEFAULT_GRAPH_NAME));
    return new LoadSummary(
        input.statementCount(),
        input.invalidLineCount(),
        Stream.concat(
                target, input.replacesNamedGraphs() ? Stream.of("named-in-input") : Stream.empty())
            .toList(),
        0);
  }

  public LoadSummary addSummary(LoadSummary other) {
    List<String> names =
        Stream.concat(clearedGraphs.stream(), other.clearedGraphs.stream())
            .distinct()
            .sorted()
            .toList();
    int nameCount = Math.min(names.size(), GRAPH_NAME_LIMIT);
    return new LoadSummary(
        statementCount + other.statementCount,
        invalidLineCount + other.invalidLineCount,
        names.subList(0, nameCount),
        unnamedGraphCount + other.unnamedGraphCount + names.size() - nameCount);
  }

  public void logCommit(String event, String user, long timestamp) {
    logEvent(AuditLog.startEvent(event, user).addKeyValue("snapshot", timestamp));
  }

  public void logHold(String user, long loadId) {
    logEvent(AuditLog.startEvent("load-hold", user).addKeyValue("load", loadId));
  }

  private void logEvent(LoggingEventBuilder event) {
    event
        .addKeyValue("statements", statementCount)
        .addKeyValue("skipped_lines", invalidLineCount)
        .addKeyValue(
            "cleared_graphs",
            String.join(" ", clearedGraphs)
                + (unnamedGraphCount == 0 ? "" : " and-%d-more".formatted(unnamedGraphCount)))
        .log();
  }
}
