package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.server.http.Json;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** What an update's response says about it is true, and stays so. */
@Timeout(120)
class UpdateOutcomeTest {
  private static final String NUMBERS =
      IntStream.range(0, 230).mapToObj(Integer::toString).collect(Collectors.joining(" "));

  /** Binds {@code ?n} to enough numbers to make an update a load. */
  private static final String LARGE_PATTERN =
      "VALUES ?x { %s } VALUES ?y { %s } BIND(1000 * ?x + ?y AS ?n)".formatted(NUMBERS, NUMBERS);

  private static final HttpServer DOCUMENT_SERVER = startServer();
  private static final String DOCUMENT_HOST = "127.0.0.1:" + DOCUMENT_SERVER.getAddress().getPort();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(1)
          .withCollectedHistory()
          .withSetting("allowed-remote-hosts", DOCUMENT_HOST);

  private final TestClient client = CLUSTER.createClient(0);

  @AfterAll
  static void stopServer() {
    DOCUMENT_SERVER.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWasRefusedForItsDataNeverCommits(boolean isLarge) throws Exception {
    String update = "MOVE <urn:draft:%s> TO <urn:published>".formatted(isLarge);
    TestClient keyedClient = client.withHeaders("Idempotency-Key", "move " + isLarge);
    HttpResponse<String> refusal = keyedClient.sendUpdate(update);
    client.sendUpdate(
        "INSERT { GRAPH <urn:draft:%s> { <urn:s> <urn:p> ?n } } WHERE { %s }"
            .formatted(isLarge, isLarge ? LARGE_PATTERN : "BIND(1 AS ?n)"));

    HttpResponse<String> delayedAttempt = keyedClient.sendUpdate(update);

    assertThat(List.of(refusal.statusCode(), delayedAttempt.statusCode())).containsOnly(400);
    assertThat(delayedAttempt.body()).isEqualTo(refusal.body());
    assertThat(client.sendRequest("GET", "/data?graph=urn:published").statusCode()).isEqualTo(404);
  }

  @Test
  void aCollectedBaseSnapshotIsTheOutcomeOfTheKeyOfAnUpload() throws Exception {
    long timestamp = CLUSTER.getCluster().getNode(0).getGateway().getTimelines().toTimestamp(0);
    TestClient keyedClient = client.withHeaders("Idempotency-Key", "upload");
    List<Integer> statuses = new ArrayList<>();

    for (String parameter : List.of("&snapshot=" + timestamp, "&snapshot=" + timestamp, "")) {
      statuses.add(
          keyedClient
              .sendText(
                  "PUT", "/data?graph=urn:upload" + parameter, "text/turtle", "<urn:s> <urn:p> 1 .")
              .statusCode());
    }

    assertThat(statuses).containsExactly(410, 410, 422);
  }

  @ParameterizedTest
  @CsvSource({
    "/sparql?, application/sparql-update, INSERT DATA { <urn:early> <urn:p> 1 }",
    "/data?default&, text/turtle, <urn:early> <urn:p> 2 .",
    "/patch?, application/rdf-patch, A <urn:early> <urn:p> <urn:o> ."
  })
  void aKeyThatWasRefusedForAFutureSnapshotNeverCommits(String path, String mediaType, String body)
      throws Exception {
    long futureTimestamp = commitCounter(0) + 50;
    String target = path + "snapshot=" + futureTimestamp;
    TestClient keyedClient = client.withHeaders("Idempotency-Key", "future " + path);
    HttpResponse<String> refusal = keyedClient.sendText("POST", target, mediaType, body);
    for (long timestamp = 0; timestamp < futureTimestamp; ) {
      timestamp = commitCounter(timestamp);
    }

    HttpResponse<String> delayedAttempt = keyedClient.sendText("POST", target, mediaType, body);

    assertThat(List.of(refusal.statusCode(), delayedAttempt.statusCode())).containsOnly(400);
    assertThat(delayedAttempt.body()).isEqualTo(refusal.body()).contains("is newer than");
    assertThat(client.selectRows("SELECT * { <urn:early> ?p ?o }")).isEmpty();
  }

  @Test
  void aFutureSnapshotWithTheKeyOfAnotherRequestIsAReuse() throws Exception {
    TestClient keyedClient = client.withHeaders("Idempotency-Key", "reused");
    String update = "INSERT DATA { <urn:s> <urn:p> 3 }";
    keyedClient.sendUpdate(update);

    assertThat(keyedClient.sendUpdate(update, "snapshot=" + Long.MAX_VALUE).statusCode())
        .isEqualTo(422);
  }

  @Test
  void aSyntaxErrorLeavesItsKeyUnused() throws Exception {
    TestClient keyedClient = client.withHeaders("Idempotency-Key", "syntax");

    assertThat(keyedClient.sendUpdate("INSERT DATA { <urn:s> }").statusCode()).isEqualTo(400);
    assertThat(keyedClient.sendUpdate("INSERT DATA { <urn:s> <urn:p> 1 }").statusCode())
        .isEqualTo(204);
  }

  @Test
  void aDryRunOfLoadMintsNoTermAndCountsEachStatementOnce() throws Exception {
    String statement = "<urn:s> <urn:label> 'only previewed' .";

    HttpResponse<String> preview =
        client.sendUpdate(
            "INSERT DATA { %s }; LOAD <%s>".formatted(statement, serveDocument(() -> statement)),
            "dry-run=true");

    assertThat(preview.body())
        .isEqualToIgnoringWhitespace(
            "{\"added\":1,\"retracted\":0,\"graphCount\":1,\"graphs\":[{\"graph\":\"default\",\"added\":1,\"retracted\":0}]}");
    client.sendUpdate("INSERT DATA { <urn:s> <urn:p> 2 }");
    Gateway gateway = CLUSTER.getCluster().getNode(0).getGateway();
    assertThat(
            gateway
                .getDictionary()
                .findIds(
                    TermBatch.fromNodes(List.of(NodeFactory.createLiteralString("only previewed"))),
                    gateway.getKnownTimestamp()))
        .containsExactly(TermIds.UNBOUND);
  }

  @Test
  void cancelsALargeUpdateDuringItsSecondEvaluation() throws Exception {
    AtomicInteger evaluationCount = new AtomicInteger();
    AtomicInteger cancellationStatus = new AtomicInteger();
    String url =
        serveDocument(() -> {
          if (evaluationCount.incrementAndGet() == 1) {
            client.sendUpdate("INSERT DATA { <urn:guard> <urn:state> 1 }");
          } else {
            StatusReport status =
                Json.MAPPER.readValue(
                    client.sendRequest("GET", "/status").body(), StatusReport.class);
            cancellationStatus.set(
                client
                    .sendRequest("POST", "/cancel?id=" + status.queries().getFirst().id())
                    .statusCode());
          }
          return "";
        });

    HttpResponse<String> response =
        client.sendUpdate(
            "INSERT { <urn:cancelled> <urn:p> ?n } WHERE { %s OPTIONAL { <urn:guard> <urn:state> ?state } }; LOAD <%s>"
                .formatted(LARGE_PATTERN, url));

    assertThat(cancellationStatus).hasValue(204);
    assertThat(response.statusCode()).isEqualTo(504);
    assertThat(client.selectRows("SELECT * { <urn:cancelled> ?p ?o }")).isEmpty();
  }

  /** The locks change the reads throughout the first evaluation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpdateFollowsEveryCommitWithALowerTimestamp(boolean isLarge) throws Exception {
    String predicate = "<urn:locked:" + isLarge + ">";
    AtomicInteger lockCount = new AtomicInteger();
    String url =
        serveDocument(() -> {
          while (lockCount.get() < 20) {
            client.sendUpdate(
                "INSERT DATA { <urn:trial%d> %s true }"
                    .formatted(lockCount.incrementAndGet(), predicate));
          }
          return "";
        });
    String count =
        "{ SELECT (COUNT(*) AS ?count) { { ?trial %s true } %s } }"
            .formatted(predicate, "UNION { <urn:s> <urn:none> ?o } ".repeat(isLarge ? 0 : 1500));

    HttpResponse<String> response =
        client.sendUpdate(
            "INSERT { <urn:report> %s ?count . <urn:padding> <urn:p> ?n } WHERE { %s %s }; LOAD <%s>"
                .formatted(
                    predicate.replace("locked", "count"),
                    count,
                    isLarge ? LARGE_PATTERN : "",
                    url));

    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
    assertThat(
            client.selectRows("SELECT ?count { <urn:report> <urn:count:" + isLarge + "> ?count }"))
        .containsExactly("20");
  }

  /** Returns the commit timestamp. */
  private long commitCounter(long value) throws Exception {
    return client
        .sendUpdate("INSERT DATA { <urn:counter> <urn:p> %d }".formatted(value))
        .headers()
        .firstValueAsLong("Nunatak-Snapshot")
        .orElseThrow();
  }

  private static HttpServer startServer() {
    try {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.start();
      return server;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the URL of a Turtle document that {@code content} produces for each request. */
  private static String serveDocument(Callable<String> content) {
    String path = "/" + UUID.randomUUID();
    DOCUMENT_SERVER.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] body = (content.call() + "\n").getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "text/turtle");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          } catch (Exception failure) {
            throw new IOException(failure);
          }
        });
    return "http://" + DOCUMENT_HOST + path;
  }
}
