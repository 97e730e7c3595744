package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.nunatak.gateway.change.ChangeReport;
import org.nunatak.gateway.change.ChangeReport.GraphReport;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Role;

/** Each kind of write reports in a dry run exactly what it then changes. */
@Timeout(300)
class DryRunTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(4).withCollectedHistory();

  private static final String PATCH_TYPE = "application/rdf-patch";

  private TestClient admin;

  private record Write(String method, String target, String mediaType, String body) {
    HttpResponse<String> sendWith(TestClient client, String parameter) throws Exception {
      String fullTarget = target + (target.contains("?") ? "&" : "?") + parameter;
      return body.isEmpty()
          ? client.sendRequest(method, fullTarget)
          : client.sendText(method, fullTarget, mediaType, body);
    }
  }

  @BeforeEach
  void resetData() throws Exception {
    admin = CLUSTER.createClient(0, "admin");
    commitUpdate(
        "DROP ALL; INSERT DATA { <u:s> <u:p> 0 . GRAPH <u:a> { <u:s> <u:p> 1, 2, [ <u:q> 3 ] } GRAPH <u:b> { <u:s> <u:p> 4 } }");
  }

  @Test
  void reportsUpdatesAndPatchesWithNewGraphs() throws Exception {
    assertThat(
            previewAndCommit(
                new Write(
                    "POST",
                    "/update",
                    "application/sparql-update",
                    "DELETE DATA { <u:s> <u:p> 0, 9 }; INSERT DATA { GRAPH <u:new-data> { <u:s> <u:p> 'new' } GRAPH <u:b> { <u:s> <u:p> 4 } }"),
                "counts=true"))
        .containsExactly(new GraphReport("default", 0, 1), new GraphReport("u:new-data", 1, 0));
    assertThat(
            previewAndCommit(
                new Write(
                    "POST",
                    "/update",
                    "application/sparql-update",
                    "INSERT { GRAPH ?g { <u:s> <u:p> 5 } } WHERE { BIND(IRI('u:new-template') AS ?g) }"),
                "counts=true"))
        .containsExactly(new GraphReport("u:new-template", 1, 0));
    assertThat(
            previewAndCommit(
                new Write(
                    "POST",
                    "/patch",
                    PATCH_TYPE,
                    """
                    A <u:s> <u:p> "kept" <u:new-patch> .
                    A <u:s> <u:p> "dropped" <u:new-patch> .
                    D <u:s> <u:p> "dropped" <u:new-patch> .
                    D <u:s> <u:p> "new" <u:new-data> .
                    """),
                "counts=true"))
        .containsExactly(new GraphReport("u:new-data", 0, 1), new GraphReport("u:new-patch", 1, 0));
  }

  @Test
  void reportsGraphStoreWritesWithoutTheirUnchangedBlankNodes() throws Exception {
    assertThat(
            previewAndCommit(
                new Write(
                    "PUT", "/data?graph=u:a", "text/turtle", "<u:s> <u:p> 2, 7, 8, [ <u:q> 3 ] ."),
                "counts=true"))
        .containsExactly(new GraphReport("u:a", 2, 1));
    assertThat(
            previewAndCommit(
                new Write("POST", "/data?graph=u:b", "text/turtle", "<u:s> <u:p> 4, 5 ."),
                "counts=true"))
        .containsExactly(new GraphReport("u:b", 1, 0));
    Write deletion = new Write("DELETE", "/data?graph=u:b", "", "");
    assertThat(previewAndCommit(deletion, "counts=true"))
        .containsExactly(new GraphReport("u:b", 0, 2));
    assertThat(deletion.sendWith(admin, "dry-run=true").statusCode()).isEqualTo(404);
  }

  @Test
  void reportsAReplacementThatExceedsTheLog() throws Exception {
    admin.sendText("PUT", "/data?graph=u:large", "text/turtle", formatNumbers(0, 60_000));
    assertThat(
            previewAndCommit(
                new Write("PUT", "/data?graph=u:large", "text/turtle", formatNumbers(100, 60_010)),
                "counts=true"))
        .containsExactly(new GraphReport("u:large", 10, 100));
  }

  @Test
  void reportsUndoAndRevert() throws Exception {
    long start = commitUpdate("INSERT DATA {}");
    long edit = commitUpdate("DROP GRAPH <u:b>; INSERT DATA { GRAPH <u:a> { <u:s> <u:p> 5, 6 } }");
    commitUpdate("INSERT DATA { GRAPH <u:c> { <u:s> <u:p> 7 } }");
    Write undo = new Write("POST", "/undo?commit=" + edit, "", "");

    assertThat(previewAndCommit(undo, "dry-run=false"))
        .containsExactly(new GraphReport("u:a", 0, 2), new GraphReport("u:b", 1, 0));
    assertThat(undo.sendWith(admin.withHeaders("Accept", PATCH_TYPE), "dry-run=true").statusCode())
        .isEqualTo(409);
    assertThat(
            previewAndCommit(new Write("POST", "/revert?all&to=" + start, "", ""), "dry-run=false"))
        .containsExactly(new GraphReport("u:c", 0, 1));
  }

  @Test
  void listsTheGraphsWithTheMostChanges() throws Exception {
    String quads =
        IntStream.range(0, 1500)
            .mapToObj("<u:s> <u:p> <u:o> <u:g%04d> .\n"::formatted)
            .collect(Collectors.joining());
    HttpResponse<String> response =
        admin.sendText(
            "POST",
            "/data?dry-run=true",
            "application/n-quads",
            quads + "<u:s> <u:p> <u:o2> <u:g1499> .");

    ChangeReport report = Json.MAPPER.readValue(response.body(), ChangeReport.class);
    assertThat(report.graphCount()).isEqualTo(1500);
    assertThat(report.graphs())
        .hasSize(ChangeReport.GRAPH_LIMIT)
        .startsWith(new GraphReport("u:g1499", 2, 0), new GraphReport("u:g0000", 1, 0))
        .endsWith(new GraphReport("u:g0998", 1, 0));
  }

  @Test
  void keepsToTheGrantsOfItsUser() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    admin.sendText(
        "PUT",
        "/roles?name=team",
        "application/json",
        "{\"users\": [\"ada\"], \"write\": [\"u:a\"]}");
    TestClient ada = CLUSTER.createClient(1, "ada");
    long edit =
        commitUpdate(
            "INSERT DATA { GRAPH <u:a> { <u:s> <u:p> 'z', 'y' } GRAPH <u:b> { <u:s> <u:p> 'hidden' } }");

    for (String graph : List.of("u:b", "u:unknown")) {
      assertThat(
              ada.sendText(
                      "POST",
                      "/patch?dry-run=true",
                      PATCH_TYPE,
                      "A <u:s> <u:p> <u:o> <%s> .".formatted(graph))
                  .statusCode())
          .isEqualTo(403);
    }
    assertThat(
            ada.withHeaders("Accept", PATCH_TYPE)
                .sendRequest("POST", "/undo?dry-run=true&commit=" + edit)
                .body())
        .isEqualTo("TX .\nD <u:s> <u:p> \"y\" <u:a> .\nD <u:s> <u:p> \"z\" <u:a> .\nTC .\n");
  }

  @Test
  void leavesItsIdempotencyKeyUnused() throws Exception {
    TestClient client = admin.withHeaders("Idempotency-Key", "dry");
    assertThat(client.sendText("POST", "/patch?dry-run=true", PATCH_TYPE, "oops").statusCode())
        .isEqualTo(400);
    assertThat(
            client
                .sendText("PUT", "/data?graph=u:a&dry-run=true", "text/turtle", "<u:s> <u:p> 1 .")
                .statusCode())
        .isEqualTo(200);
    assertThat(client.sendUpdate("INSERT DATA { <u:s> <u:p> 1 }").statusCode()).isEqualTo(204);
  }

  /** Returns the counts, once the dry runs have agreed with the commit. */
  private List<GraphReport> previewAndCommit(Write write, String commitParameter) throws Exception {
    Set<String> before = exportQuads();
    HttpResponse<String> counts = write.sendWith(admin, "dry-run=true");
    HttpResponse<String> patch =
        write.sendWith(admin.withHeaders("Accept", PATCH_TYPE), "dry-run=true");
    assertThat(counts.headers().firstValue("Nunatak-Snapshot")).as(counts.body()).isPresent();
    assertThat(patch.headers().firstValue("Nunatak-Snapshot")).as(patch.body()).isPresent();
    assertThat(exportQuads()).isEqualTo(before);

    HttpResponse<String> commit = write.sendWith(admin, commitParameter);
    Set<String> after = exportQuads();
    assertThat(patch.body().lines())
        .containsExactlyInAnyOrderElementsOf(
            Streams.concat(
                    Stream.of("TX .", "TC ."),
                    Sets.difference(after, before).stream().map(quad -> "A " + quad),
                    Sets.difference(before, after).stream().map(quad -> "D " + quad))
                .toList());
    assertThat(readGraphs(commit)).isEqualTo(readGraphs(counts));
    return readGraphs(commit);
  }

  private static List<GraphReport> readGraphs(HttpResponse<String> response) throws IOException {
    return Json.MAPPER.readValue(response.body(), ChangeReport.class).graphs();
  }

  private Set<String> exportQuads() throws Exception {
    return admin.sendRequest("GET", "/export").body().lines().collect(Collectors.toSet());
  }

  private long commitUpdate(String update) throws Exception {
    return Long.parseLong(
        admin.sendUpdate(update).headers().firstValue("Nunatak-Snapshot").orElseThrow());
  }

  private static String formatNumbers(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj("<u:s> <u:p> %d .\n"::formatted)
        .collect(Collectors.joining());
  }
}
