package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.server.http.Json;
import org.nunatak.server.monitoring.StatusReport;

/** The headers, parameters and status codes of docs/http.md. */
@Timeout(300)
class HttpInterfaceTest {
  /** Runs for minutes in constant memory without any data, and returns one row. */
  static final String ENDLESS_QUERY =
      IntStream.range(0, 6)
          .mapToObj(index ->
              IntStream.range(0, 100)
                  .mapToObj(Integer::toString)
                  .collect(Collectors.joining(" ", "VALUES ?v" + index + " { ", " } ")))
          .collect(
              Collectors.joining(
                  "", "SELECT (SUM(?v0 * ?v1 + ?v2 * ?v3 + ?v4 * ?v5) AS ?sum) { ", "}"));

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3).withSetting("max-request-size", "1m");

  private final TestClient first = CLUSTER.createClient(0);
  private final TestClient second = CLUSTER.createClient(1);

  @Test
  void readsAndWritesAtSnapshots() throws Exception {
    String snapshot =
        "snapshot=" + getSnapshot(first.sendUpdate("INSERT DATA { <urn:snapshots> <urn:p> 1 }"));
    String replacement =
        "DELETE DATA { <urn:snapshots> <urn:p> 1 }; INSERT DATA { <urn:snapshots> <urn:p> %d }";
    long commit = getSnapshot(second.sendUpdate(replacement.replace("%d", "2"), snapshot));

    HttpResponse<String> conflict = first.sendUpdate(replacement.replace("%d", "3"), snapshot);

    assertThat(conflict.statusCode()).isEqualTo(409);
    assertThat(conflict.body()).contains("<urn:snapshots> <urn:p>");
    assertThat(first.selectRows("SELECT ?o { <urn:snapshots> ?p ?o }")).containsExactly("2");
    assertThat(second.selectRows("SELECT ?o { <urn:snapshots> ?p ?o }", snapshot))
        .containsExactly("1");
    assertThat(getSnapshot(first.sendQuery("ASK {}"))).isGreaterThanOrEqualTo(commit);
  }

  @Test
  void commitsOncePerIdempotencyKeyOnAnyNode() throws Exception {
    String update = "INSERT DATA { <urn:once> <urn:p> [] }";

    assertThat(getSnapshot(first.withHeaders("Idempotency-Key", "k").sendUpdate(update)))
        .isEqualTo(getSnapshot(second.withHeaders("Idempotency-Key", "k").sendUpdate(update)));
    assertThat(first.selectRows("SELECT ?o { <urn:once> ?p ?o }")).hasSize(1);
  }

  @Test
  void namesThePositionOfASyntaxErrorAndAppliesNothing() throws Exception {
    for (HttpResponse<String> response :
        List.of(
            first.sendQuery("SELECT * {\n ?s ?p }"),
            first.sendUpdate("INSERT DATA { <urn:invalid> <urn:p> 1 };\nINSERT }"),
            first.sendText(
                "POST",
                "/data?default",
                "text/turtle",
                "<urn:invalid> <urn:p> 1 .\n<urn:s> ; ."))) {
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).containsPattern("(?i)line 2, column \\d+");
    }
    assertThat(first.selectRows("SELECT * { <urn:invalid> ?p ?o }")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ASK {}             | */*                       | application/sparql-results+json
          ASK {}             | application/json          | application/sparql-results+json
          SELECT * {}        | text/xml                  | application/sparql-results+xml
          SELECT * {}        | text/tab-separated-values | text/tab-separated-values; charset=utf-8
          DESCRIBE <urn:s>   | */*                       | text/turtle; charset=utf-8
          DESCRIBE <urn:s>   | application/n-triples     | application/n-triples
          DESCRIBE <urn:s>   | application/ld+json       | application/ld+json
          DESCRIBE <urn:s>   | application/rdf+xml       | application/rdf+xml
          """)
  void negotiatesTheResultFormat(String query, String accept, String expectedType)
      throws Exception {
    assertThat(
            first
                .withHeaders("Accept", accept)
                .sendQuery(query)
                .headers()
                .firstValue("Content-Type"))
        .hasValue(expectedType);
  }

  @Test
  void refusesWhatItCannotServe() throws Exception {
    assertThat(first.withHeaders("Accept", "image/png").sendQuery("ASK {}").statusCode())
        .isEqualTo(406);
    assertThat(first.sendQuery("ASK {}" + " ".repeat(1 << 20)).statusCode()).isEqualTo(413);
    assertThat(first.sendQuery("ASK {}", "snapshot=1x").statusCode()).isEqualTo(400);
    assertThat(first.sendQuery("ASK {}", "snapshot=x").statusCode()).isEqualTo(404);
    assertThat(first.sendText("PUT", "/data?default", "image/png", "").statusCode()).isEqualTo(415);
    assertThat(first.sendText("PUT", "/data?graph=relative", "text/turtle", "").statusCode())
        .isEqualTo(400);
    assertThat(first.sendRequest("DELETE", "/data").statusCode()).isEqualTo(400);
    assertThat(
            first
                .sendText("POST", "/data?default", "multipart/form-data; boundary=b", "--b\r\n")
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void refusesATruncatedGzipUploadAndAppliesNothing() throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write("<urn:truncated> <urn:p> <urn:o> .\n".getBytes(StandardCharsets.UTF_8));
    }
    for (String mediaType : List.of("application/n-triples", "text/turtle")) {
      TestClient client = first.withHeaders("Content-Type", mediaType, "Content-Encoding", "gzip");
      for (int length : List.of(3, bytes.size() - 4)) {
        assertThat(
                client
                    .sendRequest(
                        "POST", "/data?default", Arrays.copyOf(bytes.toByteArray(), length))
                    .statusCode())
            .isEqualTo(400);
      }
    }
    assertThat(first.selectRows("SELECT * { <urn:truncated> ?p ?o }")).isEmpty();
  }

  @Test
  void contactsNoHostAndReadsNoFileByDefault(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("private.ttl"), "<urn:private> <urn:p> 1 .");

    assertThat(first.sendQuery("ASK { SERVICE <" + second.url() + "/sparql> {} }").statusCode())
        .isEqualTo(400);
    assertThat(first.sendUpdate("LOAD <" + second.url() + "/data?default>").statusCode())
        .isEqualTo(400);
    assertThat(first.sendUpdate("LOAD <" + file.toUri() + ">").statusCode()).isEqualTo(400);
    assertThat(first.selectRows("SELECT * FROM <" + file.toUri() + "> { ?s ?p ?o }")).isEmpty();
  }

  @Test
  void federatesWithAllowedHosts(@TempDir Path directory) throws Exception {
    first.sendUpdate("INSERT DATA { GRAPH <urn:remote> { <urn:s> <urn:p> 7 } }");
    try (EmbeddedCluster other =
        EmbeddedCluster.start(
            directory,
            1,
            Map.of("allowed-remote-hosts", first.url().substring("http://".length())))) {
      TestClient client = new TestClient(other.getUrl(0));
      String query = "SELECT ?o { SERVICE <%s/sparql> { GRAPH <urn:remote> { ?s ?p ?o } } }";

      assertThat(client.selectRows(query.replace("%s", first.url()))).containsExactly("7");
      assertThat(client.sendQuery(query.replace("%s", second.url())).statusCode()).isEqualTo(400);
      assertThat(client.sendUpdate("LOAD <" + first.url() + "/data?graph=urn:remote>").statusCode())
          .isEqualTo(204);
      assertThat(client.selectRows("SELECT ?o { ?s ?p ?o }")).containsExactly("7");
    }
  }

  @Test
  void queriesTheUnionOfAllGraphsOnRequest() throws Exception {
    first.sendUpdate(
        "INSERT DATA { <urn:union> <urn:p> 1, 2 . GRAPH <urn:g> { <urn:union> <urn:p> 2, 3 } }");
    String query = "SELECT ?o { <urn:union> ?p ?o } ORDER BY ?o";

    assertThat(first.selectRows(query)).containsExactly("1", "2");
    assertThat(first.selectRows(query, "union-graph=true")).containsExactly("1", "2", "3");
  }

  @Test
  void stopsAQueryAtItsDeadlineOnCancelAndOnDisconnect() throws Exception {
    assertThat(first.sendQuery(ENDLESS_QUERY, "timeout=0.2").statusCode()).isEqualTo(504);

    Future<HttpResponse<String>> cancelled = startEndlessQuery();
    assertThat(
            second
                .sendRequest("POST", "/cancel?id=" + awaitRunningQueries(1).getFirst().id())
                .statusCode())
        .isEqualTo(204);
    assertThat(cancelled.get().body()).contains("cancelled");
    awaitRunningQueries(0);
    assertThat(second.sendRequest("POST", "/cancel?id=" + Long.MAX_VALUE).statusCode())
        .isEqualTo(404);

    Future<HttpResponse<String>> disconnected = startEndlessQuery();
    awaitRunningQueries(1);
    assertThat(second.sendRequest("GET", "/running?id=endless").statusCode()).isEqualTo(204);
    assertThat(second.sendRequest("GET", "/running?id=other").statusCode()).isEqualTo(404);
    disconnected.cancel(true);
    awaitRunningQueries(0);
  }

  @Test
  void capsTheTimeoutOfAClient(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster other =
        EmbeddedCluster.start(directory, 1, Map.of("max-request-timeout", "300ms"))) {
      TestClient client = new TestClient(other.getUrl(0));

      assertThat(client.sendQuery(ENDLESS_QUERY, "timeout=9999").statusCode()).isEqualTo(504);
      assertThat(client.sendQuery(ENDLESS_QUERY).statusCode()).isEqualTo(504);
    }
  }

  @Test
  void appliesAndReportsTheLimitsOfAUser(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster other =
        EmbeddedCluster.start(
            directory, 1, Map.of("user-limits", "* memory=1g, 127.0.0.1 memory=1m"))) {
      TestClient client = new TestClient(other.getUrl(0));

      HttpResponse<String> refusal =
          client.sendText(
              "POST", "/sparql", "application/sparql-query", "ASK {}" + " ".repeat(500_000));

      assertThat(refusal.statusCode()).isEqualTo(413);
      assertThat(refusal.body()).contains("1048576 bytes", "user-limits");
      assertThat(client.sendQuery("ASK {}").statusCode()).isEqualTo(200);
      assertThat(client.sendRequest("GET", "/status").body())
          .containsIgnoringWhitespaces("\"users\":[{\"name\":\"127.0.0.1\"");
      assertThat(client.sendRequest("GET", "/metrics").body())
          .contains(
              "nunatak_user_memory_bytes{user=\"127.0.0.1\"}",
              "nunatak_memory_reserved_bytes{use=\"system\"}");
    }
  }

  @Test
  void describesTheServiceAndExportsMetrics() throws Exception {
    first.sendQuery("ASK {}");

    assertThat(first.sendRequest("GET", "/sparql").body())
        .contains("sd:SPARQL11Update", first.url() + "/sparql");
    assertThat(first.sendRequest("GET", "/metrics").body())
        .contains(
            "nunatak_request_duration_seconds_bucket{operation=\"query\"",
            "nunatak_cluster_nodes 3.0",
            "jvm_memory_used_bytes");
  }

  @Test
  void runsTheDocumentedTransactionsConcurrently() throws Exception {
    first.sendUpdate("INSERT DATA { <urn:example:counter> <urn:example:value> 0 }");
    List<List<String>> programs =
        List.of(
            List.of(Programs.requirePython("json"), "../../../docs/examples/increment.py"),
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "../../../docs/examples/Increment.java"));
    List<Future<List<String>>> outputs = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 4; index++) {
        List<String> program = programs.get(index % 2);
        String url = CLUSTER.getCluster().getUrl(index % 3);
        outputs.add(
            executor.submit(
                () -> Programs.runCommand(Map.of(), program.get(0), program.get(1), url)));
      }
    }

    assertThat(outputs).flatMap(Future::get).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  private Future<HttpResponse<String>> startEndlessQuery() {
    return first
        .client()
        .sendAsync(
            first
                .createRequest("/sparql")
                .header("Content-Type", "application/sparql-query")
                .header("Nunatak-Request-Id", "endless")
                .POST(HttpRequest.BodyPublishers.ofString(ENDLESS_QUERY))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }

  private List<StatusReport.RequestReport> awaitRunningQueries(int expectedCount) throws Exception {
    while (true) {
      List<StatusReport.RequestReport> queries =
          Json.MAPPER
              .readValue(second.sendRequest("GET", "/status").body(), StatusReport.class)
              .queries();
      if (queries.size() == expectedCount) {
        return queries;
      }
      Thread.sleep(20);
    }
  }

  private static long getSnapshot(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
