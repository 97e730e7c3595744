package org.nunatak.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.server.http.Json;

/** Prints the changes of writes. */
final class ChangeOutput {
  private static final int LISTED_GRAPH_COUNT = 20;

  private ChangeOutput() {}

  /** Returns {@code heading} with the totals, and then the counts of the graphs. */
  static String formatCounts(String heading, ChangeReport report) {
    return heading
        + ": "
        + report.added()
        + " added, "
        + report.retracted()
        + " retracted"
        + formatGraphs(report);
  }

  /** Returns lines that each begin with a line feed, or none if no named graph has changed. */
  static String formatGraphs(ChangeReport report) {
    if (report.graphs().stream()
        .allMatch(graph -> graph.graph().equals(ChangeReport.DEFAULT_GRAPH_NAME))) {
      return "";
    }
    TextTable table = new TextTable("ADDED", "RETRACTED", "GRAPH");
    report.graphs().stream()
        .limit(LISTED_GRAPH_COUNT)
        .forEach(graph -> table.addRow(graph.added(), graph.retracted(), graph.graph()));
    long unlistedCount = report.graphCount() - LISTED_GRAPH_COUNT;
    return table.formatRows().stripTrailing()
        + (unlistedCount > 0 ? "\nand " + unlistedCount + " more graph(s)" : "");
  }

  /**
   * Describes the commit of {@code response}, with its counts if the request has asked for them.
   */
  static String describeCommit(
      NodeClient.Response response, boolean expectsCounts, String idempotencyKey)
      throws IOException {
    String outcome = "Committed at " + response.requireSnapshot();
    if (!expectsCounts) {
      return outcome;
    }
    if (response.getHeader("Content-Type") == null) {
      return outcome + "; for the counts, repeat it with --idempotency-key " + idempotencyKey;
    }
    response.requireMediaType(NodeClient.JSON_MEDIA_TYPE);
    return formatCounts(outcome, Json.MAPPER.readValue(response.getBody(), ChangeReport.class));
  }

  /** Copies the RDF Patch that answers {@code request} to standard output. */
  static void printPatch(NodeClient.Request request) throws IOException {
    try (NodeClient.Response response =
        request.setHeader("Accept", PatchParser.MEDIA_TYPE).send()) {
      response.requireMediaType(PatchParser.MEDIA_TYPE);
      response.getBody().transferTo(new FileOutputStream(FileDescriptor.out));
    }
  }
}
