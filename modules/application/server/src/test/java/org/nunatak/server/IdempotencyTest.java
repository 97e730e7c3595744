package org.nunatak.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An {@code Idempotency-Key} stands for one request and its first response, on every node. */
@Timeout(120)
class IdempotencyTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  @Test
  void refusesAnotherUpdateWithAUsedKey() throws Exception {
    String update = "INSERT DATA { <urn:reused> <urn:p> 1 }";
    HttpResponse<String> first = createClient(0, "update").sendUpdate(update);

    TestClient client = createClient(1, "update");
    for (HttpResponse<String> response :
        List.of(
            client.sendUpdate("INSERT DATA { <urn:reused> <urn:p> 'new term' }"),
            client.sendUpdate("DELETE WHERE { <urn:reused> ?p ?o }"),
            client.sendUpdate("INSERT malformed"),
            client.sendUpdate(
                update, "snapshot=" + first.headers().firstValue("Nunatak-Snapshot").orElseThrow()),
            client.sendUpdate(update, "using-graph-uri=urn:g"),
            client.sendRequest("DELETE", "/data?default"))) {
      assertThat(response.statusCode()).as(response.body()).isEqualTo(422);
      assertThat(response.body()).contains("Idempotency-Key").doesNotContainPattern("[0-9]");
    }

    assertSameOutcome(first, createClient(2, "update").sendUpdate(update, "timeout=30"), 204);
    assertThat(CLUSTER.createClient(2).selectRows("SELECT ?o { <urn:reused> ?p ?o }"))
        .containsExactly("1");
  }

  @Test
  void aRetryRepeatsTheCountsAndADryRunUsesNoKey() throws Exception {
    CLUSTER.createClient(0).sendUpdate("INSERT DATA { <urn:counted> <urn:p> 1, 2 }");
    String update =
        "DELETE DATA { <urn:counted> <urn:p> 1, 9 }; INSERT DATA { <urn:counted> <urn:p> 2, 3, 4 }";

    HttpResponse<String> dryRun = createClient(0, "counts").sendUpdate(update, "dry-run=true");
    assertThat(CLUSTER.createClient(1).selectRows("SELECT ?o { <urn:counted> ?p ?o }"))
        .containsExactlyInAnyOrder("1", "2");
    HttpResponse<String> first = createClient(1, "counts").sendUpdate(update, "counts=true");
    HttpResponse<String> retry = createClient(2, "counts").sendUpdate(update, "counts=true");

    assertSameOutcome(first, retry, 200);
    assertThat(List.of(dryRun, first, retry))
        .allSatisfy(response ->
            assertThat(response.body())
                .isEqualToIgnoringWhitespace(
                    "{\"added\":2,\"retracted\":1,\"graphCount\":1,\"graphs\":[{\"graph\":\"default\",\"added\":2,\"retracted\":1}]}"));
  }

  @Test
  void bindsTheKeyOfAnAbortedUpdate() throws Exception {
    CLUSTER.createClient(0).sendUpdate("INSERT DATA { <urn:aborted> <urn:p> 1 }");
    String snapshot = "snapshot=" + getSnapshot(CLUSTER.createClient(0).sendQuery("ASK {}"));
    String update = "DELETE DATA { <urn:aborted> <urn:p> 1 }";
    CLUSTER.createClient(0).sendUpdate(update);

    assertThat(createClient(0, "abort").sendUpdate(update, snapshot).statusCode()).isEqualTo(409);
    assertThat(createClient(1, "abort").sendUpdate(update, snapshot).statusCode()).isEqualTo(409);
    assertThat(createClient(2, "abort").sendUpdate(update).statusCode()).isEqualTo(422);
  }

  /** The larger graph exceeds a log record, and is committed like a load. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60_000})
  void repeatsTheFirstStatusOfGraphStoreWrites(int tripleCount) throws Exception {
    String target = "/data?graph=urn:graph" + tripleCount;
    String document =
        IntStream.range(0, tripleCount)
            .mapToObj("<urn:s> <urn:p> %d .\n"::formatted)
            .collect(Collectors.joining());
    String putKey = "put" + tripleCount;
    String deleteKey = "delete" + tripleCount;

    assertSameOutcome(
        createClient(0, putKey).sendText("PUT", target, "text/turtle", document),
        createClient(1, putKey).sendText("PUT", target, "text/turtle", document),
        201);
    for (HttpResponse<String> response :
        List.of(
            createClient(2, putKey)
                .sendText("PUT", target, "text/turtle", document + "<urn:s> <urn:p> -1 ."),
            createClient(2, putKey).sendText("PUT", target + "b", "text/turtle", document),
            createClient(2, putKey).sendText("POST", target, "text/turtle", document))) {
      assertThat(response.statusCode()).as(response.body()).isEqualTo(422);
    }
    assertThat(
            CLUSTER
                .createClient(0)
                .selectRows("SELECT (COUNT(*) AS ?n) { GRAPH ?g { <urn:s> ?p ?o } }"))
        .containsExactly("" + tripleCount);
    assertSameOutcome(
        createClient(1, deleteKey).sendRequest("DELETE", target),
        createClient(2, deleteKey).sendRequest("DELETE", target),
        204);
  }

  /** The digest is in the log, where a node of another release compares it with its own. */
  @Test
  void aPostWithoutAGraphHasTheDigestOfAPostToItsGeneratedGraph() throws Exception {
    String document = "<urn:generated> <urn:p> 1 .";
    HttpResponse<String> first =
        createClient(0, "generated").sendText("POST", "/data", "text/turtle", document);
    String target = "/data?graph=" + first.headers().firstValue("Location").orElseThrow();

    assertSameOutcome(
        first, createClient(1, "generated").sendText("POST", target, "text/turtle", document), 201);
  }

  @Test
  void aRetriedDeletionOfAnAbsentGraphDeletesNothing() throws Exception {
    String target = "/data?graph=urn:later";
    assertThat(createClient(0, "absent").sendRequest("DELETE", target).statusCode()).isEqualTo(404);
    CLUSTER.createClient(0).sendText("PUT", target, "text/turtle", "<urn:later> <urn:p> 1 .");

    assertThat(createClient(1, "absent").sendRequest("DELETE", target).statusCode()).isEqualTo(404);
    assertThat(CLUSTER.createClient(2).sendRequest("GET", target).statusCode()).isEqualTo(200);
  }

  /** A smaller body with the same key stands for the same body on a node with a higher limit. */
  @Test
  void aBodyThatExceedsTheLimitOfOneNodeRespectsItsKey() throws Exception {
    assertThat(sendOversizedUpdate("refused")).startsWith("HTTP/1.1 413");
    assertThat(
            createClient(1, "refused")
                .sendUpdate("INSERT DATA { <urn:oversized> <urn:p> 1 }")
                .statusCode())
        .isEqualTo(413);

    assertThat(
            createClient(1, "committed")
                .sendUpdate("INSERT DATA { <urn:oversized> <urn:p> 2 }")
                .statusCode())
        .isEqualTo(204);
    assertThat(sendOversizedUpdate("committed")).startsWith("HTTP/1.1 504");
    assertThat(CLUSTER.createClient(2).selectRows("SELECT ?o { <urn:oversized> ?p ?o }"))
        .containsExactly("2");
  }

  /** Returns the start of the response to a request whose body is never sent. */
  private static String sendOversizedUpdate(String key) throws Exception {
    URI uri = URI.create(CLUSTER.createClient(0).url());
    String head =
        "POST /update HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/sparql-update\r\n"
            + "Idempotency-Key: %s\r\nContent-Length: 100000000\r\n\r\n".formatted(key);
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write(head.getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
  }

  private static TestClient createClient(int nodeIndex, String key) {
    return CLUSTER.createClient(nodeIndex).withHeaders("Idempotency-Key", key);
  }

  private static void assertSameOutcome(
      HttpResponse<String> first, HttpResponse<String> retry, int expectedStatus) {
    assertThat(List.of(first.statusCode(), retry.statusCode())).containsOnly(expectedStatus);
    assertThat(getSnapshot(retry)).isEqualTo(getSnapshot(first));
  }

  private static String getSnapshot(HttpResponse<String> response) {
    return response.headers().firstValue("Nunatak-Snapshot").orElseThrow();
  }
}
