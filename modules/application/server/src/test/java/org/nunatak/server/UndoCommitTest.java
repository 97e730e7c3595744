package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class UndoCommitTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(4).withCollectedHistory();

  @Test
  void keepsEarlierStatementsAndLaterEdits() throws Exception {
    commitUpdate("INSERT DATA { GRAPH <u:g> { <u:a> <u:p> 'x', 'y' . <u:b> <u:p> 'x' } }");
    long merge =
        commitUpdate(
            "WITH <u:g> DELETE { <u:a> ?p ?o } INSERT { <u:b> ?p ?o } WHERE { <u:a> ?p ?o }");
    commitUpdate("INSERT DATA { GRAPH <u:g> { <u:b> <u:p> 'z' } }");

    HttpResponse<String> undo = sendUndo(merge);
    assertThat(undo.body()).containsIgnoringWhitespaces("\"addedCount\":2", "\"retractedCount\":1");
    assertThat(exportGraph("u:g"))
        .containsExactlyInAnyOrder(
            "<u:a> <u:p> \"x\" <u:g> .",
            "<u:a> <u:p> \"y\" <u:g> .",
            "<u:b> <u:p> \"x\" <u:g> .",
            "<u:b> <u:p> \"z\" <u:g> .");
    assertConflict(sendUndo(merge), getTimestamp(undo));
  }

  @Test
  void refusesATimestampWithoutChanges() throws Exception {
    long timestamp = commitUpdate("DELETE DATA { <u:absent> <u:p> 1 }");
    for (long invalidTimestamp : List.of(0L, timestamp, timestamp + 1_000_000)) {
      assertThat(sendUndo(invalidTimestamp).statusCode()).isEqualTo(400);
    }
  }

  @Test
  void undoesABulkCommit() throws Exception {
    commitUpdate(formatUpdate("INSERT", "u:bulk", 60_000));
    List<String> expectedLines = exportGraph("u:bulk");
    long rename =
        commitUpdate("WITH <u:bulk> DELETE { ?s ?p ?o } INSERT { ?s <u:q> ?o } WHERE { ?s ?p ?o }");
    assertThat(sendUndo(rename).statusCode()).isEqualTo(200);
    assertThat(exportGraph("u:bulk")).isEqualTo(expectedLines);
  }

  /** Either order is valid, but an undo never commits after the concurrent write. */
  @ParameterizedTest
  @CsvSource({"INSERT, 2000, 8", "DELETE, 2000, 8", "DELETE, 60000, 2"})
  void namesAConcurrentCommit(String operation, int statementCount, int trialCount)
      throws Exception {
    for (int trial = 0; trial < trialCount; trial++) {
      String graphIri = "u:" + operation + statementCount + "-" + trial;
      long insertion = commitUpdate(formatUpdate("INSERT", graphIri, statementCount));
      long target =
          operation.equals("INSERT") ? insertion : commitUpdate("DROP GRAPH <" + graphIri + ">");
      FutureTask<HttpResponse<String>> undo = new FutureTask<>(() -> sendUndo(target));
      Thread.startVirtualThread(undo);
      long concurrent = commitUpdate(formatUpdate(operation, graphIri, 1));
      if (undo.get().statusCode() == 200) {
        assertThat(getTimestamp(undo.get())).isLessThan(concurrent);
      } else {
        assertConflict(undo.get(), concurrent);
      }
    }
  }

  private static String formatUpdate(String operation, String graphIri, int statementCount) {
    return "%s DATA { GRAPH <%s> { <u:s> <u:p> %s } }"
        .formatted(
            operation,
            graphIri,
            IntStream.range(0, statementCount)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", ")));
  }

  private static void assertConflict(HttpResponse<String> response, long expectedTimestamp) {
    assertThat(response.body()).contains("the later commit " + expectedTimestamp + " (by ");
    assertThat(response.statusCode()).isEqualTo(409);
  }

  private static List<String> exportGraph(String graphIri) throws Exception {
    return CLUSTER
        .createClient(2)
        .sendRequest("GET", "/export?graph=" + graphIri)
        .body()
        .lines()
        .sorted()
        .toList();
  }

  private static HttpResponse<String> sendUndo(long timestamp) throws Exception {
    return CLUSTER.createClient(3).sendRequest("POST", "/undo?commit=" + timestamp);
  }

  private static long commitUpdate(String update) throws Exception {
    return getTimestamp(CLUSTER.createClient(0).sendUpdate(update));
  }

  private static long getTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isIn(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
